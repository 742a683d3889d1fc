package dev.windlass.cli.remote.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.windlass.client.MoveClient;
import dev.windlass.client.Tag;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.export.ExportFolder;
import dev.windlass.files.export.ExportTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives a cluster the tags and the deny-list of an export. */
final class ExportedLists {
    private static final int ACCOUNTS_IN_A_CHANGE = 10_000;

    private record Change(String tag, boolean adds) {}

    private final WindlassClient client;
    private final ExportFolder folder;
    private final ExportFolder.Description export;
    private int changesSent;
    private long accountsSent;

    ExportedLists(WindlassClient client, ExportFolder folder, ExportFolder.Description export) {
        this.client = client;
        this.folder = folder;
        this.export = export;
    }

    /**
     * Sends the tags, which count from the first open window, and the deny-list. Call it after the links, since the deny-list would
     * reject some of them.
     */
    void send() throws IOException {
        // The order is part of the keys, which a second run must repeat.
        sendTags(/* added= */ true);
        sendTags(/* added= */ false);
        ExportFolder.Denials denials = folder.denials(export);
        if (!denials.accounts().isEmpty() || !denials.prefixes().isEmpty()) {
            client.moves().loadDenials(new MoveClient.Denials(denials.accounts(), denials.prefixes()));
        }
        System.out.printf(
                "%d changes of tags, and %d entries of the deny-list%n",
                accountsSent, denials.accounts().size() + denials.prefixes().size());
    }

    private void sendTags(boolean added) throws IOException {
        Map<Change, List<String>> gathered = new LinkedHashMap<>();
        for (int part = 0; part < export.parts(); part++) {
            folder.read(ExportTable.TAGS, part, row -> {
                if (row.getBoolean("added") != added) {
                    return;
                }
                Change change = new Change(row.getString("tag"), added);
                List<String> accounts = gathered.computeIfAbsent(change, _ -> new ArrayList<>());
                accounts.add(row.getString("account"));
                if (accounts.size() == ACCOUNTS_IN_A_CHANGE) {
                    send(change, accounts);
                    gathered.remove(change);
                }
            });
        }
        gathered.forEach(this::send);
    }

    /**
     * Sends one change of a tag. The cluster keeps its key for good, so a second run does not undo what has been changed by hand
     * since the first.
     */
    private void send(Change change, List<String> accounts) {
        String key = "export-"
                + Hashing.murmur3_128().hashString(export.checksums().toString(), UTF_8) + "-" + changesSent++;
        var _ = client.tag(change.tag).changeInTurn(key, Tag.ONLY_TURN, change.adds, accounts);
        accountsSent += accounts.size();
    }
}
