package dev.windlass.cli.remote.ingest;

import dev.windlass.client.MoveClient;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.ExportedRows;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import dev.windlass.files.export.ExportFolder;
import dev.windlass.files.export.ExportTable;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Loads an export into a new cluster, and leaves its last window open. */
record ExportLoad(ExportFolder folder, ExportFolder.Description export, WindlassClient client, Status cluster) {
    interface LinkSender {
        void send(SortedRows links, Companions accounts) throws InterruptedException;
    }

    /** Keeps the tokens that the exporting cluster has revoked from working here. Call it before anything else is sent. */
    static void carryRevocations(ExportFolder.Description export, WindlassClient client, boolean keepsTokens) {
        ExportFolder.Origin origin = export.origin();
        client.moves()
                .loadTokens(
                        origin == null
                                ? null
                                : new MoveClient.FirstTokens(origin.firstTokens(), origin.revokedTokens()),
                        keepsTokens);
    }

    long lastWindow() {
        return cluster.windowOf(export.end() - 1);
    }

    void run(LinkSender sender, LongConsumer watermark, Tally tally) throws IOException, InterruptedException {
        ExportedRows rows = new ExportedRows(folder, export, Duration.ofMillis(cluster.windowMs()));
        try (SortedRows links = rows.links(tally);
                SortedRows full = keepsFullness(tally) ? rows.fullAccounts() : rows.noAccounts();
                SortedRows lone = rows.loneAccounts()) {
            long first = Stream.of(links, full)
                    .filter(SortedRows::hasNext)
                    .mapToLong(SortedRows::nextWindow)
                    .min()
                    .orElse(lastWindow());
            client.moves().holdExpiry(cluster.startOf(first), export.end() - 1);
            try (SortedRows retracted = rows.digests(ExportTable.RETRACTED, cluster.startOf(first));
                    SortedRows stamps = rows.digests(ExportTable.STAMPS, export.end() - 1)) {
                ExportedAccounts accounts = new ExportedAccounts(client.moves(), retracted, full, lone, stamps);
                sender.send(links, accounts);
                if (accounts.late() > 0) {
                    throw new CommandFailure(
                            "%d full, lone, retracted or tagged ids came after their windows had closed. Load the export into a new cluster"
                                    .formatted(accounts.late()));
                }
            }
            System.out.printf("%d accounts without a link, and %d full ones%n", lone.size(), full.size());
        }
        watermark.accept(cluster.startOf(lastWindow()));
        new ExportedLists(client, folder, export).send();
    }

    /** Tells whether ids become full here by the rules of the exporting cluster. If not, the links alone decide which are. */
    private boolean keepsFullness(Tally tally) {
        ExportFolder.Origin origin = export.origin();
        boolean isSame = origin != null && origin.fillsLike(cluster.windowMs(), cluster.bindKinds(), cluster.caps());
        if (!isSame && !cluster.caps().isEmpty()) {
            tally.say((origin == null
                            ? "An export of 0.7.0 does not list the full ids"
                            : "The window, the kinds or the caps differ from the export's")
                    + ", so its links alone decide which ids are full.");
        }
        return isSame;
    }
}
