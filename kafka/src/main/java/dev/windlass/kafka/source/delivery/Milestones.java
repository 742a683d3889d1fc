package dev.windlass.kafka.source.delivery;

/**
 * Counts a partition's <em>milestones</em>. A change of a tag and a restamped link get their window from the cluster, so nothing in
 * their records tells whether a backup has them. Whenever a batch gets a later window than the one before, a milestone stores that
 * window and the {@link BackupPlace} before the batch. A backup takes the first milestone that is past its own window.
 *
 * @param window the window of the last milestone. No later record goes to an earlier window.
 */
public record Milestones(long count, long window) {
    public static final Milestones NONE = new Milestones(0, 0);

    /** The milestones of a bookmark from a release that kept none. */
    public static final Milestones NOT_KEPT = new Milestones(-1, 0);

    /**
     * Milestones, which record where a partition's batches moved to a later window, use this many keys in rotation.
     * That covers over a day of the shortest windows. Part of the stored format.
     */
    static final int KEYS = 1 << 17;

    /**
     * The milestones that record the latest window which a partition's links have reached use this many keys in
     * rotation. Every window has one, but they only guard against a reset to too late an offset. Part of the stored
     * format.
     */
    static final int REACH_KEYS = 1 << 12;

    String word() {
        return count + ":" + window;
    }

    static Milestones parse(String word) {
        String[] parts = word.split(":", -1);
        return new Milestones(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
    }
}
