package dev.windlass.cli.remote.ingest.earlier;

import dev.windlass.client.WindlassClient;
import dev.windlass.files.Landmarks;
import dev.windlass.files.SortedRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stores the {@link Landmarks} of the last files that a cluster has been sent. Any row may be a landmark, so they
 * are listed under one key instead of each having its own.
 */
final class RecentFiles {
    /** The key under which the list is stored. The number is the version of the stored text's format. */
    private static final String KEY = "file-landmarks-1";

    /** The most files that are remembered, which is as many as fit into the text stored with one key. */
    private static final int MOST = 60;

    private static final int BYTES_PER_FILE = 6 * Long.BYTES;

    /** One file that has been sent. {@code command} is a hash of all files that were sent with it. */
    record Sent(long command, Landmarks file) {}

    private RecentFiles() {}

    /** Adds some files, and returns the other ones that they overlap and that reach an open window. */
    static List<Sent> register(WindlassClient client, SortedRows links, long command, long firstOpen) {
        List<Sent> own = links.landmarks().stream()
                .sorted(Comparator.comparingLong(Landmarks::lastWindow).reversed())
                .map(file -> new Sent(command, file))
                .toList();
        String earlier = StoredTexts.ofLinks(client).update(KEY, memo -> {
            List<Sent> others = parse(memo);
            return others.stream().anyMatch(sent -> sent.command() == command)
                    ? memo
                    : memoOf(Stream.concat(own.stream(), others.stream())
                            .filter(sent -> sent.file().lastWindow() >= firstOpen)
                            .limit(MOST)
                            .toList());
        });
        List<Sent> others = parse(earlier).stream()
                .filter(sent -> sent.command() != command && sent.file().lastWindow() >= firstOpen)
                .toList();
        List<Landmarks> overlapped =
                links.overlapped(others.stream().map(Sent::file).toList());
        return others.stream().filter(sent -> overlapped.contains(sent.file())).toList();
    }

    private static List<Sent> parse(String memo) {
        List<Sent> all = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(memo)); in.hasRemaining(); ) {
            all.add(new Sent(
                    in.getLong(), new Landmarks(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong())));
        }
        return all;
    }

    private static String memoOf(List<Sent> all) {
        ByteBuffer out = ByteBuffer.allocate(all.size() * BYTES_PER_FILE);
        for (Sent sent : all) {
            Landmarks file = sent.file();
            out.putLong(sent.command()).putLong(file.earliest()).putLong(file.second());
            out.putLong(file.lastButOne()).putLong(file.latest()).putLong(file.lastWindow());
        }
        return Base64.getEncoder().encodeToString(out.array());
    }
}
