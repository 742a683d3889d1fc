package dev.windlass.server.security;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts each token's reads by minute, until those counts have been written to the audit log. Any thread may use it. */
final class ReadCounts {
    private record Key(Instant minute, String token) {}

    interface Log {
        void append(byte[] lines) throws IOException;
    }

    private final NavigableMap<Key, Long> counts =
            new TreeMap<>(Comparator.comparing(Key::minute).thenComparing(Key::token));

    synchronized void add(Instant time, String token, int reads) {
        counts.merge(new Key(time.truncatedTo(ChronoUnit.MINUTES), token), (long) reads, Long::sum);
    }

    /** Writes the minutes that have ended by a time. If that fails they are kept for the next try. */
    synchronized void writeUpTo(Instant time, Log log) throws IOException {
        Map<Key, Long> due = counts.headMap(new Key(time.truncatedTo(ChronoUnit.MINUTES), ""), false);
        if (!due.isEmpty()) {
            ByteArrayOutputStream lines = new ByteArrayOutputStream();
            due.forEach((key, reads) -> lines.writeBytes(AuditLine.ofCount(key.minute, key.token, reads)));
            log.append(lines.toByteArray());
            due.clear();
        }
    }
}
