package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Mending;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.testing.Harness;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Plants a mistake at the end of window 1, for each check by which the job guards its own answers. */
class InvariantsTest {
    private static final int SPOILED = 1;
    private static final int ACCOUNTS = 40;

    @Test
    void ringsWhoseSizesDoNotAddUpAreNotPublished() {
        try (RetractingRun run = spoiledRun(3, /* onlyInLast= */ true, InvariantsTest::addRingOfTwo)) {
            run.link(1, 2);
            assertThatThrownBy(() -> run.close(1)).hasMessageContaining("differ from the number of accounts by 2");
        }
    }

    @Test
    void norAreTheyInAWindowThatSharesALoop() {
        LoopWatcher spoiler = (context, finish) -> {
            if (context.window() == 0 && context.partition() == 0) {
                addRingOfTwo(finish);
            }
        };
        try (var run =
                new RetractingRun(spoiler.watching(JobPlan.of(new Contraction(), Map.of())), Harness.REPEATABLE)) {
            for (int window = 0; window < 2; window++) {
                run.link(window, 7);
                run.fallBehind();
            }
            assertThatThrownBy(run::catchUp).hasMessageContaining("differ from the number of accounts by 2");
        }
    }

    @Test
    void sizesThatAnEarlierReleaseGotWrongStopNothing() {
        Consumer<Finish> spoil = finish -> {
            addRingOfTwo(finish);
            Table mending = finish.table(Mending.TABLE);
            IntStream.range(0, mending.size()).forEach(row -> mending.set(row, 1, 0));
        };
        try (RetractingRun run = spoiledRun(new Effort(8, 1, 1_000), 2, /* onlyInLast= */ false, spoil)) {
            run.retractAccount(AccountId.of(3));
            IntStream.range(0, 4).forEach(_ -> run.close(20));
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    @Test
    void partitionsThatDisagreeOnTheLiveForestAreNamed() {
        try (RetractingRun run = spoiledRun(2, /* onlyInLast= */ true, finish -> Register.LIVE.set(finish, 1))) {
            run.link(1, 2);
            assertThatThrownBy(() -> run.close(1)).hasMessageContaining("partitions 0 and 1 disagree");
        }
    }

    @Test
    void aRingCannotLoseMoreAccountsThanItHas() {
        Consumer<Finish> spoil = finish -> {
            ForestPhase live = ForestPhase.live(finish, SPOILED);
            int root = IntStream.range(0, ACCOUNTS)
                    .filter(slot -> Forest.isRoot(live.table(Forest.ACCOUNTS), slot))
                    .findFirst()
                    .orElseThrow();
            ForestPhase.nodes(live).setPair(root, Forest.VALUE, 0, Forest.ALONE);
        };
        try (RetractingRun run = spoiledRun(1, /* onlyInLast= */ true, spoil)) {
            run.retractAccounts(
                    LongStream.range(0, ACCOUNTS).mapToObj(AccountId::of).toList());
            assertThatThrownBy(() -> IntStream.range(0, 4).forEach(_ -> run.close(5)))
                    .hasMessageContaining("accounts leave the ring of node");
        }
    }

    @Test
    void onlyARootIsChangedAsOne() {
        LoopWatcher spoiler = (context, finish) -> {
            int attached = Forest.isRoot(finish.table(Forest.ACCOUNTS), 0) ? 1 : 0;
            new ForestWriter(finish, context, 0).beginGrowth(attached);
        };
        try (var run = new RetractingRun(
                spoiler.watching(JobPlan.of(new Contraction(), Map.of())), Harness.REPEATABLE.withPartitions(1))) {
            run.link(1, 2);
            assertThatThrownBy(() -> run.close(1)).hasMessageContaining("is changed as a root");
        }
    }

    @Test
    void aRebuildTellsOfTheWrongRingsThatItMends() {
        LoopWatcher spoiler = (context, finish) -> {
            if (context.window() == 1 && context.pass() == 0) {
                Register.SUSPENDED_REPAIR.set(finish, 0);
                Retractions.apply(finish, Retractions.marked(finish));
                Rebuild.start(finish);
            }
        };
        try (var run = new RetractingRun(
                spoiler.watching(JobPlan.of(new Contraction(), Map.of())), Harness.REPEATABLE.withPartitions(2))) {
            LongStream.range(1, ACCOUNTS).forEach(account -> run.link(account, account / 2));
            run.retractPair(AccountId.of(1), AccountId.of(2), null);
            run.spare(0);
            IntStream.range(0, 6).forEach(_ -> run.close(20));

            assertThat(run.alarms).isNotEmpty().allMatch(line -> line.contains("wrong rings in partition"));
            run.alarms.clear();
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    @Test
    void aRowThatStillHasALinkIsNotFreed() {
        LoopWatcher spoiler = (context, finish) -> {
            if (context.window() == SPOILED) {
                finish.sets(LinkStore.LINKS).add(0, LinkStore.valueOf(Keys.address(0, 1)), RetractingRun.WINDOW_MILLIS);
            }
        };
        var job = new Contraction().with(new Effort(8, 1_000, 60));
        try (var run =
                new RetractingRun(spoiler.watching(JobPlan.of(job, Map.of())), Harness.REPEATABLE.withPartitions(1))) {
            LongStream.range(0, 4).forEach(account -> run.link(account, account));
            run.retractAccounts(LongStream.range(0, 4).mapToObj(AccountId::of).toList());
            IntStream.range(0, 5).forEach(_ -> run.close(1));

            assertThat(run.alarms).isNotEmpty().allMatch(line -> line.contains("slot 0 is gone, but has a link"));
            run.alarms.clear();
        }
    }

    private static void addRingOfTwo(Finish finish) {
        Table sizes = finish.table(SizeIndex.SIZES);
        int row = sizes.insert(2);
        sizes.set(row, SizeIndex.ROOTS, sizes.get(row, SizeIndex.ROOTS) + 1);
    }

    private static RetractingRun spoiledRun(int partitions, boolean onlyInLast, Consumer<Finish> spoil) {
        return spoiledRun(Effort.DEFAULT, partitions, onlyInLast, spoil);
    }

    /** Returns a run with one ring, whose last partition or all have just been spoiled. */
    private static RetractingRun spoiledRun(Effort effort, int partitions, boolean onlyInLast, Consumer<Finish> spoil) {
        LoopWatcher spoiler = (context, finish) -> {
            if (context.window() == SPOILED && (!onlyInLast || context.partition() == partitions - 1)) {
                spoil.accept(finish);
            }
        };
        var run = new RetractingRun(
                spoiler.watching(JobPlan.of(new Contraction().with(effort), Map.of())),
                Harness.REPEATABLE.withPartitions(partitions));
        LongStream.range(1, ACCOUNTS).forEach(account -> run.link(account, account / 2));
        run.close(1);
        run.link(0, 1);
        run.close(1);
        return run;
    }
}
