package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.platform.Zones;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Plan;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Has the nodes of one machine leave in one plan when they fail, and get their partitions back in one. Each plan undoes the running pass. */
final class Machines {
    /**
     * How many rounds the other nodes on a failed node's machine get to answer. Processes that end together close their
     * ports some tenths of a second apart, and silent ones are declared down a round apart.
     */
    private static final int ROUNDS_TO_ANSWER = 2;

    /** Processes that start together on one machine are up within this long of each other. */
    private static final long RETURNS_APART_MILLIS = 5_000;

    private final Roster roster;
    private final ToLongFunction<IntStream> ask;
    private final Timeout sinceQuestion;
    private final Timeout sinceReturn;
    private List<Plan.Member> asked = List.of();
    private long question;

    /** {@code ask} has some nodes report at once, and returns the sequence that they will echo. */
    Machines(LongSupplier millis, Roster roster, ToLongFunction<IntStream> ask) {
        this.roster = roster;
        this.ask = ask;
        this.sinceQuestion = new Timeout(millis);
        this.sinceReturn = new Timeout(millis);
    }

    /** Tells whether a member has failed, and others on its machine have yet to show that they have not. If they are well, that takes a round trip. */
    boolean mayBeFailing(Plan plan) {
        List<Integer> failed = plan.members().stream()
                .map(Plan.Member::node)
                .filter(roster::isDown)
                .toList();
        if (failed.isEmpty()) {
            sinceQuestion.stop();
            return false;
        }
        if (!sinceQuestion.isRunning()) {
            sinceQuestion.restart();
            IntPredicate isBeside = sharesMachineWith(failed);
            asked = plan.members().stream()
                    .filter(member -> isBeside.test(member.node()) && roster.isLive(member))
                    .toList();
            question = asked.isEmpty() ? 0 : ask.applyAsLong(asked.stream().mapToInt(Plan.Member::node));
        }
        return sinceQuestion.isWithin(ROUNDS_TO_ANSWER * Directive.roundMillis(roster.lineup()))
                && asked.stream()
                        .anyMatch(member -> roster.live(member.node())
                                .filter(report -> report.echo() < question)
                                .isPresent());
    }

    /**
     * Tells whether a node has just joined the plan, and one of {@code nodes} shares its machine with a node that may
     * join soon.
     */
    boolean areReturning(Plan plan, List<Integer> nodes) {
        if (!sinceReturn.isWithin(RETURNS_APART_MILLIS)) {
            return false;
        }
        Set<Integer> members = plan.members().stream().map(Plan.Member::node).collect(Collectors.toSet());
        return roster.nodes().filter(node -> !members.contains(node)).anyMatch(sharesMachineWith(nodes));
    }

    void noteReplanned(Plan old, Plan next) {
        sinceQuestion.stop();
        if (!Set.copyOf(old.members()).containsAll(next.members())) {
            sinceReturn.restart();
        }
    }

    private IntPredicate sharesMachineWith(List<Integer> nodes) {
        Zones machines = roster.lineup().separateMachines();
        Set<String> names =
                nodes.stream().flatMap(node -> machines.of(node).stream()).collect(Collectors.toSet());
        return node -> machines.of(node).filter(names::contains).isPresent();
    }
}
