package dev.windlass.engine.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The batches that a node has turned away and expects back, by their idempotency keys. */
final class Refusals {
    /** Stands for no window, and for no time. */
    static final long NONE = Long.MAX_VALUE;

    /** Further batches are remembered together, as one that has not been read. That takes 20 MB at most. */
    private static final int MAX_KEYS = 1 << 16;

    private static final String ALL_OTHERS = "";

    private final LongSupplier monotonicMillis;
    private final Map<String, Refusal> byKey = new HashMap<>();
    private final NavigableMap<Long, Long> bytesByWindow = new TreeMap<>();

    /**
     * @param window the first that the batch needs, or {@link #NONE} if nobody has read it
     * @param unreadSince the cluster's time when it was first turned away, or {@link #NONE} if somebody has read it
     * @param bytes the room that it needs on this node
     * @param until the monotonic time at which it is given up
     */
    private record Refusal(long window, long unreadSince, long bytes, long until) {}

    Refusals(LongSupplier monotonicMillis) {
        this.monotonicMillis = monotonicMillis;
    }

    void add(String key, long window, long bytes, long waitMillis, long clusterTime) {
        if (hasRoomFor(key)) {
            put(key, new Refusal(window, NONE, bytes, monotonicMillis.getAsLong() + waitMillis));
        } else {
            addUnread(key, waitMillis, clusterTime);
        }
    }

    /** What an earlier refusal has shown of the batch still holds. */
    void addUnread(String key, long waitMillis, long clusterTime) {
        String kept = hasRoomFor(key) ? key : ALL_OTHERS;
        Refusal known = byKey.getOrDefault(kept, new Refusal(NONE, clusterTime, 0, 0));
        put(
                kept,
                new Refusal(
                        known.window(), known.unreadSince(), known.bytes(), monotonicMillis.getAsLong() + waitMillis));
    }

    /** Forgets a batch, and tells whether it was expected. */
    boolean remove(String key) {
        Refusal removed = byKey.remove(key);
        release(removed);
        return removed != null;
    }

    void expire() {
        long now = monotonicMillis.getAsLong();
        byKey.entrySet().stream()
                .filter(entry -> entry.getValue().until() <= now)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::remove);
    }

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    long firstWindow() {
        return byKey.values().stream().mapToLong(Refusal::window).reduce(NONE, Math::min);
    }

    long unreadSince() {
        return byKey.values().stream().mapToLong(Refusal::unreadSince).reduce(NONE, Math::min);
    }

    /** Returns the room that the batches of earlier windows need. */
    long bytesBefore(long window) {
        return bytesByWindow.headMap(window).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private boolean hasRoomFor(String key) {
        return byKey.size() < MAX_KEYS || byKey.containsKey(key);
    }

    private void put(String key, Refusal refusal) {
        release(byKey.put(key, refusal));
        count(refusal.window(), refusal.bytes());
    }

    private void release(@Nullable Refusal refusal) {
        if (refusal != null) {
            count(refusal.window(), -refusal.bytes());
        }
    }

    private void count(long window, long bytes) {
        bytesByWindow.merge(window, bytes, Long::sum);
        bytesByWindow.remove(window, 0L);
    }
}
