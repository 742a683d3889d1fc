package dev.windlass.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What became of a batch, for good. An accepted link is durable and will be in its own window exactly once. A rejected
 * link is in no window.
 *
 * @param denied the denied links by the entry that denied them, if the batch {@linkplain Batch#countingDenied asked} for that
 * @param restamped those of the accepted links that got a later time, if the batch {@linkplain Batch#restamping asked} for that
 */
public record Verdict(int accepted, List<Rejection> rejected, List<DeniedLinks> denied, List<Restamped> restamped) {
    public Verdict {
        restamped = Objects.requireNonNullElse(restamped, List.of());
        denied = Objects.requireNonNullElse(denied, List.of());
    }

    public Verdict(int accepted, List<Rejection> rejected) {
        this(accepted, rejected, List.of());
    }

    public Verdict(int accepted, List<Rejection> rejected, List<DeniedLinks> denied) {
        this(accepted, rejected, denied, List.of());
    }

    /** A late link, by its place in its batch, and the time that it now has. */
    public record Restamped(int index, long time) {}

    /**
     * Why one link was rejected.
     *
     * @param index the link's place in its batch, from 0
     * @param reason {@code late}, {@code future}, {@code invalid} or {@code denied}
     */
    public record Rejection(
            int index, String reason, @Nullable String detail) {
        /** Returns the detail if there is one, and otherwise what the reason means. */
        public String explanation() {
            if (detail != null) {
                return detail;
            }
            return switch (reason) {
                case "late" -> "its window had closed";
                case "future" -> "its window is too far ahead of the cluster's clock";
                case "denied" -> "it names an account on the deny-list";
                default -> "the cluster rejected it";
            };
        }
    }
}
