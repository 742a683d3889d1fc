package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Lack;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells every node what has been decided: at once when something changes, and again in every round.
 *
 * <p>Messages are most of a coordinator's work, and every commit queues behind them. So a round is spread over
 * its length, and only rounds and probes ask for an answer.
 */
final class DirectiveSender {
    private static final int NODES_AT_ONCE = 16;

    private final NodeContext node;
    private final Roster roster;
    private final Quarantine quarantine;
    private final PlanPreparation placement;
    private final Budget budget;
    private final FollowerTable followers;
    private final Supplier<Control> control;
    private final Supplier<Optional<Batch>> batch;
    private final LongSupplier wroteAt;
    private long sequence;
    private long lastProbe;
    private Directive.@Nullable Standings lastStandings;
    private long standingsAsOf;
    private long clusterTimeOffset;

    /** {@code wroteAt} tells when the last write of the control record began. */
    DirectiveSender(
            NodeContext node,
            Roster roster,
            Quarantine quarantine,
            PlanPreparation placement,
            Budget budget,
            FollowerTable followers,
            Supplier<Control> control,
            Supplier<Optional<Batch>> batch,
            LongSupplier wroteAt) {
        this.node = node;
        this.roster = roster;
        this.quarantine = quarantine;
        this.placement = placement;
        this.budget = budget;
        this.followers = followers;
        this.control = control;
        this.batch = batch;
        this.wroteAt = wroteAt;
        this.clusterTimeOffset =
                node.platform().scheduler().wallMillis() - node.fibers().now();
    }

    long roundMillis() {
        return Directive.roundMillis(node.lineup());
    }

    /** Returns the cluster's time, carried forward from when a majority of the voters was last heard. */
    long clusterTime() {
        roster.clusterTime()
                .ifPresent(time -> clusterTimeOffset = time - node.fibers().now());
        return node.fibers().now() + clusterTimeOffset;
    }

    /** Sends every node a directive. Each reports back once it has news. */
    void announce() {
        send(roster.nodes(), false, standings());
    }

    /** Sends a directive to one node. */
    void inform(int target) {
        send(IntStream.of(target), false, standings());
    }

    /** Asks every node to report at once, and returns the sequence number that their reports will echo. */
    long probe() {
        return probe(roster.nodes());
    }

    long probe(IntStream nodes) {
        lastProbe = send(nodes, true, standings());
        return lastProbe;
    }

    long lastProbe() {
        return lastProbe;
    }

    /** Returns the next directive's sequence number. A report that echoes it was made after this call. */
    long nextSequence() {
        return sequence + 1;
    }

    /** Asks every node to report, a few at a time, and returns after the length of a round. */
    void makeRound() {
        int[] nodes = roster.nodes().toArray();
        int turns = Math.ceilDiv(nodes.length, NODES_AT_ONCE);
        long start = node.fibers().now();
        for (int turn = 0; turn < turns; turn++) {
            // Reuse the list of the nodes' standings if nothing has changed, since making it takes a look at every
            // node.
            Directive.Standings standings =
                    turn > 0 && standingsAsOf == roster.changes() ? Objects.requireNonNull(lastStandings) : standings();
            int first = turn * NODES_AT_ONCE;
            send(Arrays.stream(nodes, first, Math.min(first + NODES_AT_ONCE, nodes.length)), true, standings);
            long nextTurnAt = start + roundMillis() * (turn + 1) / turns;
            // Sleep a little even if this node was paused and is behind, so that the answers get some time.
            node.fibers().sleep(Math.max(nextTurnAt - node.fibers().now(), roundMillis() / turns / 2));
        }
    }

    private long send(IntStream targets, boolean wantsReport, Directive.Standings standings) {
        sequence++;
        Directive common = directive(wantsReport, standings);
        Plan plan = control.get().plan();
        targets.forEach(target -> node.rpc().tell(target, common.with(partFor(target, plan))));
        return sequence;
    }

    private Directive.Own partFor(int target, Plan plan) {
        return new Directive.Own(
                roster.receiptFor(target),
                lacksPlan(target) ? plan : null,
                placement.dutiesOf(target, plan).orElse(null),
                budget.allowanceOf(target).orElse(null),
                target < roster.lineup().voters() ? placement.paces() : List.of());
    }

    private Directive.Standings standings() {
        standingsAsOf = roster.changes();
        lastStandings = new Directive.Standings(
                roster.nodes().filter(roster::isDown).toArray(),
                excludedNodes(control.get().plan()),
                quarantine.slowNodes(),
                IntStream.concat(
                                IntStream.concat(IntStream.of(quarantine.untestedNodes()), cutOffNodes()),
                                IntStream.concat(budget.nodesToSpare(), placement.sparedNodes()))
                        .toArray(),
                roster.nodes().filter(this::saysItIsCutOff).toArray(),
                placement.nodesSetAside());
        return lastStandings;
    }

    /**
     * Returns the nodes that say that they cannot reach the stores. Most network cuts go both ways, so a new ledger with a copy
     * there would only wait.
     */
    private IntStream cutOffNodes() {
        return roster.nodes()
                .filter(other -> roster.health(other).overdue().contains(Lack.STORAGE) && saysItIsCutOff(other));
    }

    private boolean saysItIsCutOff(int other) {
        return roster.live(other).filter(Report::isCutOff).isPresent();
    }

    private int[] excludedNodes(Plan plan) {
        BitSet members = new BitSet();
        plan.members().stream().filter(roster::isLive).forEach(member -> members.set(member.node()));
        return roster.nodes()
                .filter(other -> !members.get(other)
                        && roster.live(other).isPresent()
                        && !roster.lineup().retiring().contains(other))
                .toArray();
    }

    private boolean lacksPlan(int target) {
        return roster.live(target)
                .filter(report -> report.epoch() < control.get().plan().epoch())
                .isPresent();
    }

    private Directive directive(boolean wantsReport, Directive.Standings standings) {
        Control decided = control.get();
        return new Directive(
                decided.term(),
                sequence,
                wantsReport,
                roster.hearsMajorityOfVoters()
                        ? new Directive.Authority(
                                clusterTime(),
                                roster.latestTime().orElseThrow(),
                                node.fibers().now() - wroteAt.getAsLong())
                        : null,
                roster.patience().describe().withPrompt(roster.isPrompt(node.id())),
                decided.progress(),
                decided.history().latest().orElse(null),
                standings,
                followers.fingerprint(),
                batch.get().orElse(null),
                Directive.Own.NOTHING);
    }
}
