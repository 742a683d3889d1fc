package dev.windlass.cli.remote.ingest.records;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.cli.remote.ingest.earlier.StoredTexts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tracks which files of a job's records were first sent after this one. If the cluster refused a record of this file, the user may
 * have sent it in one of those since, as the manual advises. It must then not be sent from this file too. Only the files' ranges of
 * windows tell which of them may hold it.
 */
final class LaterRecordFiles {
    /** The key whose stored text lists the latest files, newest first. The 1 is the version of that text's format. */
    private static final String KEY = "record-files-1";

    /** The most files that are listed, which is as many as fit into the stored text. */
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

    /**
     * Lists this file as the newest, unless it is listed already. Call it before the first of its records is sent, and never
     * afterwards.
     */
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

    /**
     * Tells whether any later file may have records in a range of windows. If this file has dropped off the list, that is unknown,
     * and the answer is true.
     */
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
