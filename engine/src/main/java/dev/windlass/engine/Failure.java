package dev.windlass.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry in a cluster's history of failures. Times are by the cluster's clock.
 *
 * @param node the one that failed or has the least room; null if all were down
 * @param incarnation of that node's process
 * @param detail what happened, as a sentence
 * @param beganAt when the node was last known to be well
 * @param endedAt when it was up again, with its copies in place; null until then
 */
public record Failure(
        @Nullable Integer node,
        long incarnation,
        Cause cause,
        String detail,
        long beganAt,
        @Nullable Long endedAt,
        Cost cost) {

    /** Why a node lost its work, or the cluster refused writes. */
    public enum Cause {
        /** What a later release may add is read as this. */
        OTHER,
        PLANNED_STOP,
        CRASH,
        SILENCE,
        SLOW,
        FULL_DISK,
        BROKEN_LINK,
        UNUSABLE_JOURNALS,
        ALL_DOWN,
        SHORT_OF_MEMORY,
        SHORT_OF_DISK,
        SHORT_OF_ROWS;

        public boolean isShortage() {
            return this == SHORT_OF_MEMORY || this == SHORT_OF_DISK || this == SHORT_OF_ROWS;
        }
    }

    /**
     * What a failure has cost so far.
     *
     * @param partitions those that the node owned
     * @param recoveryMillis from the beginning until they all ran again; null until then
     * @param worstLagMillis of the windows that were due or published meanwhile; null if there were none
     */
    public record Cost(
            int partitions,
            @Nullable Long recoveryMillis,
            @Nullable Long worstLagMillis) {
        public static Cost of(int partitions) {
            return new Cost(partitions, null, null);
        }
    }

    public boolean isOver() {
        return endedAt != null;
    }

    /** Tells whether some of its partitions have yet to run again. */
    public boolean isRecovering() {
        return !isOver() && cost.partitions > 0 && cost.recoveryMillis == null;
    }

    public boolean overlaps(long fromTime, long toTime) {
        return beganAt <= toTime && (endedAt == null || fromTime <= endedAt);
    }

    public Failure recoveredAt(long time) {
        return withCost(new Cost(cost.partitions, Math.max(0, time - beganAt), cost.worstLagMillis));
    }

    public Failure withLag(long millis) {
        long worst = Math.max(millis, Objects.requireNonNullElse(cost.worstLagMillis, 0L));
        return withCost(new Cost(cost.partitions, cost.recoveryMillis, worst));
    }

    /** Adds a sentence to the detail. */
    public Failure explainedBy(String finding) {
        return new Failure(node, incarnation, cause, (detail + " " + finding).strip(), beganAt, endedAt, cost);
    }

    public Failure endingAt(long time) {
        return new Failure(node, incarnation, cause, detail, beganAt, Math.max(time, beganAt), cost);
    }

    /** Returns the cost in sentences, or nothing if there was none. */
    public String costInWords() {
        List<String> sentences = new ArrayList<>();
        String partitions = cost.partitions == 1 ? "1 partition" : cost.partitions + " partitions";
        if (cost.recoveryMillis != null) {
            sentences.add("Recovering %s took %s.".formatted(partitions, inSeconds(cost.recoveryMillis)));
        } else if (isRecovering()) {
            sentences.add("The cluster is recovering %s.".formatted(partitions));
        }
        if (cost.worstLagMillis != null) {
            sentences.add("The worst publish lag was %s.".formatted(inSeconds(cost.worstLagMillis)));
        }
        return String.join(" ", sentences);
    }

    public static String inSeconds(long millis) {
        return String.format(Locale.ROOT, "%.1f s", millis / 1e3);
    }

    private Failure withCost(Cost next) {
        return new Failure(node, incarnation, cause, detail, beganAt, endedAt, next);
    }
}
