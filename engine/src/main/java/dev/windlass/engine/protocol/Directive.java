package dev.windlass.engine.protocol;

import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.wire.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator wants of a node.
 *
 * @param term counts the coordinators that there have been
 * @param sequence counts this coordinator's directives
 * @param wantsReport whether to answer even without news
 * @param authority left out unless the coordinator hears a majority of the voters, and so knows the time
 * @param latest the last commit, if any
 * @param followers the {@linkplain Followers#fingerprint hash} of the table of standbys that can answer reads
 * @param batch what to run now, if anything
 */
public record Directive(
        long term,
        long sequence,
        boolean wantsReport,
        @Nullable Authority authority,
        Starvation starvation,
        Progress progress,
        @Nullable Commit latest,
        Standings standings,
        int followers,
        @Nullable Batch batch,
        Own own)
        implements Message {

    /** Returns how often every node is asked for a report, which holds the coordinator to about 2,000 reports a second. */
    public static long roundMillis(Lineup lineup) {
        return Math.max(TimeLimits.MIN_ROUND_MILLIS, lineup.count() / 2);
    }

    public Directive with(Own part) {
        return new Directive(
                term,
                sequence,
                wantsReport,
                authority,
                starvation,
                progress,
                latest,
                standings,
                followers,
                batch,
                part);
    }

    /**
     * The part of a directive that differs from node to node.
     *
     * @param plan left out if the node has it already
     * @param duties left out if they are to stay as they are
     * @param allowance left out if it is to stay as it is
     * @param paces for a voter, which may be the next coordinator
     */
    public record Own(
            Report.Receipt receipt,
            @Nullable Plan plan,
            @Nullable Duties duties,
            @Nullable Allowance allowance,
            List<Pace> paces) {
        public static final Own NOTHING = new Own(Report.Receipt.NONE, null, null, null, List.of());
    }

    /**
     * A node that is or has been somewhat slow.
     *
     * @param slownessHalves how many times as long as a typical node it takes, in halves
     * @param slowPeriods for how many periods it has had fewer partitions
     * @param periodsToTrial after how many it gets its full share again
     */
    public record Pace(int node, int slownessHalves, int slowPeriods, int periodsToTrial) {}

    /**
     * The nodes that are not well.
     *
     * @param down those that have stopped answering
     * @param excluded those that answer, but are not members of the plan
     * @param spared those that get no new copies of ledgers, because they are somewhat slow or have yet to show that they are not,
     *     or because their disks are nearly full
     * @param cutOff those that report that they cannot reach the stores
     * @param setAside those that are somewhat slow, and own no partitions while the others have room
     */
    public record Standings(
            int[] down, int[] excluded, List<SlowNode> slow, int[] spared, int[] cutOff, int[] setAside) {}

    /**
     * What lets a node serve clients.
     *
     * @param latestTime later than the cluster's time while its clocks have jumped and may be wrong
     * @param ageMillis how long ago the coordinator last renewed its lease
     */
    public record Authority(long clusterTime, long latestTime, long ageMillis) {}

    /**
     * What a voter, and the next coordinator, must know about a lack of CPU in the cluster.
     *
     * @param patience how many times longer than usual to wait for a node
     * @param signs the recent silences, as long as they are too few to have raised the patience
     * @param prompt whether the coordinator has been so reliably on time that a short silence means that it has
     *     failed
     */
    public record Starvation(int patience, List<Silence> signs, boolean prompt) {
        public static final Starvation NONE = new Starvation(1, List.of(), false);

        public Starvation withPrompt(boolean isPrompt) {
            return new Starvation(patience, signs, isPrompt);
        }
    }

    /** A node was silent for so many rounds, until {@code ageRounds} ago. */
    public record Silence(int node, int rounds, int ageRounds) {}
}
