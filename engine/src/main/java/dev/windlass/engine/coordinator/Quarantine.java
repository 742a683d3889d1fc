package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.health.Bottleneck;
import dev.windlass.engine.health.Lack;
import dev.windlass.engine.health.Outliers;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.health.Timings;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Probe;
import dev.windlass.engine.protocol.SlowNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes lack {@linkplain Lack#SPEED speed}, and keeps them out until they have proved themselves.
 *
 * <p>A node is a <em>suspect</em> while it is one of the {@link Outliers}. Each such round adds to its score and each
 * other round takes from it, so that a node which stalls on and off is found <em>slow</em> too, only later. A slow node
 * has to look well for a time of probation, and then to pass a trial under load. A process that was dropped for any
 * other reason is <em>untested</em> until it has passed the same trial, since a link that is too narrow may first show
 * as silence.
 *
 * <p>The nodes of a machine that is slow as a whole go out together, and come back together. Otherwise each would cost
 * a new plan.
 */
final class Quarantine {
    private static final int FIRST_PROBATION_ROUNDS = 40;
    private static final int MAX_PROBATION_ROUNDS = 1_280;

    private final Roster roster;
    private final int self;
    private final LoadTrials trials;
    private final Outliers outliers = new Outliers();
    private final Map<Integer, Case> cases = new TreeMap<>();
    private final Map<Integer, SlowNode> slowNodes = new TreeMap<>();
    private final Backoff tolerance;
    private final Timeout sinceLastRound;
    private Map<Integer, Bottleneck> suspects = Map.of();
    private boolean someAreLoading;

    /**
     * Begins with the nodes that the previous coordinator had found slow.
     *
     * @param clockInRounds the time, in units of a round's usual length
     */
    Quarantine(Roster roster, int self, LongSupplier clockInRounds, LoadTrials trials, List<SlowNode> inherited) {
        this.roster = roster;
        this.self = self;
        this.trials = trials;
        this.tolerance = Lack.SPEED.newTolerance(roster::round);
        this.sinceLastRound = Timeout.started(clockInRounds);
        inherited.forEach(this::open);
    }

    List<SlowNode> slowNodes() {
        return List.copyOf(slowNodes.values());
    }

    boolean hasSlowNodes() {
        return !slowNodes.isEmpty();
    }

    int[] untestedNodes() {
        return cases.keySet().stream()
                .filter(node -> caseOf(node).isUntested())
                .mapToInt(Integer::intValue)
                .toArray();
    }

    boolean isSlow(int node) {
        return find(node).isPresent();
    }

    Optional<SlowNode> find(int node) {
        return Optional.ofNullable(slowNodes.get(node));
    }

    /**
     * Returns a node's slowness, if it may be named as the reason why windows wait. While any node is loading
     * partitions, a mere suspect is not named, since loading makes nodes look slow.
     */
    Optional<SlowNode> blame(int node) {
        return someAreLoading ? find(node) : suspect(node);
    }

    /** Like {@link #find}, but a node need only look slow just now. */
    private Optional<SlowNode> suspect(int node) {
        return find(node).or(() -> Optional.ofNullable(suspects.get(node)).map(found -> new SlowNode(node, found)));
    }

    /**
     * Returns the nodes that lack speed in this round: those that are slow, suspects or untested.
     *
     * @param excused the nodes that have a reason to look slow
     * @param restoring whether any owner is restoring, even one that has outlasted its excuse
     */
    Set<Integer> startRound(Map<Integer, Timings> live, Set<Integer> excused, boolean restoring) {
        someAreLoading = restoring || !excused.isEmpty();
        cases.keySet().removeIf(node -> !roster.lineup().contains(node));
        slowNodes.keySet().retainAll(cases.keySet());
        slowNodes().forEach(slow -> outliers.forget(slow.node()));
        if (!doOthersStall(live)) {
            outliers.skip(Math.max(0, roundsSinceLast() - 1));
        }
        suspects = outliers.review(live);
        releaseAllIfNeeded();
        Set<Integer> wereSlow = slowNodes().stream().map(SlowNode::node).collect(Collectors.toSet());
        for (int node : roster.nodes().toArray()) {
            Case known = caseOf(node);
            Timings own = live.get(node);
            // Restart a slow node's probation if it is silent or looks slow again, but not during its load trial, which
            // may itself make it look slow.
            if (own == null || (isSlow(node) && suspects.containsKey(node) && known.trial == null)) {
                known.noteDoubt();
            } else if (isSlow(node) ? known.hasServedProbation() : known.isUntested()) {
                holdTrial(node, known, own, live.keySet());
            }
            if (own != null && !isSlow(node)) {
                keepScore(
                        node,
                        known,
                        toleratedRounds(node, own, live),
                        !excused.contains(node) && suspects.containsKey(node) && canSpare(node, live.keySet()));
            }
        }
        slowNodes().stream()
                .filter(slow -> !wereSlow.contains(slow.node()))
                .forEach(slow -> findMachineSlow(slow, live.keySet()));
        sinceLastRound.restart();
        return live.keySet().stream()
                .filter(node -> suspect(node).isPresent() || caseOf(node).isUntested())
                .collect(Collectors.toSet());
    }

    void noteDropped(Plan.Member member) {
        caseOf(member.node()).dropped = member;
    }

    /**
     * Returns how many rounds' time has passed since the last round, up to a limit. A longer gap is one pause or an
     * outage of the metadata store, and no sign of slowness.
     */
    private long roundsSinceLast() {
        return Math.min(
                sinceLastRound.elapsed(), Math.ceilDiv(Probe.LIMIT_MILLIS, Directive.roundMillis(roster.lineup())));
    }

    /**
     * Raises or lowers a node's score, and finds the node slow once that is too high. The coordinator's own score moves
     * by elapsed time and not by rounds, since a slow coordinator makes few rounds.
     */
    private void keepScore(int node, Case known, long toleratedRounds, boolean looksSlow) {
        long rounds = node == self ? roundsSinceLast() : 1;
        known.score = Math.max(0, known.score + (looksSlow ? rounds : -rounds));
        if (looksSlow && known.score > toleratedRounds) {
            findSlow(suspect(node).orElseThrow());
        }
    }

    /** A hung call gets no extra time, since neither a node's work nor a lack of processor time explains one. */
    private long toleratedRounds(int node, Timings own, Map<Integer, Timings> live) {
        if (own.diskHangs()) {
            return Lack.SPEED.firstRounds();
        }
        return tolerance.next()
                * (node != self || doOthersStall(live) ? roster.patience().factor() : 1);
    }

    /**
     * Tells whether other nodes have timed long stalls of their own. That shows that the whole cluster is short of
     * processor time, and not just this node.
     */
    private boolean doOthersStall(Map<Integer, Timings> live) {
        long roundMillis = Directive.roundMillis(roster.lineup());
        return live.entrySet().stream()
                        .filter(other -> other.getKey() != self)
                        .flatMap(other -> Stream.ofNullable(other.getValue().lastStall()))
                        .filter(stall -> SilenceLimit.isSignOfStarvation(
                                stall.millis() / roundMillis, stall.ageMillis() / roundMillis))
                        .count()
                >= SilenceLimit.MIN_WITNESSES - 1;
    }

    private void holdTrial(int node, Case known, Timings own, Set<Integer> live) {
        if (known.trial == null) {
            known.trial = trials.start(node, healthyNodeBeside(node));
        } else if (known.trial.isDone()) {
            OptionalInt failure = known.trial.join();
            if (failure.isEmpty() && awaitsItsMachine(node, known, live)) {
                return;
            }
            known.trial = null;
            if (failure.isPresent() && isSlow(node)) {
                known.noteDoubt();
            } else if (failure.isPresent() && canSpare(node, live)) {
                findSlow(new SlowNode(node, own.explain(failure.getAsInt())));
            } else {
                release(node, known);
            }
        }
    }

    /** Takes the other nodes of a slow one's machine out with it, if most of them have lately looked slow too. */
    private void findMachineSlow(SlowNode first, Set<Integer> live) {
        List<Integer> machine = machineOf(first.node(), live);
        long looking = machine.stream()
                .filter(node -> suspect(node).isPresent() || caseOf(node).score > 0)
                .count();
        long out = live.stream()
                .filter(node -> machine.contains(node) || suspect(node).isPresent())
                .count();
        if (2 * looking > machine.size() && out <= mostOut(live)) {
            machine.stream()
                    .filter(node -> !isSlow(node))
                    .forEach(node -> findSlow(suspect(node).orElse(new SlowNode(node, first.bottleneck()))));
        }
    }

    /**
     * Tells whether a node that has passed its trial must wait for other slow nodes on its machine. The wait is
     * limited, since one of those may have a fault of its own.
     */
    private boolean awaitsItsMachine(int node, Case known, Set<Integer> live) {
        return isSlow(node)
                && !known.hasWaitedForOthers()
                && machineOf(node, live).stream()
                        .anyMatch(other -> isSlow(other) && !caseOf(other).hasPassedTrial());
    }

    private List<Integer> machineOf(int node, Set<Integer> live) {
        return roster.nodes()
                .filter(other ->
                        live.contains(other) && roster.lineup().machines().together(node, other))
                .boxed()
                .toList();
    }

    /**
     * Tells whether another node may be excluded as slow. The others must carry the load, and if many nodes look slow,
     * the load is a likelier cause than the machines.
     */
    private boolean canSpare(int node, Set<Integer> live) {
        long others = live.stream()
                .filter(other -> other != node && suspect(other).isPresent())
                .count();
        return others < mostOut(live);
    }

    private static int mostOut(Set<Integer> live) {
        return Math.min((live.size() - 1) / 2, Math.ceilDiv(live.size(), 4));
    }

    private int healthyNodeBeside(int candidate) {
        return roster.nodes()
                .filter(node -> node != candidate && node != self)
                .filter(node -> roster.health(node).state().getsWork())
                .findFirst()
                .orElse(self);
    }

    private void open(SlowNode slow) {
        slowNodes.put(slow.node(), slow);
        caseOf(slow.node()).open();
    }

    private void findSlow(SlowNode slow) {
        open(slow);
        caseOf(slow.node()).sinceFound.restart();
    }

    private void release(int node, Case known) {
        // If the node was fast as soon as it was idle, its work may have been the cause. So tolerate slowness for
        // longer, or the nodes that take that work over would be dropped one by one.
        if (slowNodes.remove(node) != null && known.wasFastOnceIdle()) {
            tolerance.fail();
        }

        known.dropped = null;
        known.trial = null;
        known.score = 0;
    }

    /**
     * Lets all slow nodes back in if they are at least half of those that are up. A slow node is then better than none.
     */
    private void releaseAllIfNeeded() {
        int[] up = roster.nodes().filter(node -> !roster.isDown(node)).toArray();
        if (roster.hearsMajorityOfVoters()
                && 2 * Arrays.stream(up).filter(this::isSlow).count() >= up.length) {
            cases.forEach(this::release);
        }
    }

    private Case caseOf(int node) {
        return cases.computeIfAbsent(node, _ -> new Case());
    }

    /** The evidence that one node is slow, and the state of its probation. */
    private final class Case {
        private final Backoff probations =
                new Backoff(roster::round, FIRST_PROBATION_ROUNDS, MAX_PROBATION_ROUNDS, 2 * MAX_PROBATION_ROUNDS);
        private final Timeout sinceDoubt = new Timeout(roster::round);
        private long probationRounds;

        /** The time since this coordinator found the node slow. It does not run if an earlier one did. */
        final Timeout sinceFound = new Timeout(roster::round);

        long score;

        /** The node's process that was dropped from the plan, until it has passed a load trial. */
        Plan.@Nullable Member dropped;

        @Nullable
        CompletableFuture<OptionalInt> trial;

        void open() {
            probationRounds = probations.fail();
            noteDoubt();
        }

        /**
         * Starts the probation again, and cancels any trial, whose outcome would say nothing after such an
         * interruption.
         */
        void noteDoubt() {
            sinceDoubt.restart();
            if (trial != null) {
                trial.cancel(false);
                trial = null;
            }
        }

        boolean isUntested() {
            return dropped != null && roster.isLive(dropped);
        }

        boolean hasServedProbation() {
            return sinceDoubt.hasReached(probationRounds);
        }

        boolean hasPassedTrial() {
            return trial != null && trial.isDone() && trial.join().isEmpty();
        }

        boolean hasWaitedForOthers() {
            return sinceDoubt.hasReached(probationRounds + FIRST_PROBATION_ROUNDS);
        }

        /**
         * Tells whether the node stopped looking slow as soon as it lost its work. That counts only the first time: a
         * node that is found slow again is itself to blame.
         */
        boolean wasFastOnceIdle() {
            return probationRounds == FIRST_PROBATION_ROUNDS
                    && sinceFound.isWithin(sinceDoubt.elapsed() + Lack.SPEED.firstRounds());
        }
    }
}
