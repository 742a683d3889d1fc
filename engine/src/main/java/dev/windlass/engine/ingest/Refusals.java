package dev.windlass.engine.ingest;

import dev.windlass.engine.protocol.Report;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The batches that a node has turned away and expects back, by their idempotency keys. */
final class Refusals {
    /** Stands for no window. */
    static final long NONE = Report.Delayed.NONE;

    /**
     * One refused key is remembered for each this many bytes of heap, and takes about 300 bytes. Further batches are
     * remembered together, as one that has not been read.
     */
    private static final int HEAP_BYTES_PER_KEY = 16 << 10;

    private static final int LEAST_KEYS = 1 << 12;

    private static final String ALL_OTHERS = "";

    private final LongSupplier monotonicMillis;
    private final Supplier<Since> present;
    private final long maxKeys;
    private final Map<String, Refusal> byKey = new HashMap<>();
    private final NavigableMap<Long, Long> bytesByWindow = new TreeMap<>();

    /**
     * One refused batch.
     *
     * @param window the first that the batch needs, or {@link #NONE} if nobody has read it
     * @param unreadSince when it was first turned away, unless somebody has read it
     * @param firstNotDue the first window that the queue behind it may need
     * @param bytes the room that it needs on this node
     * @param isKeptRoomFor whether batches of later windows must leave that room free
     * @param until the monotonic time at which it is given up
     * @param isAnswered whether it has its verdict, and only its sender's next batch is waited for
     */
    private record Refusal(
            long window,
            @Nullable Since unreadSince,
            long firstNotDue,
            long bytes,
            boolean isKeptRoomFor,
            long until,
            boolean isAnswered) {
        Refusal(long window, @Nullable Since unreadSince, long firstNotDue, long bytes, long until) {
            this(window, unreadSince, firstNotDue, bytes, /* isKeptRoomFor= */ true, until, /* isAnswered= */ false);
        }

        long keptBytes() {
            return isKeptRoomFor ? bytes : 0;
        }

        long firstOwed() {
            return Math.min(window, firstNotDue);
        }
    }

    /** A moment, named by the last directive that this node had heard. */
    record Since(long term, long sequence) {
        long sequenceIn(long currentTerm) {
            return term == currentTerm ? sequence : 0;
        }

        boolean isBefore(Since other) {
            return term == other.term ? sequence < other.sequence : term < other.term;
        }
    }

    Refusals(LongSupplier monotonicMillis, Supplier<Since> present, long heapBytes) {
        this.maxKeys = Math.max(LEAST_KEYS, heapBytes / HEAP_BYTES_PER_KEY);
        this.present = present;
        this.monotonicMillis = monotonicMillis;
    }

    /** Adds a batch that needs no room here. */
    void add(String key, long window, long waitMillis) {
        add(key, window, NONE, 0, waitMillis);
    }

    /**
     * Adds a batch that needs {@code bytes} of room. If room is being kept for earlier windows, that may be why it was refused. It
     * then gets room kept only once it has come back, or the refusals of a sender that never retries would each cause the next.
     */
    void add(String key, long window, long firstNotDue, long bytes, long waitMillis) {
        if (hasRoomFor(key)) {
            boolean keepsRoom =
                    awaitsRetry(key) || bytesByWindow.headMap(window).isEmpty();
            long until = monotonicMillis.getAsLong() + waitMillis;
            put(key, new Refusal(window, null, firstNotDue, bytes, keepsRoom, until, /* isAnswered= */ false));
        } else {
            addUnread(key, Math.min(window, firstNotDue), waitMillis);
        }
    }

    /** Adds a batch that was refused unread. What an earlier refusal has shown of the batch is kept. */
    void addUnread(String key, long firstNotDue, long waitMillis) {
        String kept = hasRoomFor(key) ? key : ALL_OTHERS;
        Refusal known = byKey.getOrDefault(kept, new Refusal(NONE, present.get(), NONE, 0, 0));
        put(
                kept,
                new Refusal(
                        known.window(),
                        known.unreadSince(),
                        Math.min(known.firstNotDue(), firstNotDue),
                        known.bytes(),
                        monotonicMillis.getAsLong() + waitMillis));
    }

    /**
     * Dates a batch that nobody has read back to an earlier moment. It adds the batch if it is unknown, since the news
     * of its refusal may be about to arrive.
     */
    void backdate(String key, Since since, long firstNotDue) {
        String kept = hasRoomFor(key) ? key : ALL_OTHERS;
        Refusal known = byKey.get(kept);
        if (known == null) {
            put(kept, new Refusal(NONE, since, firstNotDue, 0, monotonicMillis.getAsLong() + Outstanding.DELAY_MILLIS));
        } else if (known.unreadSince() != null) {
            put(
                    kept,
                    new Refusal(
                            known.window(),
                            since.isBefore(known.unreadSince()) ? since : known.unreadSince(),
                            Math.min(known.firstNotDue(), firstNotDue),
                            known.bytes(),
                            known.until()));
        }
    }

    /**
     * Returns the first window that is known to wait for a refused batch, or for those queued behind it in its client.
     */
    long windowOf(String key) {
        Refusal known = byKey.get(key);
        return known == null ? NONE : known.firstOwed();
    }

    /**
     * Tells whether a batch was refused and has had no verdict since. Once it has one, another batch with its key does
     * not count as a retry.
     */
    boolean awaitsRetry(String key) {
        Refusal known = byKey.get(key);
        return known != null && !known.isAnswered();
    }

    /** Ends the wait for a retry, and keeps a window open for its sender's next batch. */
    void noteAnswered(String key, long window, long waitMillis) {
        put(
                key,
                new Refusal(
                        window,
                        null,
                        NONE,
                        0,
                        /* isKeptRoomFor= */ false,
                        monotonicMillis.getAsLong() + waitMillis,
                        /* isAnswered= */ true));
    }

    void remove(String key) {
        release(byKey.remove(key));
    }

    void expire() {
        long now = monotonicMillis.getAsLong();
        byKey.entrySet().stream()
                .filter(entry -> entry.getValue().until() <= now)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::giveUp);
    }

    /**
     * Stops waiting for a batch's retry. An unread batch may still be arriving at some node, so its window is reported
     * for a moment longer, which makes the coordinator ask all nodes again.
     */
    private void giveUp(String key) {
        Refusal refusal = byKey.remove(key);
        release(refusal);
        if (refusal != null && refusal.unreadSince() != null && refusal.firstNotDue() != NONE) {
            long until = monotonicMillis.getAsLong() + Outstanding.DELAY_MILLIS;
            put(key, new Refusal(refusal.firstNotDue(), null, NONE, 0, until));
        }
    }

    /** Tells whether no batch is known to be waited for after a refusal. */
    boolean isEmpty() {
        return byKey.values().stream().allMatch(refusal -> refusal.firstOwed() == NONE);
    }

    /** Returns the first window that waits for a refused batch, leaving out the {@link #unread} ones. */
    long firstWindow() {
        return byKey.values().stream()
                .filter(refusal -> refusal.unreadSince() == null)
                .mapToLong(Refusal::firstOwed)
                .reduce(NONE, Math::min);
    }

    /** Like {@link #firstWindow}, for the batches that need more than {@code bytes} of room here. */
    long firstNeedingMoreThan(long bytes) {
        return byKey.values().stream()
                .filter(refusal -> refusal.bytes() > bytes)
                .mapToLong(Refusal::firstOwed)
                .reduce(NONE, Math::min);
    }

    /** Returns when each batch that nobody has read was first turned away. */
    Stream<Since> unread() {
        return byKey.values().stream().flatMap(refusal -> Stream.ofNullable(refusal.unreadSince()));
    }

    /** Returns the room that is kept for the batches of earlier windows. */
    long bytesBefore(long window) {
        return bytesByWindow.headMap(window).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private boolean hasRoomFor(String key) {
        return byKey.size() < maxKeys || byKey.containsKey(key);
    }

    private void put(String key, Refusal refusal) {
        release(byKey.put(key, refusal));
        count(refusal.window(), refusal.keptBytes());
    }

    private void release(@Nullable Refusal refusal) {
        if (refusal != null) {
            count(refusal.window(), -refusal.keptBytes());
        }
    }

    private void count(long window, long bytes) {
        bytesByWindow.merge(window, bytes, Long::sum);
        bytesByWindow.remove(window, 0L);
    }
}
