package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Expiries that forget the accounts which they leave without a link. */
class ForgettingTest {
    private static final int WINDOWS = 40;
    private static final int WINDOWS_PER_CHECK = 7;

    @Test
    void anAccountIsUnseenFromTheExpiryOfItsLastLinkUntilAnotherNamesIt() {
        try (var run = new RetractingRun(new Contraction(), LocalRunner.Options.defaults())) {
            run.link(1, 2);
            run.link(3, 4);
            run.tag(AccountId.of(1), /* added= */ true);
            run.close(1);
            run.link(2, 5);
            run.expire(null, WINDOW_MILLIS, /* forgets= */ true);
            settle(run);
            assertThat(sizes(run, 1, 2, 3, 4, 5)).containsExactly(0, 2, 0, 0, 2);

            run.link(1, 3);
            run.close(1);
            assertThat(sizes(run, 1, 3, 4)).containsExactly(2, 2, 0);
            assertThat(run.truth(run.window() - 1).tagged()).contains(AccountId.of(1));

            run.retractPair(AccountId.of(1), AccountId.of(3), null);
            settle(run);
            assertThat(sizes(run, 1, 3)).as("only an expiry forgets").containsExactly(1, 1);
            IntStream.range(0, run.window()).forEach(window -> SplitChecks.assertExact(run, window, new Random(0)));
        }
    }

    @Test
    void aRequestOfTheSameWindowComesFirstAndForgetsNobody() {
        try (var run = new RetractingRun(new Contraction(), LocalRunner.Options.defaults())) {
            run.link(1, 2);
            run.close(1);
            run.link(3, 4);
            run.link(5, 6);
            run.link(7, 8);
            run.close(1);
            run.retractSeen(0, WINDOW_MILLIS);
            run.retractPair(AccountId.of(3), AccountId.of(4), null);
            run.retractPairWithEmptyRange(AccountId.of(7), AccountId.of(8));
            run.expire(null, WINDOW_MILLIS, /* forgets= */ true);
            settle(run);

            assertThat(sizes(run, 1, 2, 3, 4, 5, 6, 7, 8)).containsExactly(1, 1, 1, 1, 0, 0, 1, 1);
        }
    }

    @Test
    void aMerchantWhoseLinksDoNotBindIsNotSearchedThroughWhenOneExpires() {
        int customers = 5_000;
        Meter meter = new Meter();
        meter.start();
        BindingOracle rules = new BindingOracle(List.of("card"), Map.of(), WINDOW_MILLIS);
        JobPlan plan = meter.around(JobPlan.of(new Contraction(), rules.parameters()));
        try (var run =
                new RetractingRun(plan, rules, LocalRunner.Options.defaults().withPartitions(2))) {
            run.link(0, 1);
            run.close(1);
            run.link(LongStream.range(2, 2 + customers)
                    .mapToObj(customer -> new Link(AccountId.of(0), AccountId.of(customer), WINDOW_MILLIS, ""))
                    .toList());
            run.expire(null, WINDOW_MILLIS, /* forgets= */ true);
            run.close(1);
            var _ = meter.takeCosts();
            settle(run);

            assertThat(sizes(run, 0, 1, 2)).containsExactly(1, 0, 1);
            assertThat(meter.takeCosts().get(Meter.Cost.ENTRIES)).isLessThan(customers / 10);
        }
    }

    /**
     * The first expiry needs a rebuild, during which the next expiries are marked. Their accounts share one row of bit masks in
     * {@code Expired}.
     */
    @Test
    void expiriesThatWaitBehindARebuildForgetNobodyBeforeTheyShow() {
        Contraction job = new Contraction().with(new Effort(Effort.LEAST_SMALL_RING, 1, 4));
        try (var run = new RetractingRun(job, LocalRunner.Options.defaults().withPartitions(1))) {
            for (long pair = 0; pair < 12; pair++) {
                run.link(2 * pair, 2 * pair + 1);
                run.close(1);
            }
            for (int expiry = 0; expiry < 10; expiry++) {
                run.expire(null, 12 * WINDOW_MILLIS, /* forgets= */ true);
                run.close(1);
            }
            settle(run);

            IntStream.range(0, run.window()).forEach(window -> SplitChecks.assertExact(run, window, new Random(0)));
        }
    }

    /** Only a rebuild frees the memory that moved accounts leave behind, so one must start eventually. */
    @Test
    void expiriesThatAreAllPreparedInSlicesStillLeadToARebuild() {
        Meter meter = new Meter();
        meter.start();
        Effort effort = new Effort(Effort.LEAST_SMALL_RING, 200, 1_000).preparing(4, 10_000);
        JobPlan plan = meter.around(JobPlan.of(new Contraction().with(effort), Map.of()));
        try (var run = new RetractingRun(plan, LocalRunner.Options.defaults().withPartitions(1))) {
            for (int period = 0; period < 14; period++) {
                long first = 1 + 20L * period;
                LongStream.range(first, first + 20).forEach(account -> run.link(0, account));
                run.close(1);
                run.expire(null, 2 * WINDOW_MILLIS, /* forgets= */ true);
                settle(run);
            }

            assertThat(meter.takeLog()).anyMatch(line -> line.contains("since removals have moved many accounts"));
            SplitChecks.assertExact(run, run.window() - 1, new Random(0));
        }
    }

    @Test
    void aRebuildForgetsItsAccountsASliceAtATime() {
        int pairs = 3_000;
        Meter meter = new Meter();
        meter.start();
        JobPlan plan = JobPlan.of(new Contraction().with(new Effort(Effort.LEAST_SMALL_RING, 1, 100)), Map.of());
        try (var run = new RetractingRun(
                meter.around(plan), LocalRunner.Options.defaults().withPartitions(1))) {
            LongStream.range(0, pairs).forEach(pair -> run.link(2 * pair, 2 * pair + 1));
            run.close(1);
            run.expire(null, WINDOW_MILLIS, /* forgets= */ true);
            run.close(1);
            run.close(1);
            var _ = meter.takeCosts();
            long mostWrites = 0;
            while (run.hasPending()) {
                run.close(1);
                mostWrites = Math.max(mostWrites, meter.takeCosts().get(Meter.Cost.WRITES));
            }

            assertThat(meter.takeLog()).anyMatch(line -> line.startsWith("A rebuild begins"));
            assertThat(Contraction.reader(run.runner.open(run.window() - 1L)).accounts())
                    .isZero();
            assertThat(mostWrites).isLessThan(pairs);
        }
    }

    /** Returns the seeds to run. After a change to forgetting, try more with {@code -Dforgetting.seeds=1000}. */
    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("forgetting.first", 0), Integer.getInteger("forgetting.seeds", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aGraphWhoseIdsComeAndGoStaysExact(int seed) {
        Churn churn = new Churn(new Random(Keys.mix(seed)));
        try (RetractingRun run = churn.run) {
            while (run.window() < WINDOWS) {
                churn.advance();
            }
            settle(run);

            for (int window = seed % WINDOWS_PER_CHECK; window < run.window(); window += WINDOWS_PER_CHECK) {
                SplitChecks.assertExact(run, window, churn.random);
                BindingChecks.assertExact(run, window, churn.random);
            }
            for (int window = 0; window < run.window(); window++) {
                assertThat(Contraction.reader(run.runner.open(window)).accounts())
                        .as("accounts in window %d", window)
                        .isEqualTo(run.truth(window).rings().size());
            }
        }
    }

    private static void settle(RetractingRun run) {
        run.spare(1_000);
        int last = run.window() + 100;
        do {
            assertThat(run.window()).isLessThan(last);
            run.close(40);
        } while (run.hasPending());
    }

    private static long[] sizes(RetractingRun run, long... accounts) {
        AccountId[] ids = LongStream.of(accounts).mapToObj(AccountId::of).toArray(AccountId[]::new);
        return Contraction.reader(run.runner.open(run.window() - 1L))
                .lookup(AccountIds.of(ids))
                .sizes();
    }

    /** Most links are among the newest ids. Some name a hub, an old id, or the same id twice. */
    private static final class Churn {
        private static final int HUBS = 2;

        final Random random;
        final RetractingRun run;

        private final int partitions;
        private final int newIds;
        private final int linksPerId;
        private final int period;
        private final int leisure;
        private final int retractionsInTen;
        private final boolean hasTwoAges;
        private int age;
        private boolean forgets = true;

        Churn(Random random) {
            this.random = random;
            partitions = oneOf(1, 2, 3, 5);
            newIds = oneOf(2, 8, 20);
            linksPerId = oneOf(1, 1, 3);
            period = oneOf(1, 1, 2, 5);
            age = oneOf(1, 3, 8);
            leisure = random.nextInt(4);
            retractionsInTen = oneOf(0, 3, 10);
            hasTwoAges = random.nextBoolean();
            Effort effort = new Effort(Effort.LEAST_SMALL_RING, oneOf(60, 300, 100_000), oneOf(30, 100, 5_000))
                    .preparing(oneOf(0, 1, 5, 10_000), oneOf(5, 10_000, 10_000));
            BindingOracle rules = new BindingOracle(
                    random.nextInt(4) == 0 ? List.of("") : List.of(),
                    random.nextInt(3) == 0 ? Map.of("card:", oneOf(0, 1, 3)) : Map.of(),
                    WINDOW_MILLIS);
            run = new RetractingRun(
                    Contraction.withRemainder(oneOf(4, 65_536)).with(effort),
                    rules,
                    LocalRunner.Options.defaults()
                            .withPartitions(partitions)
                            .withRestoreAtEverySuperstep(random.nextInt(16) == 0));
        }

        /** Runs one window, or several together as a backlog. */
        void advance() {
            int spare = switch (leisure) {
                case 0 -> oneOf(0, 15, 40);
                case 1 -> oneOf(20, 50, 100);
                case 2 -> oneOf(0, 30, 1_000);
                default -> 1_000;
            };
            run.runner.setSpare(new PassHeadroom(
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    done -> Math.max(0, spare - done),
                    /* isBehind= */ spare == 0));
            if (random.nextInt(10) == 0) {
                for (int left = 1 + random.nextInt(3); left > 0; left--) {
                    addInput();
                    run.fallBehind();
                }
                run.catchUp();
            } else {
                addInput();
                run.close(oneOf(1, 2, 4, 12));
            }
            if (random.nextInt(30) == 0) {
                run.loseHeap(random.nextInt(partitions));
            }
        }

        private void addInput() {
            run.link(IntStream.range(0, newIds * linksPerId)
                    .mapToObj(_ -> anyLink())
                    .toList());
            run.tag(anyId(), random.nextInt(3) > 0);
            for (int left = random.nextInt(10) < retractionsInTen ? oneOf(1, 4) : 0; left > 0; left--) {
                retractAny();
            }
            age = random.nextInt(20) == 0 ? oneOf(1, 3, 8) : age;
            forgets = random.nextInt(20) == 0 ? !forgets : forgets;
            if (run.window() % period == 0 && run.window() >= age + 2) {
                run.expire("", age * WINDOW_MILLIS + 30, forgets);
                run.expire("card", (age + (hasTwoAges ? 2 : 0)) * WINDOW_MILLIS + 30, forgets);
            }
        }

        private void retractAny() {
            int recent = Math.min(run.links.size(), (age + 2) * newIds * linksPerId);
            Link link = run.links.get(run.links.size() - 1 - random.nextInt(recent));
            switch (random.nextInt(8)) {
                case 0 -> run.retractAccount(link.src());
                case 1 -> run.retractSeen(link.time() - oneOf(0, 10), link.time() + 1);
                case 2, 3 -> run.retractPairWithEmptyRange(link.src(), link.dst());
                default -> run.retractPair(link.src(), link.dst(), random.nextBoolean() ? null : link.kind());
            }
        }

        private Link anyLink() {
            boolean isRepeat = !run.links.isEmpty() && random.nextInt(5) == 0;
            Link link = isRepeat
                    ? run.links.get(run.links.size() - 1 - random.nextInt(Math.min(run.links.size(), 100)))
                    : new Link(anyId(), anyId(), 0, random.nextInt(4) == 0 ? "card" : "");
            return new Link(
                    link.src(), link.dst(), (run.window() + 1L) * WINDOW_MILLIS - 1 - random.nextInt(60), link.kind());
        }

        private AccountId anyId() {
            int end = HUBS + (run.window() + 2) * newIds;
            int number = switch (random.nextInt(10)) {
                case 0, 1 -> random.nextInt(HUBS);
                case 2 -> random.nextInt(end);
                default -> end - 1 - random.nextInt(2 * newIds);
            };
            return AccountId.parse((number % 3 == 0 ? "card:" : "") + number);
        }

        private int oneOf(int... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }
}
