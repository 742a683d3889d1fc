package dev.windlass.server.remote;

import dev.windlass.api.Rows;
import dev.windlass.client.Batch;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.server.files.FileLinks;
import dev.windlass.server.files.SortedRows;
import dev.windlass.server.files.Tally;
import dev.windlass.server.remote.FileBatches.Cut;
import dev.windlass.server.text.Excerpts;
import java.util.OptionalLong;

/** Sends a file's links through a {@link Pipeline}, and counts their verdicts. */
final class Upload {
    private final WindlassClient client;
    private final Status cluster;
    private final SortedRows links;
    private final Tally tally;
    private long answered;

    Upload(WindlassClient client, Status cluster, SortedRows links, Tally tally) {
        this.client = client;
        this.cluster = cluster;
        this.links = links;
        this.tally = tally;
    }

    /** Returns the last window that a link was sent for, which is left open. */
    OptionalLong run(long nowMillis) throws InterruptedException {
        long firstWindow = links.hasNext() ? links.nextWindow() : Long.MAX_VALUE;
        FileBatches batches = new FileBatches(links, Pipeline.lastPlausibleWindow(cluster, firstWindow, nowMillis));
        OptionalLong lastWindow = OptionalLong.empty();
        try (Pipeline pipeline = new Pipeline(client, cluster)) {
            while (batches.hasNext()) {
                Cut cut = batches.next();
                lastWindow = OptionalLong.of(cut.lastWindow());
                pipeline.add(
                        cut.firstWindow(),
                        cut.lastWindow(),
                        until -> client.send(
                                (until == null ? cut.encode() : cut.encode().acceptedUntil(until)).countingDenied()),
                        verdict -> settle(cut.links(), verdict));
            }
            pipeline.finish(lastWindow.orElse(0));
        }
        refuseTheRest();
        return lastWindow;
    }

    private void settle(Rows sent, Verdict verdict) {
        tally.accept(verdict.accepted());
        for (Verdict.Rejection rejection : verdict.rejected()) {
            if (!rejection.reason().equals(Tally.DENIED)) {
                tally.refuse(FileLinks.place(sent, rejection.index()), rejection.reason(), rejection.explanation());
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

    private void refuseTheRest() {
        while (links.hasNext()) {
            Rows rest = new Rows(FileLinks.WIDTH);
            links.take(rest, Batch.SAFE_LINKS);
            for (int row = 0; row < rest.size(); row++) {
                tally.refuse(FileLinks.place(rest, row), "future", Pipeline.TOO_FAR_AHEAD);
            }
        }
    }
}
