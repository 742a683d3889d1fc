package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Mending;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.knownbugs.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The windows before {@link #UPGRADE} leave state like that which release 0.7.0 could leave. */
class MendingTest {
    private static final int UPGRADE = 12;
    private static final BindingOracle NO_CAPS = new BindingOracle(List.of(), Map.of(), WINDOW_MILLIS);

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("mending.seeds", 12));
    }

    /** Until the upgrade, the ids with the low cap are held only to the high one. A rebuild may be in any phase then. */
    @ParameterizedTest
    @MethodSource("seeds")
    void idsThatEscapedTheirCapBecomeFullFromTheRightWindow(int seed) {
        Random random = new Random(Keys.mix(seed));
        var job = new Contraction().with(new Effort(8, random.nextBoolean() ? 1 : 100_000, 20 + random.nextInt(200)));
        BindingOracle rules = new BindingOracle(List.of(), Map.of("a:", 6, "b:", 2), WINDOW_MILLIS);
        JobPlan lax = JobPlan.of(job, Map.of("caps", "a:=6,b:=6"));
        JobPlan plan = JobPlan.of(job, rules.parameters());
        JobPlan.Stage stage = plan.stages()
                .getFirst()
                .withLoop(context -> (context.window() < UPGRADE ? lax : plan)
                        .stages()
                        .getFirst()
                        .loop()
                        .create(context));
        LoopWatcher upgrade = MendingTest::forgetMending;
        try (RetractingRun run = new RetractingRun(
                upgrade.watching(new JobPlan(plan.input(), List.of(stage), plan.declarations())),
                rules,
                Harness.REPEATABLE.withPartitions(1 + seed % 3).withRestoreAtEverySuperstep(seed % 4 == 3))) {
            int retractsIn = random.nextInt(2 * UPGRADE);
            while (run.window() < UPGRADE + 4) {
                run.link(IntStream.range(0, 25)
                        .mapToObj(_ -> new Link(
                                AccountId.parse(
                                        (random.nextBoolean() ? "a:" : "b:") + random.nextInt(1 + random.nextInt(60))),
                                AccountId.of(random.nextInt(150)),
                                run.window() * WINDOW_MILLIS + random.nextInt(10),
                                "kind" + random.nextInt(3)))
                        .toList());
                if (run.window() == retractsIn) {
                    run.link(-1, -2);
                    run.retractAccount(AccountId.of(-1));
                }
                run.close(run.window() == UPGRADE - 1 ? 1 : 1 + random.nextInt(3));
            }
            assertThat(ringsIn(run, UPGRADE - 1)).isLessThan(rightRingsIn(run, UPGRADE - 1));

            IntStream.range(0, 8).forEach(_ -> run.close(40));
            SplitChecks.assertExact(run, run.window() - 1, random);
            BindingChecks.assertExact(run, run.window() - 1, random);
        }
    }

    @Test
    void ringsThatAPreparedRemovalLeftJoinedAreSplitOnceThereIsRoom() {
        try (RetractingRun run = withRingsLeftJoined()) {
            run.runner.setSpare(new PassHeadroom(0, Long.MAX_VALUE, Long.MAX_VALUE, _ -> 1_000, /* isBehind= */ false));
            run.link(5, 7);
            IntStream.range(0, 4).forEach(_ -> run.close(10));
            assertThat(ringsIn(run, run.window() - 1)).isEqualTo(1);

            run.spare(1_000);
            IntStream.range(0, 12).forEach(_ -> run.close(10));
            assertThat(ringsIn(run, run.window() - 1)).isEqualTo(2);
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    @Test
    void soAreTheyInAReplayWithCaps() {
        assertThat(ringsAfterAReplay(/* retracts= */ false)).isEqualTo(2);
    }

    @Test
    @KnownBug(fails = "the rings after the replay")
    void andInOneThatHasARetractionInEachWindow() {
        assertThat(ringsAfterAReplay(/* retracts= */ true))
                .as("the rings after the replay")
                .isEqualTo(2);
    }

    /** The retractions name an account that does not exist. */
    private static long ringsAfterAReplay(boolean retracts) {
        try (RetractingRun run = withRingsLeftJoined(new BindingOracle(List.of(), Map.of("card:", 3), WINDOW_MILLIS))) {
            run.runner.setReplaying(true);
            run.spare(1_000);
            while (run.window() < 3 * UPGRADE) {
                run.link(5, 7);
                if (retracts) {
                    run.retractAccount(AccountId.of(500));
                }
                run.close(10);
            }
            return ringsIn(run, run.window() - 1);
        }
    }

    @Test
    void aPathAcrossARingThatIsNotMendedYetIsOutOfReach() {
        try (RetractingRun run = withRingsLeftJoined()) {
            RingReader reader = Contraction.reader(run.runner.open(run.window() - 1L));
            assertThatExceptionOfType(RingReader.PathOutOfReachException.class)
                    .isThrownBy(() -> reader.path(AccountId.of(2), AccountId.of(3)));
        }
    }

    /** A replay needs that, to fill the same ids as the cluster that was backed up. */
    @Test
    void replayedRetractionsTakeEffectAsEarlyAsWithoutTheMending() {
        List<Integer> usual = windowsWithPendingRetractions((_, _) -> {});
        assertThat(usual).isEmpty();
        assertThat(windowsWithPendingRetractions(MendingTest::forgetMending))
                .as("the windows with a pending retraction")
                .isEqualTo(usual);
    }

    /** Retractions of every kind meet the rebuild in any of its phases. Once they pause, it mends the rings. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRebuildThatGivesWayDelaysNoRetractionAndEndsLater(int seed) {
        int[] switches = {0};
        LoopWatcher upgrade = (context, finish) -> {
            forgetMending(context, finish);
            switches[0] += Register.REBUILT_IN.get(finish) == context.window() && context.window() > UPGRADE ? 1 : 0;
        };
        assertThat(pendingInReplay(seed, upgrade)).isEqualTo(pendingInReplay(seed, (_, _) -> {}));
        assertThat(switches[0]).isPositive();
    }

    /** Replays random traffic, checks each window, and returns those that have a pending retraction. */
    private static List<Integer> pendingInReplay(int seed, LoopWatcher watcher) {
        Random random = new Random(Keys.mix(seed));
        List<Integer> pending = new ArrayList<>();
        try (RetractingRun run = runWith(watcher, new BindingOracle(List.of(), Map.of("1", 3), WINDOW_MILLIS))) {
            run.spare(1_000);
            run.link(200, 300);
            run.retractSeen(0, 1);
            while (run.window() < 6 * UPGRADE) {
                run.runner.setReplaying(run.window() >= UPGRADE);
                IntStream.range(0, 10).forEach(_ -> run.link(100 + random.nextInt(60), 200 + random.nextInt(200)));
                if (run.window() >= UPGRADE && run.window() < 3 * UPGRADE && random.nextBoolean()) {
                    long from = (long) random.nextInt(run.window()) * WINDOW_MILLIS;
                    switch (random.nextInt(3)) {
                        case 0 -> run.retractSeen(from, from + WINDOW_MILLIS);
                        case 1 -> run.retractAccount(AccountId.of(100 + random.nextInt(60)));
                        default -> run.retractAccount(AccountId.of(200 + random.nextInt(200)));
                    }
                    run.close(40);
                }
                run.close(40);
                if (run.hasPending()) {
                    pending.add(run.window() - 1);
                }
                SplitChecks.assertExact(run, run.window() - 1, new Random(seed));
                BindingChecks.assertExact(run, run.window() - 1, new Random(seed));
            }
        }
        return pending;
    }

    /** Retracts a link in each window after the upgrade, and returns those that do not show the retraction of the window before. */
    private static List<Integer> windowsWithPendingRetractions(LoopWatcher watcher) {
        try (RetractingRun run = runWith(watcher, new BindingOracle(List.of(), Map.of("1", 3), WINDOW_MILLIS))) {
            run.spare(1_000);
            IntStream.range(0, 30).forEach(account -> run.link(200 + account, 300 + account));
            run.retractPairWithEmptyRange(AccountId.of(200), AccountId.of(300));
            while (run.window() < UPGRADE) {
                run.link(400, 401);
                run.close(40);
            }
            run.runner.setReplaying(true);
            List<Integer> late = new ArrayList<>();
            for (int window = UPGRADE; window < UPGRADE + 8; window++) {
                run.retractAccount(AccountId.of(200 + window));
                run.close(40);
                if (window > UPGRADE && !run.wasRetractedBy(window, AccountId.of(199 + window))) {
                    late.add(window);
                }
            }
            return late;
        }
    }

    @Test
    void aClusterWithoutDamageIsNotRebuilt() {
        LoopWatcher watcher = (context, finish) -> {
            forgetMending(context, finish);
            assertThat(Register.areUsed(finish)).isFalse();
        };
        try (RetractingRun run =
                runWith(watcher, new BindingOracle(List.of(), Map.of("1", 1, "2", 3), WINDOW_MILLIS))) {
            while (run.window() < 2 * UPGRADE) {
                IntStream.range(10, 30).forEach(account -> run.link(account, 500 + account * run.window() % 7));
                run.close(1);
                BindingChecks.assertExact(run, run.window() - 1, new Random(1));
            }
            assertThat(run.runner.open(run.window() - 1L).total(Finish.WAKE)).isGreaterThan(1_000);
        }
    }

    @Test
    void aLargeCapDoesNotSlowTheRecountOfIdsWithASmallOne() {
        int[] passes = {0};
        LoopWatcher watcher = (context, finish) -> {
            forgetMending(context, finish);
            passes[0] += context.window() >= UPGRADE && context.partition() == 0 ? 1 : 0;
        };
        try (RetractingRun run =
                runWith(watcher, new BindingOracle(List.of(), Map.of("1", 0, "2", 10_000), WINDOW_MILLIS))) {
            run.runner.setSpare(new PassHeadroom(
                    Long.MAX_VALUE, Long.MAX_VALUE, /* heapBytes= */ 4 << 20, _ -> 1_000, /* isBehind= */ false));
            while (run.window() <= UPGRADE) {
                IntStream.range(0, 30).forEach(account -> run.link(1_000 + 30L * run.window() + account, 5));
                run.close(1);
            }
            run.close(40);
            assertThat(passes[0]).isLessThan(5);
        }
    }

    /** Returns a run at the upgrade, in which a range of time has taken effect without splitting its ring. No pass is due. */
    private static RetractingRun withRingsLeftJoined() {
        return withRingsLeftJoined(NO_CAPS);
    }

    private static RetractingRun withRingsLeftJoined(BindingOracle rules) {
        LoopWatcher spoiler = (context, finish) -> {
            forgetMending(context, finish);
            if (context.window() == UPGRADE - 2) {
                Register.PREPARATION_SERVED.set(finish, 1);
                Register.SUSPENDED_REPAIR.set(finish, 0);
                Retractions.apply(finish, Retractions.marked(finish));
            }
        };
        RetractingRun run = runWith(spoiler, rules);
        IntStream.range(0, 100).forEach(account -> run.link(account, account % 2));
        IntStream.range(0, UPGRADE - 3).forEach(_ -> run.close(1));
        run.link(0, 1);
        run.retractSeen(run.window() * WINDOW_MILLIS, (run.window() + 1) * WINDOW_MILLIS);
        run.spare(0);
        run.close(1);
        run.close(1);
        run.link(0, 2);
        run.close(1);
        return run;
    }

    private static RetractingRun runWith(LoopWatcher watcher, BindingOracle rules) {
        return new RetractingRun(
                watcher.watching(JobPlan.of(new Contraction(), rules.parameters())),
                rules,
                Harness.REPEATABLE.withPartitions(2));
    }

    /** Release 0.7.0 has no such table. */
    private static void forgetMending(LoopContext context, Finish finish) {
        if (context.window() == UPGRADE - 1) {
            Table table = finish.table(Mending.TABLE);
            IntStream.range(0, table.size()).forEach(row -> table.set(row, 1, 0));
        }
    }

    private static long ringsIn(RetractingRun run, int window) {
        return Contraction.reader(run.runner.open(window)).components();
    }

    private static long rightRingsIn(RetractingRun run, int window) {
        return run.truth(window).rings().values().stream().distinct().count();
    }
}
