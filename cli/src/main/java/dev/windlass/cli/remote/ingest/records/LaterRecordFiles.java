package dev.windlass.cli.remote.ingest.records;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.cli.remote.ingest.earlier.StoredTexts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files of a job's records that were first sent after one of them. A record that this file had refused may have been sent in one of
 * those since, as the manual advises, and must then not go in from this file too. Only their windows tell which may have held it.
 */
final class LaterRecordFiles {
    /** The number is the version of its memo, which lists the latest files, newest first. */
    private static final String KEY = "record-files-1";

    /** So many fit into a memo. */
    private static final int MOST = 120;

    private record Sent(long source, long firstWindow, long lastWindow) {
        static final int BYTES = 3 * Long.BYTES;
    }

    private final StoredTexts memos;
    private final Sent own;

    LaterRecordFiles(StoredTexts memos, RecordSource source, long firstWindow, long lastWindow) {
        this.memos = memos;
        this.own = new Sent(Hashing.xxh3_64().hashCharsToLong(source.keys() + source.mark()), firstWindow, lastWindow);
    }

    /** Lists this file as the newest. This comes before the first of its records is sent, and never afterwards. */
    void register() {
        var _ = memos.update(KEY, memo -> {
            List<Sent> others = parse(memo);
            return others.contains(own)
                    ? memo
                    : memoOf(Stream.concat(Stream.of(own), others.stream())
                            .limit(MOST)
                            .toList());
        });
    }

    /** Tells whether any may have records in a range of windows. If this file is no longer listed, nobody knows what came after it. */
    boolean mayReach(long firstWindow, long lastWindow) {
        List<Sent> all = parse(memos.read(KEY));
        return !all.contains(own)
                || all.stream()
                        .takeWhile(sent -> !sent.equals(own))
                        .anyMatch(sent -> sent.firstWindow <= lastWindow && firstWindow <= sent.lastWindow);
    }

    private static List<Sent> parse(String memo) {
        List<Sent> all = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(memo)); in.hasRemaining(); ) {
            all.add(new Sent(in.getLong(), in.getLong(), in.getLong()));
        }
        return all;
    }

    private static String memoOf(List<Sent> all) {
        ByteBuffer out = ByteBuffer.allocate(all.size() * Sent.BYTES);
        all.forEach(sent -> out.putLong(sent.source).putLong(sent.firstWindow).putLong(sent.lastWindow));
        return Base64.getEncoder().encodeToString(out.array());
    }
}
