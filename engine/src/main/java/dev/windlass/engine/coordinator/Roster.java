package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Health;
import dev.windlass.engine.health.NodeHealth;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.health.Timings;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each node last reported, and its {@link Health}.
 *
 * <p>Silence is counted in rounds of directives and not in time, so a pause of the coordinator makes no node look down.
 */
final class Roster {
    /**
     * How many rounds the previous coordinator gets to answer. It is few, since it has been silent for long already.
     */
    private static final int ROUNDS_LEFT_TO_PREDECESSOR = 1;

    private final LongSupplier millis;
    private final List<Entry> entries = new ArrayList<>();
    private final int predecessor;
    private final SilenceLimit patience;
    private final Promptness promptness;
    private final int roundsLeftToPredecessor;
    private final Timeout sinceNewcomer = Timeout.started(this::round);
    private Lineup lineup;
    private long round;
    private long changes;
    private long usageChanges;
    private Copies copies = Copies.NONE;
    private long copiesAsOf = -1;

    Roster(LongSupplier millis, Lineup lineup, int predecessor, Directive.Starvation inherited) {
        this.millis = millis;
        this.predecessor = predecessor;
        this.lineup = lineup;
        this.patience = new SilenceLimit(this::round, lineup.count(), inherited);
        this.promptness = new Promptness(this::round, inherited.prompt());
        this.roundsLeftToPredecessor = inherited.prompt() ? 0 : ROUNDS_LEFT_TO_PREDECESSOR;
        follow(lineup);
    }

    /**
     * Switches to a new list of the cluster's nodes. A new node has as long to answer as any, and one that is not
     * listed counts as down.
     */
    void follow(Lineup latest) {
        changes += latest.equals(lineup) ? 0 : 1;
        lineup = latest;
        entry(latest.size() - 1);
    }

    Lineup lineup() {
        return lineup;
    }

    /** Takes in an update of the current term, unless a later one has overtaken it. */
    void hear(int node, Report.Update update) {
        Report before = liveOrNull(node);
        update.after(entry(node).report).ifPresent(report -> hear(node, report));
        Report after = liveOrNull(node);
        if (after != null) {
            changes += before == null || !after.holdsAndRunsTheSameAs(before) ? 1 : 0;
            usageChanges += before == null || !after.usage().equals(before.usage()) ? 1 : 0;
        }
    }

    private void hear(int node, Report report) {
        Entry entry = entry(node);
        Report last = entry.report;
        // A report counts as an answer only if it names a newer directive, which shows that directives get through, and
        // not just reports.
        if (report.echo() >= entry.nextEcho) {
            if (last != null && last.incarnation() == report.incarnation()) {
                noteAnswer(node, entry.health.silentRounds());
            } else {
                promptness.noteStart(node, report.input().delayed().watchedMillis() / Directive.roundMillis(lineup));
            }
            entry.health.noteAnswer();
            entry.nextEcho = report.echo() + 1;
            entry.heardAt = millis.getAsLong();
        } else if (last == null
                || report.incarnation() != last.incarnation()
                || report.answer().sequence() <= last.answer().sequence()) {
            return;
        }
        if (last == null) {
            sinceNewcomer.restart();
        }
        noteStall(node, last, report);
        entry.report = report;
        entry.clockOffset = report.answer().wallMillis() - millis.getAsLong();
    }

    /** Notes that a process, which may be the coordinator's own, has answered after so many silent rounds. */
    void noteAnswer(int node, int silentRounds) {
        patience.noteAnswer(node, silentRounds);
        promptness.noteAnswer(node, silentRounds);
    }

    /**
     * Counts a node as down until it answers the directive with the given sequence number, or a later one. Reports from
     * before its crash may still be on their way.
     */
    void noteCrash(int node, long nextSequence) {
        changes++;
        entry(node).health.noteCrash();
        entry(node).nextEcho = nextSequence;
    }

    /** Begins a round of reports, and counts as down the nodes that have been silent for too long. */
    void startRound() {
        round++;
        patience.startRound(IntStream.range(0, lineup.size()).map(node -> isDown(node) ? 0 : silentRounds(node)));
        int limit = patience.rounds();
        Set<Integer> withPredecessor = lostWithPredecessor();
        // Use the short limit on silence only if few nodes are late. If half are late at once, the cause is more likely
        // this node.
        boolean areFewLate = 2
                        * nodes().filter(node -> isDown(node) || silentRounds(node) >= Promptness.HICCUP_ROUNDS)
                                .count()
                < lineup.count();
        nodes().forEach(node -> {
            NodeHealth health = health(node);
            Health before = health.state();
            if (health.state() != Health.UNKNOWN) {
                health.judgeSilence(areFewLate && isPrompt(node) ? Promptness.PROMPT_ROUNDS : limit, limit);
            } else if (node == predecessor) {
                health.judgeSilence(limit - SilenceLimit.ORDINARY_ROUNDS + roundsLeftToPredecessor);
            } else if (withPredecessor.contains(node)) {
                health.judgeSilence(limit - SilenceLimit.ORDINARY_ROUNDS + ROUNDS_LEFT_TO_PREDECESSOR);
            } else if (sinceNewcomer.hasReached(limit)) {
                // A new coordinator may need seconds to connect to hundreds of nodes, and that is no fault of theirs.
                health.judgeSilence(limit);
            }
            changes += health.state() == before ? 0 : 1;
        });
    }

    /** Returns the previous coordinator's zone, if none of it has answered this one and all other nodes have. */
    private Set<Integer> lostWithPredecessor() {
        Set<Integer> zone = nodes().filter(node -> lineup.zones().together(node, predecessor))
                .boxed()
                .collect(Collectors.toSet());
        boolean isAloneSilent = !zone.isEmpty()
                && nodes().allMatch(node -> zone.contains(node)
                        ? entry(node).report == null
                        : health(node).state() != Health.UNKNOWN);
        return isAloneSilent ? zone : Set.of();
    }

    /**
     * Counts the changes of which processes answer, and of their holdings and programs. A result that depends only on
     * those can be cached until the count grows.
     */
    long changes() {
        return changes;
    }

    long usageChanges() {
        return usageChanges;
    }

    Copies copies() {
        if (copiesAsOf != changes) {
            copies = Copies.reportedTo(this);
            copiesAsOf = changes;
        }
        return copies;
    }

    Report.Receipt receiptFor(int node) {
        Report last = entry(node).report;
        return last == null
                ? Report.Receipt.NONE
                : new Report.Receipt(last.incarnation(), last.answer().sequence());
    }

    long round() {
        return round;
    }

    /** Returns for how many rounds no node has shown up that this coordinator had not heard before. */
    long roundsWithoutNewcomer() {
        return sinceNewcomer.elapsed();
    }

    IntStream nodes() {
        return lineup.nodes();
    }

    NodeHealth health(int node) {
        return entry(node).health;
    }

    boolean isDown(int node) {
        return !lineup.contains(node) || health(node).state() == Health.DOWN;
    }

    /** Returns the last report of a node that is not down. */
    Optional<Report> live(int node) {
        return Optional.ofNullable(liveOrNull(node));
    }

    private @Nullable Report liveOrNull(int node) {
        return isDown(node) ? null : entry(node).report;
    }

    /** Tells whether a member's own process still answers, and not a later one on its node. */
    boolean isLive(Plan.Member member) {
        Report report = liveOrNull(member.node());
        return report != null && report.incarnation() == member.incarnation();
    }

    /** Returns a member's last report, if it is about the given plan. */
    Optional<Report> current(Plan.Member member, Plan plan) {
        Report report = liveOrNull(member.node());
        return report != null && report.incarnation() == member.incarnation() && report.epoch() == plan.epoch()
                ? Optional.of(report)
                : Optional.empty();
    }

    /** Returns all members' reports about a plan, if all have sent one. */
    Optional<List<Report>> allCurrent(Plan plan) {
        List<Report> reports = new ArrayList<>(plan.members().size());
        return all(plan, reports::add) ? Optional.of(reports) : Optional.empty();
    }

    /** Tells whether all members have reported on a plan, and passed a test. */
    boolean all(Plan plan, Predicate<Report> test) {
        return !plan.members().isEmpty()
                && plan.members().stream()
                        .allMatch(member -> current(member, plan).filter(test).isPresent());
    }

    /**
     * Returns a test of whether all members have answered a directive. The test runs after every report, so it skips
     * the members that it has already seen answer.
     */
    BooleanSupplier allHaveEchoed(Supplier<Plan> plans, long sequence) {
        int[] place = {0};
        return () -> {
            Plan plan = plans.get();
            while (place[0] < plan.members().size()) {
                if (current(plan.members().get(place[0]), plan)
                        .filter(report -> report.echo() >= sequence)
                        .isEmpty()) {
                    return false;
                }
                place[0]++;
            }
            return all(plan, report -> report.echo() >= sequence);
        };
    }

    int silentRounds(int node) {
        return health(node).silentRounds();
    }

    long heardAt(int node) {
        return entry(node).heardAt;
    }

    Promptness promptness() {
        return promptness;
    }

    boolean isPrompt(int node) {
        return patience.factor() == 1 && promptness.isPrompt(node, lineup.count());
    }

    SilenceLimit patience() {
        return patience;
    }

    boolean hearsMajorityOfVoters() {
        int voters = lineup.voters();
        return 2
                        * IntStream.range(0, voters)
                                .filter(node -> live(node).isPresent())
                                .count()
                > voters;
    }

    /**
     * Returns the time that most voters' clocks have reached, once a majority is heard. That is their median if all are
     * heard, and otherwise no later. A clock that has just jumped counts with the earlier of its two times.
     */
    OptionalLong clusterTime() {
        return timeAt(reachedOffset(Math::min));
    }

    /**
     * Returns the median of the live voters' clocks, once a majority is heard. A clock that has just jumped counts with
     * the later of its two times.
     */
    OptionalLong medianTime() {
        return timeAt(medianOffset(Math::max));
    }

    /** Like {@link #medianTime}, but no earlier than the median of all voters, whatever the silent ones' clocks say. */
    OptionalLong latestTime() {
        return timeAt(rankedOffset(Math::max, _ -> (lineup.voters() - 1) / 2));
    }

    boolean isTimeInDoubt() {
        return !medianOffset(Math::min).equals(medianOffset(Math::max))
                || !reachedOffset(Math::min).equals(reachedOffset(Math::max));
    }

    private OptionalLong timeAt(OptionalLong offset) {
        return offset.isPresent() ? OptionalLong.of(millis.getAsLong() + offset.getAsLong()) : offset;
    }

    private OptionalLong reachedOffset(LongBinaryOperator choice) {
        return rankedOffset(choice, heard -> heard - (lineup.voters() / 2 + 1));
    }

    private OptionalLong medianOffset(LongBinaryOperator choice) {
        return rankedOffset(choice, heard -> (heard - 1) / 2);
    }

    private OptionalLong rankedOffset(LongBinaryOperator choice, IntUnaryOperator rank) {
        long[] offsets = IntStream.range(0, lineup.voters())
                .filter(node -> live(node).isPresent())
                .mapToLong(node -> entry(node).clockOffset
                        + choice.applyAsLong(
                                0, live(node).orElseThrow().answer().clockJumpMillis()))
                .sorted()
                .toArray();
        return hearsMajorityOfVoters()
                ? OptionalLong.of(offsets[rank.applyAsInt(offsets.length)])
                : OptionalLong.empty();
    }

    private void noteStall(int node, @Nullable Report earlier, Report report) {
        Timings.Stall stall = report.timings().lastStall();
        Timings.Stall known = earlier == null ? null : earlier.timings().lastStall();
        if (stall != null && (known == null || known.number() != stall.number())) {
            long roundMillis = Directive.roundMillis(lineup);
            patience.noteSilence(node, stall.millis() / roundMillis, stall.ageMillis() / roundMillis);
        }
    }

    private Entry entry(int node) {
        while (entries.size() <= node) {
            entries.add(new Entry(new NodeHealth(this::round), millis.getAsLong()));
        }
        return entries.get(node);
    }

    private static final class Entry {
        final NodeHealth health;

        @Nullable
        Report report;

        long nextEcho;
        long heardAt;
        long clockOffset;

        Entry(NodeHealth health, long heardAt) {
            this.health = health;
            this.heardAt = heardAt;
        }
    }
}
