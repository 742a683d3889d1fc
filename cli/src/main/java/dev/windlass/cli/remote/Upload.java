package dev.windlass.cli.remote;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.FileBatches.Cut;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.FileLinks;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import dev.windlass.text.Excerpts;
import java.util.Optional;
import java.util.OptionalLong;

/** Sends a file's links through a {@link Pipeline}, and counts their verdicts. */
final class Upload {
    private final WindlassClient client;
    private final Status cluster;
    private final Horizon horizon;
    private final SortedRows links;
    private final Tally tally;
    private final LateRows lateRows;
    private long answered;

    Upload(WindlassClient client, Status cluster, Horizon horizon, SortedRows links, Tally tally, LateRows lateRows) {
        this.lateRows = lateRows;
        this.client = client;
        this.cluster = cluster;
        this.horizon = horizon;
        this.links = links;
        this.tally = tally;
    }

    /** Returns the last window that the file may close, which is left open. */
    OptionalLong run(RetractedRows retracted) throws InterruptedException {
        FileBatches batches = new FileBatches(links, horizon);
        Rejudging sender = new Rejudging(client, FileBatches::encode, client::send, lateRows, Optional.of(retracted));
        try (Pipeline pipeline = new Pipeline(client, cluster, horizon)) {
            while (batches.hasNext()) {
                Cut cut = batches.next();
                pipeline.add(
                        cut.firstWindow(),
                        cut.lastWindow(),
                        (from, until) -> sender.send(cut.key(), cut.links(), from, until),
                        verdict -> {
                            settle(cut.links(), verdict);
                            lateRows.links().ifPresent(late -> late.forgetBefore(cut.firstWindow()));
                        });
            }
            pipeline.finish(horizon.lastToClose().orElse(0));
        }
        return horizon.lastToClose();
    }

    private void settle(Rows sent, Verdict verdict) {
        tally.accept(verdict.accepted());
        for (Verdict.Rejection rejection : verdict.rejected()) {
            if (!rejection.reason().equals(Tally.DENIED)) {
                tally.refuse(FileLinks.place(sent, rejection.index()), rejection.reason(), horizon.explain(rejection));
            }
        }
        for (DeniedLinks entry : verdict.denied()) {
            tally.deny(
                    entry.account() != null
                            ? "the account " + Excerpts.quote(entry.account())
                            : "the prefix " + Excerpts.quote(String.valueOf(entry.prefix())),
                    entry.links());
        }
        answered += sent.size();
        tally.progress(
                () -> "Sent %d of %d links (%d%%)".formatted(answered, links.size(), 100 * answered / links.size()));
    }
}
