package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Failure;
import dev.windlass.engine.Failure.Cause;
import dev.windlass.engine.WindowSummary;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.Slowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each failure has one entry in the status, one warning and one line when it is over, whoever the coordinator is by then. */
class FailureHistoryTest {
    private static final int OUT_MILLIS = 12_000;

    private Scenario s = scenario(1);

    @ParameterizedTest
    @CsvSource({
        "CRASH, false",
        "CRASH, true",
        "SILENCE, false",
        "SILENCE, true",
        "SLOW, false",
        "SLOW, true",
        "FULL_DISK, false"
    })
    void aFailureIsNamedWithItsTimeAndItsCost(Cause cause, boolean ofCoordinator) {
        s.run(() -> {
            s.world.sleep(5_000);
            int victim = ofCoordinator ? coordinator() : worker();
            s.clients.leaveOut(Set.of(victim));
            long struckAtMillis = s.world.millis();
            long beganAt = now();

            Runnable cure = inflict(cause, victim);
            s.world.sleep(OUT_MILLIS);
            assertThat(failures()).singleElement().matches(failure -> !failure.isOver());
            String detail = failures().getFirst().detail();
            // No plan can be stored while the metadata has no leader, and the simulation draws for how long that is.
            long failoverMillis = 1_000 + Math.max(0, s.cluster.site().metadataElectedAtMillis() - struckAtMillis);
            cure.run();
            settle();

            Failure failure = failures().getFirst();
            assertThat(failures()).extracting(Failure::node, Failure::cause).containsExactly(tuple(victim, cause));
            assertThat(failure.beganAt() - beganAt).isBetween(-500L, cause == Cause.SLOW ? 4_000L : 500L);
            assertThat(failure.endedAt()).isBetween(beganAt + OUT_MILLIS, now());
            assertThat(failure.cost().partitions()).isEqualTo(s.partitions / s.nodes);
            assertThat(failure.cost().recoveryMillis())
                    .isBetween(1L, cause == Cause.CRASH ? failoverMillis : OUT_MILLIS);
            assertThat(failure.cost().worstLagMillis()).isEqualTo(worstLagDuring(failure));
            assertThat(logLines("WARN")).singleElement().asString().contains(detail);
            assertThat(logLines("is up again")).hasSize(1);
            assertThat(logLines("The worst publish lag was")).last().asString().contains(failure.costInWords());
        });
    }

    /** It may or may not get as far as storing a plan without itself before it is succeeded. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9})
    void aSlowCoordinatorsPartitionsAreCountedWhoeverHasMovedThem(int seed) {
        s = scenario(seed);
        s.run(() -> {
            int victim = coordinator();
            s.clients.leaveOut(Set.of(victim));
            inflict(Cause.SLOW, victim);
            s.await("recover", () -> failures().stream().anyMatch(failure -> !failure.isRecovering()));

            assertThat(failures())
                    .extracting(Failure::node, failure -> failure.cost().partitions())
                    .containsExactly(tuple(victim, s.partitions / s.nodes));
        });
    }

    @Test
    void aBrokenLinkIsBlamedOnOneOfItsEnds() {
        s.run(() -> {
            List<Integer> one = List.of((coordinator() + 1) % s.nodes);
            List<Integer> other = List.of((coordinator() + 2) % s.nodes);
            s.cluster.site().topology().cut(one, other);
            s.cluster.site().topology().cut(other, one);
            s.world.start(() -> s.clients
                    .writer()
                    .submitAt(LongStream.generate(this::now).limit(100).toArray()));
            s.world.sleep(OUT_MILLIS);

            assertThat(failures()).singleElement().satisfies(failure -> {
                assertThat(failure.cause()).isEqualTo(Cause.BROKEN_LINK);
                assertThat(failure.node()).isIn(one.getFirst(), other.getFirst());
            });
        });
    }

    @Test
    void theNextCoordinatorEndsAFailureThatAnEarlierOneSawBegin() {
        s.run(() -> {
            int first = coordinator();
            int worker = worker();
            s.cluster.crash(worker);
            s.world.sleep(2_000);
            s.cluster.crash(first);
            s.world.sleep(2_000);
            List.of(worker, first).forEach(s.cluster::start);
            settle();

            assertThat(failures())
                    .extracting(Failure::node, Failure::cause)
                    .containsExactly(tuple(worker, Cause.CRASH), tuple(first, Cause.CRASH));
            assertThat(logLines("WARN")).hasSize(2);
        });
    }

    @Test
    void aCoordinatorThatIsCutOffBlamesNobodyElse() {
        s.run(() -> {
            List<Integer> alone = List.of(coordinator());
            s.cluster.site().topology().cut(alone, s.cluster.nodes());
            s.cluster.site().topology().cut(s.cluster.nodes(), alone);
            s.world.sleep(OUT_MILLIS);
            s.cluster.site().topology().mend(alone, s.cluster.nodes());
            s.cluster.site().topology().mend(s.cluster.nodes(), alone);
            settle();

            assertThat(failures()).extracting(Failure::node).isEqualTo(alone);
            assertThat(logLines("has fallen silent")).hasSize(1);
            assertThat(failures().getFirst().detail()).endsWith("points to the network.");
        });
    }

    @Test
    void theEndOfASilenceTellsAPauseFromAPowerCut() {
        s.run(() -> {
            int victim = worker();
            Runnable resume = inflict(Cause.SILENCE, victim);
            s.world.sleep(OUT_MILLIS);
            resume.run();
            settle();
            s.cluster.process(victim).kill();
            s.world.sleep(OUT_MILLIS);
            s.cluster.start(victim);
            settle();

            assertThat(failures()).extracting(Failure::cause).containsExactly(Cause.SILENCE, Cause.SILENCE);
            assertThat(failures().getFirst().detail()).containsPattern("was paused for 12\\.\\d s");
            assertThat(failures().getLast().detail()).endsWith("came back as a new process.");
            assertThat(logLines("is up again")).first().asString().contains("was paused");
        });
    }

    @Test
    void aStopOfAllNodesIsOneFailure() {
        s.run(() -> {
            s.world.sleep(3_000);
            long stoppedAt = now();
            s.cluster.nodes().forEach(s.cluster::crash);
            s.world.sleep(OUT_MILLIS);
            s.cluster.nodes().forEach(s.cluster::start);
            settle();
            s.world.sleep(OUT_MILLIS);

            assertThat(failures()).singleElement().satisfies(failure -> {
                assertThat(failure.cause()).isEqualTo(Cause.ALL_DOWN);
                assertThat(stoppedAt - failure.beganAt()).isBetween(0L, 500L);
                assertThat(failure.cost().recoveryMillis()).isGreaterThan(OUT_MILLIS);
                assertThat(failure.cost().worstLagMillis()).isEqualTo(worstLagDuring(failure));
            });
        });
    }

    /** From 40 nodes on a voter has nothing to hand over, and is gone at once. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void plannedStopsWarnOfNothing(boolean handsOver) {
        s.run(() -> {
            s.cluster.nodes().forEach(node -> restart(node, handsOver));

            assertThat(failures()).extracting(Failure::node).isEqualTo(s.cluster.nodes());
            assertThat(failures()).extracting(Failure::cause).containsOnly(Cause.PLANNED_STOP);
            assertThat(logLines("WARN")).isEmpty();
        });
    }

    @Test
    void manyPlannedStopsDoNotPushOutAFailure() {
        s.clock = ClockMode.MANUAL;
        s.run(() -> {
            s.cluster.crash(1);
            s.world.sleep(1_000);
            s.cluster.start(1);
            settle();
            for (int turn = 0; turn < 55; turn++) {
                restart(turn % s.nodes, false);
            }

            assertThat(failures())
                    .hasSize(50)
                    .first()
                    .extracting(Failure::cause)
                    .isEqualTo(Cause.CRASH);
        });
    }

    @Test
    void theEndSaysForHowLongANodeWasAway() {
        s.run(() -> {
            int victim = worker();
            s.crash(s.cluster.process(victim), OUT_MILLIS);
            s.world.sleep(OUT_MILLIS);
            settle();

            assertThat(failures().getFirst().detail()).containsPattern("It was away for 12\\.\\d s");
            assertThat(logLines("is up again, with its copies in place, after"))
                    .singleElement()
                    .asString()
                    .contains("It was away for 12.");
        });
    }

    @Test
    void moreFailuresAtOnceThanAreKeptAreEachLoggedOnce() {
        s.nodes = 65;
        s.partitions = 10;
        s.clock = ClockMode.MANUAL;
        s.run(() -> {
            List<Integer> victims = s.cluster.nodes().subList(5, 60);
            victims.forEach(s.cluster::crash);
            s.world.sleep(3_000);
            assertThat(failures()).hasSize(50);
            victims.forEach(s.cluster::start);
            settle();

            assertThat(failures()).hasSize(50);
            assertThat(logLines("has crashed")).hasSameSizeAs(victims);
            assertThat(logLines("is up again")).hasSameSizeAs(victims);
        });
    }

    @Test
    void windowsFromBeforeANewClusterHaveNoLag() {
        s.run(() -> {
            s.world.sleep(5_000);
            long latest = s.clients.status().published();

            assertThat(LongStream.range(latest - 100, latest).mapToObj(this::summary))
                    .allMatch(window -> window.publishedAt() - window.dueAt() < 5_000);
            assertThat(failures()).isEmpty();
        });
    }

    private static Scenario scenario(int seed) {
        Scenario scenario = new Scenario(seed);
        scenario.clock = ClockMode.WALL;
        return scenario;
    }

    private Runnable inflict(Cause cause, int node) {
        Machine machine = s.cluster.site().topology().machine(node);
        return switch (cause) {
            case CRASH -> {
                s.cluster.crash(node);
                yield () -> s.cluster.start(node);
            }
            case SILENCE -> {
                s.cluster.process(node).pause();
                yield s.cluster.process(node)::resume;
            }
            case SLOW -> Slowness.LATE_PACKETS.inflictOn(s.world, machine);
            case FULL_DISK -> {
                machine.setDiskFull(true);
                yield () -> machine.setDiskFull(false);
            }
            default -> throw new IllegalArgumentException(cause.name());
        };
    }

    private void restart(int node, boolean handsOver) {
        callOn(node, () -> {
            if (handsOver) {
                s.cluster.engine(node).handOver(Duration.ofMinutes(1));
            } else {
                s.cluster.engine(node).announceStop(node, Duration.ofSeconds(2));
            }
            return true;
        });
        s.cluster.crash(node);
        s.world.sleep(2_000);
        s.cluster.start(node);
        settle();
    }

    private void settle() {
        s.clients.awaitHealth();
        s.world.sleep(3_000);
        assertThat(failures()).isNotEmpty().allMatch(Failure::isOver);
    }

    private long worstLagDuring(Failure failure) {
        List<Long> lags = new ArrayList<>();
        for (long window = s.clients.status().published();
                summary(window).publishedAt() >= failure.beganAt();
                window--) {
            WindowSummary summary = summary(window);
            if (summary.dueAt() <= failure.endedAt()) {
                lags.add(summary.publishedAt() - summary.dueAt());
            }
        }
        return lags.stream().max(Long::compare).orElseThrow();
    }

    private WindowSummary summary(long window) {
        int node = coordinator();
        return callOn(node, () -> s.cluster.engine(node).summary(window, Duration.ZERO));
    }

    private <T> T callOn(int node, Supplier<T> call) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        s.cluster.process(node).start(() -> answer.complete(call.get()));
        s.await("answer", answer::isDone);
        return answer.join();
    }

    private List<Failure> failures() {
        return s.clients.status().failures();
    }

    private int coordinator() {
        return s.clients.status().coordinator();
    }

    /** Losing the leader of the metadata store would add an election, during which nothing is stored. */
    private int worker() {
        List<Integer> busy = List.of(coordinator(), s.cluster.site().metadataLeader());
        return s.cluster.nodes().stream()
                .filter(node -> !busy.contains(node))
                .findFirst()
                .orElseThrow();
    }

    private long now() {
        return Machine.START_MILLIS + s.world.millis();
    }

    private List<String> logLines(String part) {
        return s.world.runLog().linesWith(part);
    }
}
