package dev.windlass.engine.coordinator;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each node last reported, and whether it still answers.
 *
 * <p>Silence is counted in rounds of directives and not in time, so a pause of the coordinator condemns nobody.
 */
final class Roster {
    /** With rounds of 250 ms, a node is given up after 2 s, times the {@link Patience}. */
    static final int DOWN_AFTER_ROUNDS = 8;

    /** The previous coordinator has been silent for a whole lease already. */
    private static final int ROUNDS_LEFT_TO_PREDECESSOR = 2;

    private final Fibers fibers;
    private final List<Entry> entries = new ArrayList<>();
    private final int predecessor;
    private final Patience patience;
    private Lineup lineup;
    private long round;
    private long lastFirstReportRound;

    Roster(Fibers fibers, Lineup lineup, int predecessor, Patience patience) {
        this.predecessor = predecessor;
        this.patience = patience;
        this.fibers = fibers;
        follow(lineup);
        if (predecessor >= 0) {
            entry(predecessor).silentRounds = DOWN_AFTER_ROUNDS - ROUNDS_LEFT_TO_PREDECESSOR;
        }
    }

    /** Goes on with other nodes. A new one has as long to answer as any, and one that is not among them is down. */
    void follow(Lineup latest) {
        lineup = latest;
        entry(latest.size() - 1);
    }

    Lineup lineup() {
        return lineup;
    }

    /** Takes in a report of the current term, unless a later one has overtaken it. */
    void hear(int node, Report report) {
        Entry entry = entry(node);
        Report last = entry.report;
        // Only a newer echo shows that directives get through, and not just reports.
        if (last == null || report.echo() > last.echo()) {
            if (last == null ? node == predecessor : last.incarnation() == report.incarnation()) {
                patience.noteAnswer(node, entry.silentRounds);
            }
            entry.silentRounds = 0;
            entry.down = false;
            entry.heardAt = fibers.now();
        } else if (report.incarnation() != last.incarnation() || report.sequence() <= last.sequence()) {
            return;
        }
        if (last == null) {
            lastFirstReportRound = round;
        }
        entry.report = report;
        entry.clockOffset = report.wallMillis() - fibers.now();
    }

    void startRound() {
        round++;
        List<Entry> listed = nodes().mapToObj(this::entry).toList();
        patience.startRound(listed.stream().filter(entry -> !entry.down).mapToInt(entry -> entry.silentRounds + 1));
        long troubled = listed.stream()
                .filter(entry -> !entry.down && entry.isTroubled())
                .count();
        for (Entry entry : listed) {
            entry.silentRounds++;
            // A new coordinator may need seconds to connect to hundreds of nodes, and that is no fault of theirs.
            boolean unmet = entry.report == null && (predecessor < 0 || !entry.equals(entry(predecessor)));
            long silentRounds = unmet ? Math.min(entry.silentRounds, roundsWithoutNewcomer() + 1) : entry.silentRounds;
            entry.down |= silentRounds > (long) DOWN_AFTER_ROUNDS * patience.factor();
            entry.complainingRounds =
                    entry.report == null || entry.report.unreachable().length == 0 ? 0 : entry.complainingRounds + 1;
            if (!entry.isTroubled()) {
                entry.roundsAloneInTrouble = 0;
            } else if (troubled == 1) {
                entry.roundsAloneInTrouble++;
            }
        }
    }

    long round() {
        return round;
    }

    /** Returns for how many rounds no node has shown up that this coordinator had not heard before. */
    long roundsWithoutNewcomer() {
        return round - lastFirstReportRound;
    }

    IntStream nodes() {
        return lineup.nodes();
    }

    boolean isDown(int node) {
        return !lineup.contains(node) || entry(node).down;
    }

    /** Returns the last report of a node that is not down. */
    Optional<Report> live(int node) {
        return isDown(node) ? Optional.empty() : Optional.ofNullable(entry(node).report);
    }

    /** Tells whether a member's own process still answers, and not a later one on its node. */
    boolean isLive(Plan.Member member) {
        return live(member.node())
                .filter(report -> report.incarnation() == member.incarnation())
                .isPresent();
    }

    /** Returns a member's last report, if it is about the given plan. */
    Optional<Report> current(Plan.Member member, Plan plan) {
        return live(member.node())
                .filter(report -> report.incarnation() == member.incarnation() && report.epoch() == plan.epoch());
    }

    /** Returns all members' reports about a plan, if all have sent one. */
    Optional<List<Report>> allCurrent(Plan plan) {
        List<Report> reports = plan.members().stream()
                .flatMap(member -> current(member, plan).stream())
                .toList();
        return reports.isEmpty() || reports.size() < plan.members().size() ? Optional.empty() : Optional.of(reports);
    }

    /** Tells whether all members have reported on a plan, and passed a test. */
    boolean all(Plan plan, Predicate<Report> test) {
        return !plan.members().isEmpty()
                && plan.members().stream()
                        .allMatch(member -> current(member, plan).filter(test).isPresent());
    }

    int silentRounds(int node) {
        return entry(node).silentRounds;
    }

    long heardAt(int node) {
        return entry(node).heardAt;
    }

    Patience patience() {
        return patience;
    }

    /** Returns the nodes that a live node cannot reach, once it has tried for as long as patience asks. */
    int[] unreachableFrom(int node) {
        return entry(node).complainingRounds >= DOWN_AFTER_ROUNDS * (patience.factor() - 1)
                ? live(node).orElseThrow().unreachable()
                : new int[0];
    }

    /** Leaves out the rounds in which others could not use storage either, since one of them must recover last. */
    int roundsAloneInTrouble(int node) {
        return entry(node).roundsAloneInTrouble;
    }

    boolean hearsMajorityOfVoters() {
        int voters = lineup.voters();
        return 2
                        * IntStream.range(0, voters)
                                .filter(node -> live(node).isPresent())
                                .count()
                > voters;
    }

    /** Returns the median of the live voters' clocks, once a majority of them is heard. */
    OptionalLong clusterTime() {
        long[] offsets = IntStream.range(0, lineup.voters())
                .filter(node -> live(node).isPresent())
                .mapToLong(node -> entry(node).clockOffset)
                .sorted()
                .toArray();
        return hearsMajorityOfVoters()
                ? OptionalLong.of(fibers.now() + offsets[(offsets.length - 1) / 2])
                : OptionalLong.empty();
    }

    private Entry entry(int node) {
        while (entries.size() <= node) {
            entries.add(new Entry(fibers.now()));
        }
        return entries.get(node);
    }

    private static final class Entry {
        @Nullable
        Report report;

        long heardAt;
        long clockOffset;
        int silentRounds;
        int roundsAloneInTrouble;
        int complainingRounds;
        boolean down;

        Entry(long heardAt) {
            this.heardAt = heardAt;
        }

        boolean isTroubled() {
            return report != null && !report.trouble().isEmpty();
        }
    }
}
