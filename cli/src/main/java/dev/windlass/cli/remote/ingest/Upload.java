package dev.windlass.cli.remote.ingest;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.counting.CountingLinks;
import dev.windlass.cli.remote.ingest.counting.LateLinks;
import dev.windlass.cli.remote.ingest.counting.RetractedRows;
import dev.windlass.cli.remote.ingest.counting.RetractionRecheck;
import dev.windlass.cli.remote.ingest.earlier.ChangedFiles;
import dev.windlass.cli.remote.ingest.earlier.LastingBatches;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.FileBatches.Cut;
import dev.windlass.cli.remote.ingest.sending.LateRows;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.Verdicts;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.FileLinks;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import dev.windlass.text.Excerpts;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Sends a file's links through a {@link Pipeline}, and counts their verdicts. */
final class Upload {
    private final WindlassClient client;
    private final WatermarkLimit watermarkLimit;
    private final SortedRows links;
    private final Tally tally;
    private final LateRows lateRows;
    private final Supplier<Status> status;
    private final Duration patience;
    private long answered;

    /** Prepares to send a file's links. {@code status} fetches a fresh status that names the first open window. */
    Upload(
            WindlassClient client,
            Supplier<Status> status,
            Duration patience,
            WatermarkLimit watermarkLimit,
            SortedRows links,
            Tally tally,
            LateRows lateRows) {
        this.status = status;
        this.patience = patience;
        this.lateRows = lateRows;
        this.client = client;
        this.watermarkLimit = watermarkLimit;
        this.links = links;
        this.tally = tally;
    }

    /** Sends all links and their companions, and leaves the last window open. */
    void run(Status cluster, Optional<LongConsumer> watermark, boolean areNew, Companions others)
            throws InterruptedException {
        FileBatches.followEarlierRelease(links, client);
        RetractedRows retracted = new RetractedRows(
                client,
                links.hasNext() ? cluster.startOf(Math.max(0, links.nextWindow())) : Long.MAX_VALUE,
                cluster.replaying());
        CountingLinks counting = countingBy(retracted);
        RetractionRecheck recheck = new RetractionRecheck(client, links, status, patience);
        ChangedFiles changed = new ChangedFiles(client, cluster, links, areNew);
        FileBatches.Listener listener = (window, count) -> watermarkLimit.note(window, count, links.size());
        if (others.survey(links, watermarkLimit)) {
            listener = (_, _) -> {};
        }
        FileBatches batches = new FileBatches(links, listener);
        LastingBatches sender = LastingBatches.ofLinks(client, changed.log());
        try (Pipeline pipeline = new Pipeline(watermark, cluster, watermarkLimit)) {
            while (batches.hasNext()) {
                Cut cut = batches.next();
                others.addThrough(cut.firstWindow(), pipeline, watermarkLimit);
                BitSet known = changed.knownIn(cut);
                BitSet late = new BitSet();
                pipeline.add(
                        cut.firstWindow(),
                        cut.lastWindow(),
                        (from, until) -> {
                            Verdict verdict = sender.send(cut.key(), cut.links(), known, from, until);
                            Verdicts.placesOf(verdict, Verdicts::isLate).forEach(late::set);
                            watermarkLimit.noteVerdict(cut.links(), verdict);
                            return counting.judge(cut.links(), verdict);
                        },
                        verdict -> {
                            count(cut.links(), verdict);
                            answered += cut.links().size();
                            tally.progress(() -> "Sent %d of %d links (%d%%)"
                                    .formatted(answered, links.size(), 100 * answered / links.size()));
                            counting.forgetBefore(cut.firstWindow());
                            recheck.note(Verdicts.accepted(verdict, cut.links()), late);
                        });
            }
            others.addThrough(Long.MAX_VALUE, pipeline, watermarkLimit);
            pipeline.finish(watermarkLimit.lastToClose().orElse(0));
        }
        recheck.run(retracted, this::countingBy, (rows, verdict) -> {
            tally.accept(-rows.size());
            count(rows, verdict);
            tally.progress(() -> "Checking the links against retractions");
        });
    }

    private CountingLinks countingBy(RetractedRows retracted) {
        return new CountingLinks(
                retracted,
                lateRows,
                lateRows.areRestamped()
                        ? Optional.of(new LateLinks(client, status.get(), retracted, lateRows, patience))
                        : Optional.empty());
    }

    private void count(Rows sent, Verdict verdict) {
        tally.accept(verdict.accepted());
        for (Verdict.Rejection rejection : verdict.rejected()) {
            if (!rejection.reason().equals(Tally.DENIED)) {
                tally.refuse(
                        FileLinks.place(sent, rejection.index()),
                        rejection.reason(),
                        watermarkLimit.explain(rejection));
            }
        }
        for (DeniedLinks entry : verdict.denied()) {
            tally.deny(
                    entry.account() != null
                            ? "the account " + Excerpts.quote(entry.account())
                            : "the prefix " + Excerpts.quote(String.valueOf(entry.prefix())),
                    entry.links());
        }
    }
}
