package dev.windlass.kafka.source.delivery;

/**
 * How many milestones a partition has. A change of a tag and a restamped link get their window from the cluster, so nothing in their
 * records tells whether a backup has them. Whenever a batch's window is a later one than before, a milestone keeps that window and the
 * {@link BackupPlace} before the batch. A backup takes the first that is past its own window.
 *
 * @param window that of the last one. No later record goes to an earlier window.
 */
public record Milestones(long count, long window) {
    public static final Milestones NONE = new Milestones(0, 0);

    /** Those of a release that set none. */
    public static final Milestones NOT_KEPT = new Milestones(-1, 0);

    /** They go round so many keys, which is over a day of the shortest windows. Part of the stored format. */
    static final int KEYS = 1 << 17;

    /** Those of a partition's reach only guard against a reset that is too late, and every window has one. Part of the stored format. */
    static final int REACH_KEYS = 1 << 12;

    String word() {
        return count + ":" + window;
    }

    static Milestones parse(String word) {
        String[] parts = word.split(":", -1);
        return new Milestones(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
    }
}
