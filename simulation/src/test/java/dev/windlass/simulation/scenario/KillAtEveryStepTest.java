package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.platform.Weather;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.JoiningLinks;
import dev.windlass.simulation.workload.Relay;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.NodeProcess;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Most tests here repeat one run, with the kill one step later each time, until the run ends before the kill. */
class KillAtEveryStepTest {
    private static final int DOWN_MILLIS = 5_000;
    private static final int MILLIS_BETWEEN_PASSES = 300;

    /** Each node takes most steps, so one in every few still reaches each kind. */
    private static final int OPERATIONS_BETWEEN_KILLS = 7;

    enum Victim {
        /** The node that is about to take the step. */
        ACTOR,
        /** The same, once the step is on its way. */
        ACTOR_JUST_AFTER,
        COORDINATOR,
        EVERY_NODE
    }

    @ParameterizedTest
    @EnumSource
    void aKillAtEachSuperstepOfAMergeChangesNoResult(ComponentsJob job) {
        assertThat(runsUntilNoKill(superstep -> mergeWithKillAt(new Components(job, 100), superstep)))
                .isGreaterThan(job == ComponentsJob.CONTRACTION ? 3 : 4);
    }

    @Test
    void aKillAtEachSuperstepOfAMergeInRoundsChangesNoResult() {
        assertThat(runsUntilNoKill(superstep -> mergeWithKillAt(new JoiningLinks(100, 8), superstep)))
                .isGreaterThan(4);
    }

    private static boolean mergeWithKillAt(Workload workload, int superstep) {
        Scenario s = new Scenario(superstep);
        s.workload = workload;
        s.tuning = s.tuning.withCutEverySupersteps(3);
        int[] stepsSeen = {0};
        s.probe.superstep = (place, _) -> {
            if (place.window() == 1 && place.partition() == 0 && stepsSeen[0]++ == superstep) {
                s.crash(s.world.runningProcess(), DOWN_MILLIS);
            }
        };
        s.run(() -> {
            // Window 0 makes eight chains of five accounts, and window 1 joins them end to end.
            Rows links = new Rows(LinkRows.WIDTH);
            for (int account = 1; account < 40; account++) {
                LinkRows.add(links, account - 1, account, account % 5 == 0 ? Scenario.WINDOW_MILLIS : 0);
            }
            s.clients.writer().submit(links);
            s.clients.publish(0);
            s.submit(2, 20);
            s.clients.verify(3);
        });
        return stepsSeen[0] > superstep;
    }

    @ParameterizedTest
    @EnumSource
    void aKillAtEachStepOfACommitChangesNoResult(Victim victim) {
        Set<Operation> interrupted = EnumSet.noneOf(Operation.class);

        assertThat(runsUntilNoKill(step -> commitWithKillAt(victim, step, interrupted)))
                .isGreaterThan(10);
        assertThat(interrupted).contains(Operation.LEDGER_APPEND, Operation.CONTROL_FRAME, Operation.METADATA_WRITE);
    }

    /** The steps are all that any node does, from the last loop's first finish until a client sees the window. */
    private static boolean commitWithKillAt(Victim victim, int step, Set<Operation> interrupted) {
        Scenario s = new Scenario(1);
        s.partitions = 5;
        boolean[] committing = {false};
        int[] stepsSeen = {0};
        s.probe.finish = (place, _) -> committing[0] |= place.window() == 1 && place.stage() > Scenario.SUMS_LOOP;
        s.run(() -> {
            IntStream.range(0, 3).forEach(window -> s.submit(window, 20));
            s.clients.publish(0);
            int coordinator = s.clients.status().coordinator();
            s.meter().set((operation, actor) -> {
                if (committing[0] && s.clients.reader().shown() < 1 && stepsSeen[0]++ == step) {
                    interrupted.add(operation);
                    kill(s, victim, actor, s.cluster.process(coordinator));
                }
                return stepsSeen[0] > step;
            });
            s.clients.publish(1);
            s.clients.verify(3);
        });
        return stepsSeen[0] > step;
    }

    @ParameterizedTest
    @CsvSource({"MANUAL,ACTOR", "MANUAL,COORDINATOR", "MANUAL,EVERY_NODE", "WALL,ACTOR_JUST_AFTER", "WALL,EVERY_NODE"})
    void aKillAnywhereInThePassesOverAWindowChangesNoResult(ClockMode clock, Victim victim) {
        Set<Integer> interruptedPasses = new TreeSet<>();

        runsUntilNoKill(run -> passesWithKillAt(clock, victim, run * OPERATIONS_BETWEEN_KILLS, interruptedPasses));

        assertThat(interruptedPasses).contains(0, 1, 2);
    }

    /** Restarts every node afterwards, so that the journals of dropped and repeated passes are read back too. */
    private static boolean passesWithKillAt(ClockMode clock, Victim victim, int step, Set<Integer> interruptedPasses) {
        Scenario s = new Scenario(step);
        s.clock = clock;
        s.partitions = 5;
        s.workload = new Relay(30, 1);
        s.tuning = s.tuning.withPassRecordsPerNode(1);
        int[] stepsSeen = {0};
        s.run(() -> {
            long window = s.clients.watermark().now() / s.windowMillis + 2;
            s.submit(window - 1, 10);
            s.clients.publish(window - 1);
            int coordinator = s.clients.status().coordinator();
            int[] pass = {0};
            s.probe.superstep = (place, _) -> pass[0] = place.pass();
            s.meter().set((operation, actor) -> {
                if (operation != Operation.CONTROL_FRAME
                        && s.clients.reader().shown() < window
                        && stepsSeen[0]++ == step) {
                    interruptedPasses.add(pass[0]);
                    kill(s, victim, actor, s.cluster.process(coordinator));
                }
                return stepsSeen[0] > step;
            });
            // The last batch is too small for an early pass on the manual clock, so it is left for the close.
            for (int records : List.of(10, 10, 2)) {
                s.submit(window, records);
                s.world.sleep(MILLIS_BETWEEN_PASSES);
            }
            s.clients.publish(window);
            s.clients.readWhole(window);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
            s.clients.verify(2);
        });
        return stepsSeen[0] > step;
    }

    /** The job need not be deterministic. Here its first attempt writes to partitions that its second leaves alone. */
    @Test
    void changesThatWereSyncedButNeverCommittedDoNotComeBackAfterARestart() {
        Scenario s = new Scenario(1);
        s.workload = new Sums(40, 1, 1, true);
        boolean[] firstAttempt = {true};
        s.probe.finish = (place, finish) -> {
            if (firstAttempt[0] && place.stage() > Scenario.SUMS_LOOP) {
                finish.table(new TableSpec("balances", 3)).insert(-1);
            }
        };
        s.run(() -> {
            s.submit(0, 1);
            int[] appends = {0};
            s.meter().set((operation, actor) -> {
                if (operation == Operation.LEDGER_APPEND && ++appends[0] == s.partitions) {
                    firstAttempt[0] = false;
                    s.crash(actor, DOWN_MILLIS);
                }
                return !firstAttempt[0];
            });
            s.clients.publish(0);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
            s.clients.verify(1);
        });
        assertThat(firstAttempt[0]).isFalse();
    }

    /** The dropped attempt's window 2 writes to rows that only its own window 1 had added. */
    @Test
    void aDroppedBatchIsNotReplayedOnTopOfACheckpointOfItsFirstWindow() {
        Scenario s = new Scenario(1);
        s.partitions = 5;
        s.keptWindows = 2;
        s.tuning = s.tuning.withSegmentBytes(1 << 8);
        boolean[] firstAttempt = {true};
        s.probe.finish = (place, finish) -> {
            if (firstAttempt[0] && place.window() > 0 && place.stage() > Scenario.SUMS_LOOP) {
                Table balances = finish.table(new TableSpec("balances", 3));
                LongStream.range(-100, 0).forEach(key -> balances.set(balances.insert(key), 1, place.window()));
            }
        };
        s.run(() -> {
            s.submit(0, 1);
            s.clients.publish(0);
            s.submit(1, 2_000);
            s.submit(2, 1);
            int[] appends = {0};
            s.meter().set((operation, actor) -> {
                if (operation == Operation.LEDGER_APPEND && ++appends[0] == s.partitions) {
                    firstAttempt[0] = false;
                    s.crash(actor, DOWN_MILLIS);
                }
                return !firstAttempt[0];
            });
            s.clients.publish(3);
            s.world.sleep(2 * DOWN_MILLIS);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
            s.clients.verify(1);
        });

        assertThat(firstAttempt[0]).isFalse();
    }

    /**
     * The coordinator dies after starting a window, but before storing that the empty ones ahead of it are published. Its
     * successor publishes those, and so expires the plan's base, while slow restores still hold up the roll-back to it.
     */
    @RepeatedTest(25)
    void aWindowIsRolledBackThoughTheOnePublishedBeforeItHasExpired(RepetitionInfo seed) {
        Scenario s = new Scenario(seed.getCurrentRepetition());
        s.keptWindows = 2;
        boolean[] killed = {false};
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            s.submit(8, 20);
            int[] writes = {0};
            s.meter().set((operation, actor) -> {
                if (operation == Operation.METADATA_WRITE && ++writes[0] == 2) {
                    killed[0] = true;
                    s.crash(actor, DOWN_MILLIS);
                    s.cluster.site().setWeather(new Weather(0, 0, 0, 0.2));
                }
                return killed[0];
            });
            s.clients.publish(8);
            s.cluster.site().setWeather(Weather.CALM);
            s.clients.verify(1);
        });

        assertThat(killed[0]).isTrue();
    }

    private static void kill(Scenario s, Victim victim, NodeProcess actor, NodeProcess coordinator) {
        switch (victim) {
            case ACTOR -> s.crash(actor, DOWN_MILLIS);
            case ACTOR_JUST_AFTER -> s.world.after(0, () -> s.crash(actor, DOWN_MILLIS));
            case COORDINATOR -> s.crash(coordinator, DOWN_MILLIS);
            case EVERY_NODE -> s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
        }
    }

    private static long runsUntilNoKill(IntPredicate runKillsAtStep) {
        return IntStream.iterate(0, runKillsAtStep, step -> step + 1).count();
    }
}
