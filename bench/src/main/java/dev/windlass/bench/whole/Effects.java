package dev.windlass.bench.whole;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The windows from which the cluster says that it shows each correction. Thread-safe. */
final class Effects {
    /** Stands for the glued blocks where the number of a group is expected. */
    static final int HUB = -1;

    private final Map<Integer, Long> taggedFrom = new ConcurrentHashMap<>();
    private final Map<Integer, Long> cutFrom = new ConcurrentHashMap<>();
    private final Map<Integer, Long> removedFrom = new ConcurrentHashMap<>();
    private final Map<Long, Long> devicesExpiredToMs = new ConcurrentHashMap<>();

    /** What has been done to a group by some window. */
    record Done(boolean tagged, boolean cut) {}

    void noteTagged(int group, long window) {
        taggedFrom.put(group, window);
    }

    void noteCut(int group, long window) {
        cutFrom.put(group, window);
    }

    /** Notes the first window that shows the retraction of one group of the giant's {@link Cuts}. */
    void noteRemoved(int group, long window) {
        removedFrom.put(group, window);
    }

    void noteExpiryOfDevices(long window, long toMs) {
        devicesExpiredToMs.merge(window, toMs, Math::max);
    }

    /** Returns the time before which the {@link Logins}' links to devices have expired in a window. */
    long devicesExpiredToMs(long window) {
        return devicesExpiredToMs.entrySet().stream()
                .filter(expiry -> expiry.getKey() <= window)
                .mapToLong(Map.Entry::getValue)
                .reduce(0, Math::max);
    }

    boolean isRemoved(int group, long window) {
        return removedFrom.getOrDefault(group, Long.MAX_VALUE) <= window;
    }

    Done doneTo(int group, long window) {
        return new Done(
                taggedFrom.getOrDefault(group, Long.MAX_VALUE) <= window,
                cutFrom.getOrDefault(group, Long.MAX_VALUE) <= window);
    }
}
