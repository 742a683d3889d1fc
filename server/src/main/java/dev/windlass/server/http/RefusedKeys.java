package dev.windlass.server.http;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** Numbers the latest idempotency keys that were refused, in order. It keeps only hashes, since a false match just lets a request go earlier. */
final class RefusedKeys {
    /** The most keys that are remembered: twice the batches that a node serves at a time. */
    private static final int MAX_KEYS = 1_024;

    private final SequencedMap<Integer, Long> numbers = new LinkedHashMap<>();
    private long next;

    synchronized void add(String key) {
        if (!key.isEmpty() && numbers.putIfAbsent(key.hashCode(), next++) == null && numbers.size() > MAX_KEYS) {
            numbers.pollFirstEntry();
        }
    }

    synchronized Optional<Long> numberOf(String key) {
        return Optional.ofNullable(numbers.get(key.hashCode()));
    }
}
