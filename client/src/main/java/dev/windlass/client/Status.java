package dev.windlass.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster is doing, as one node sees it.
 *
 * @param ready whether links are being accepted
 * @param fullyReplicated whether every node is up and every copy is in place
 * @param published the latest published window; null if there is none, or if the node cannot be sure
 * @param firstOpenWindow the earliest window that takes links; null if the node cannot be sure
 * @param dueWindow the last window whose time to close has come; null if there is none, or if the node cannot be sure
 * @param blockedBy what the next window is waiting for, in words
 * @param clock {@code wall} or {@code manual}. While {@code firstOpenWindow} is null, the node may have missed a switch to the wall clock
 * @param futureWindows how many windows after the current one take links
 * @param jobFailure where and why the job's own code has failed on the next window; null if it has not, or is cancelled
 * @param failures the latest ones, newest first
 * @param clusterTime the time by which the wall clock closes windows; null if the node cannot be sure
 * @param clusterId tells the cluster from any other, also from one that is restored from its backup; null on a new node
 * @param certificateWarning null unless the answering node's certificate will soon expire
 * @param restored whether release 0.4.0 or a later one has begun a restore here; false while {@code firstOpenWindow} is null
 * @param replaying whether the cluster is restored and has not gone live, so that its writers' marks close its windows
 * @param awaitingSenders whether it closes none until an admin has said that all senders are there
 * @param zoneWarnings why the loss of a zone would cost more than it should, in words
 * @param settingWarnings where nodes were started with other options than the cluster has stored, in words
 * @param bindKinds the only kinds of link that bind; null if every kind does
 * @param caps how many neighbours an id may have before it is full, by prefix; {@code *} is for every other id
 * @param largestRing null until the node has measured it, and for a job that does not rank its rings
 */
public record Status(
        boolean ready,
        boolean fullyReplicated,
        @Nullable Long published,
        @Nullable Long firstOpenWindow,
        @Nullable Long dueWindow,
        String blockedBy,
        String clock,
        long windowMs,
        int futureWindows,
        List<Node> nodes,
        List<Budget> budgets,
        @Nullable String jobFailure,
        List<Failure> failures,
        @Nullable Long clusterTime,
        @Nullable String clusterId,
        @Nullable String certificateWarning,
        boolean restored,
        boolean replaying,
        boolean awaitingSenders,
        List<String> zoneWarnings,
        List<String> settingWarnings,
        @Nullable List<String> bindKinds,
        Map<String, Integer> caps,
        @Nullable LargestRing largestRing) {

    public Status {
        zoneWarnings = Objects.requireNonNullElse(zoneWarnings, List.of());
        settingWarnings = Objects.requireNonNullElse(settingWarnings, List.of());
        caps = Objects.requireNonNullElse(caps, Map.of());
        budgets = Objects.requireNonNullElse(budgets, List.of());
        failures = Objects.requireNonNullElse(failures, List.of());
    }

    /** What the cluster would need of {@code memory} or {@code disk} after losing a node. At the limit it refuses writes. */
    public record Budget(
            String resource,
            int node,
            long neededBytes,
            long limitBytes,
            @Nullable String warning) {}

    /** The size of the largest ring, and its fraction of all accounts, in a window that was the latest a few seconds ago. */
    public record LargestRing(long window, long size, double share) {}

    /** One node, with what it is busy with or what is wrong, and its release if it is running. */
    public record Node(
            int id,
            String state,
            @Nullable String url,
            @Nullable String detail,
            @Nullable String release,
            @Nullable String zone) {}

    /**
     * A failure, a planned stop or a shortage.
     *
     * @param node null if all were down
     * @param detail what happened, in words
     * @param endedAt null while it lasts
     * @param cost in words; empty if there was none
     */
    public record Failure(
            @Nullable Integer node,
            String cause,
            String detail,
            long beganAt,
            @Nullable Long endedAt,
            String cost) {}

    /** Says in words which budgets are nearly or quite used up. */
    public List<String> warnings() {
        return budgets.stream().map(Budget::warning).filter(Objects::nonNull).toList();
    }

    /** Returns how much time the windows cover that are due and not published. It is empty unless both ends are known. */
    public Optional<Duration> behind() {
        return dueWindow == null || published == null
                ? Optional.empty()
                : Optional.of(Duration.ofMillis(Math.max(0, startOf(dueWindow) - startOf(published))));
    }

    /** Tells whether the cluster has neither {@code --bind-kinds} nor a {@code --cap}. */
    public boolean allLinksBind() {
        return bindKinds == null && caps.isEmpty();
    }

    public boolean isOnManualClock() {
        return "manual".equals(clock);
    }

    public long windowOf(long time) {
        return Math.floorDiv(time, windowMs);
    }

    /** Returns a window's first millisecond, or the nearest long to it. */
    public long startOf(long window) {
        return Math.clamp(window, Long.MIN_VALUE / windowMs, Long.MAX_VALUE / windowMs) * windowMs;
    }
}
