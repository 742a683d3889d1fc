package dev.windlass.components.contraction.heights;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.Variables;
import java.util.stream.IntStream;

/**
 * Settles {@link Ends} that have no height, in a ring that is too <em>deep</em> to wait for its {@link Flood} of heights. In a grid
 * a flood takes thousands of supersteps, but there is nearly always a short way round a removed link. So such an end searches only
 * its surroundings, and notes a <em>detour</em> to each other end that it meets.
 *
 * <p>Whenever no search runs, all partitions send their ends and detours to one partition, whose {@link DetourJudge} names the ends
 * that have to search further. That <em>hearing</em> takes three supersteps. If it names none, the waiting ends count as proven to
 * be connected, until anything changes. See journal/decisions/state/detours-in-deep-rings.md.
 */
final class Detours {
    /** Sends a fact to the judge. A row has an address in the judge's partition, a {@link DetourJudge.Fact}, and the fact's fields. */
    static final Channel FACTS = Channel.byAddress("detour-facts", DetourJudge.WIDTH);

    /** Tells an end that the {@link DetourJudge} found its detours insufficient, so that it must search further. */
    static final Channel REFUSALS = Channel.byAddress("refused-detours", 1);

    /** How many ends, lost links and detours all partitions together would send to the {@link DetourJudge}. */
    static final Aggregate FACT_COUNT = Aggregate.sum("detour-fact-count");

    static final Aggregate LEAVERS = Aggregate.sum("leavers-beside-detours");

    private static final long JUDGE = Keys.address(0, 0);

    // The fields of a row of "detours", after its key: the end that searched, the end that it reached, and how many
    // accounts were leaving when it began.
    private static final int START = 1;
    private static final int REACHED = 2;
    private static final int KNOWN_LEAVERS = 3;

    // The states of a hearing, the check of all detours by one DetourJudge: none is under way, the facts have been
    // sent, the judge has decided, and its refusals have arrived.
    private static final long NONE = 0;
    private static final long SENT = 1;
    private static final long JUDGED = 2;
    private static final long OVER = 3;

    private enum Term {
        /**
         * How far the joint check of all detours has got, from {@link Detours#NONE} to {@link Detours#OVER}. It is the
         * same in all partitions.
         */
        HEARING,
        /**
         * The value of {@link Detours#changes} when this partition sent its facts to the judge. Any other value means
         * that there are new facts.
         */
        CHANGES
    }

    private final int partition;
    private final Ends ends;
    private final Leavers leavers;
    private final Rows links;
    private final int mostFacts;
    private final KeyedRows detours;
    private final Variables<Term> terms;

    /**
     * {@code links} are the remaining links of the accounts that leave. If all partitions together have more than {@code mostFacts}
     * facts, no end may rely on detours.
     */
    Detours(LoopContext context, Ends ends, Leavers leavers, Rows links, int mostFacts) {
        partition = context.partition();
        this.ends = ends;
        this.leavers = leavers;
        this.links = links;
        this.mostFacts = mostFacts;
        detours = context.keyedRows("detours", KNOWN_LEAVERS + 1);
        terms = new Variables<>(context, "detour-terms");
    }

    /** Tells whether an end should look for detours instead of a path to its ring's tree: it has no height, and its ring is deep. */
    boolean serve(Superstep step, Heights heights, int end) {
        Trees trees = ends.treesOf(heights, end);
        return fit(step)
                && heights.heightIn(trees, ends.slotOf(end)) == Trees.UNRANKED
                && Flood.isDeep(
                        step, trees.current(), ends.coverageOf(heights, end).flooded());
    }

    /**
     * Records a detour from one of this partition's ends to the end at {@code reached}. Its search avoided the {@code knownLeavers}
     * accounts that were leaving when it began. Returns whether the detour is new, or avoided more leavers than before.
     */
    boolean add(int end, long reached, long knownLeavers) {
        int next = detours.size();
        // The key is a hash of both ends. A collision is harmless, since it only replaces one detour by another.
        int row = detours.insert(Keys.mix(reached) + end);
        boolean isNews = row == next || detours.get(row, KNOWN_LEAVERS) < knownLeavers;
        detours.set(row, START, Keys.address(partition, ends.slotOf(end)));
        detours.set(row, REACHED, reached);
        detours.set(row, KNOWN_LEAVERS, knownLeavers);
        return isNews;
    }

    /**
     * Cancels the hearing, so that the detours have to be checked again. All partitions must call this in the same
     * superstep.
     */
    void reopen() {
        terms.set(Term.HEARING, NONE);
    }

    /**
     * Takes a hearing one step further: sends the facts, judges them, or takes in the refusals. Call it after a
     * superstep's other messages have been handled, and before the ends are judged.
     *
     * @param isQuiet whether no partition searched in the last superstep, or was {@linkplain #isOutdated outdated}
     * @param isWanted whether any partition had an end that waits for a hearing
     */
    void advance(Superstep step, Heights heights, boolean isQuiet, boolean isWanted) {
        long hearing = isQuiet ? terms.get(Term.HEARING) : NONE;
        if (hearing == NONE && isQuiet && isWanted && fit(step)) {
            sendFacts(step, heights);
            terms.set(Term.CHANGES, changes());
            hearing = SENT;
        } else if (hearing == SENT) {
            new DetourJudge(step.inbox(FACTS)).forEachRefused(step.outbox(REFUSALS)::send);
            hearing = JUDGED;
        } else if (hearing == JUDGED) {
            step.inbox(REFUSALS).forEach(this::takeRefusals);
            hearing = OVER;
        }
        terms.set(Term.HEARING, hearing);
        step.contribute(FACT_COUNT, (long) ends.size() + ends.losses() + links.size() + detours.size());
        step.contribute(LEAVERS, leavers.size());
    }

    /**
     * Tells whether the hearing is over, so that the ends that still wait have been accepted. A refused end searches again, which
     * cancels the hearing.
     */
    boolean areAccepted() {
        return terms.get(Term.HEARING) == OVER;
    }

    /**
     * Tells whether this partition has found new ends, lost links or leaving accounts since it sent its facts to the
     * judge.
     */
    boolean isOutdated() {
        return terms.get(Term.HEARING) != NONE && terms.get(Term.CHANGES) != changes();
    }

    int size() {
        return detours.size();
    }

    private boolean fit(Superstep step) {
        return mostFacts > 0 && step.aggregated(FACT_COUNT) <= mostFacts;
    }

    /**
     * Returns a number that grows with every new fact for the judge, since none of these counts ever falls within a
     * stage. The links are counted because a link to a leaving account is news even if it was already listed as
     * possibly lost.
     */
    private long changes() {
        return (long) ends.size() + ends.losses() + links.size() + leavers.size();
    }

    private void sendFacts(Superstep step, Heights heights) {
        Outbox facts = step.outbox(FACTS);
        for (int end = 0; end < ends.size(); end++) {
            facts.send(JUDGE, standingOf(heights, end).code(), Keys.address(partition, ends.slotOf(end)));
        }
        ends.forEachLoss((account, other, isToLeaver) -> facts.send(
                JUDGE,
                (isToLeaver ? DetourJudge.Fact.LINK_TO_LEAVER : DetourJudge.Fact.LOST_LINK).code(),
                account,
                other));
        IntStream.range(0, links.size())
                .forEach(row ->
                        facts.send(JUDGE, DetourJudge.Fact.LOST_LINK.code(), links.get(row, 0), links.get(row, 1)));
        IntStream.range(0, detours.size())
                .forEach(row -> facts.send(
                        JUDGE,
                        DetourJudge.Fact.DETOUR.code(),
                        detours.get(row, START),
                        detours.get(row, REACHED),
                        detours.get(row, KNOWN_LEAVERS)));
    }

    private DetourJudge.Fact standingOf(Heights heights, int end) {
        if (ends.stateOf(end) == Ends.State.LEAVING) {
            return DetourJudge.Fact.LEAVER;
        }
        return ends.isFirm(heights, ends.treesOf(heights, end), ends.slotOf(end))
                ? DetourJudge.Fact.FIRM_END
                : DetourJudge.Fact.OPEN_END;
    }

    private void takeRefusals(Rows refusals) {
        for (int row = 0; row < refusals.size(); row++) {
            int end = ends.find(Keys.addressIndex(refusals.get(row, 0)));
            if (ends.stateOf(end) == Ends.State.AWAITING_HEARING) {
                ends.setState(end, Ends.State.IDLE);
            }
        }
    }
}
