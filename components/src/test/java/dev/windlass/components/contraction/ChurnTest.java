package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.TableSpec;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.near.PieceSearch;
import dev.windlass.components.contraction.near.RetractionPreview;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.engine.state.CarriedState;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Ids keep coming and going. New ones take the rows of those that are gone, and no read of a kept window can tell. */
class ChurnTest {
    private static final Effort SMALL = new Effort(8, 150, 60);
    private static final int KEPT = 3;

    /** Returns the seeds to run. After a change to {@code Sweep}, try more with {@code -Dchurn.seeds=1000}. */
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("churn.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReadOfEveryKeptWindowIsExact(int seed) {
        Mix mix = new Mix(new Random(Keys.mix(seed)));
        try (RetractingRun run = mix.run) {
            while (run.window() < Mix.WINDOWS) {
                int checked = run.window();
                mix.advance();
                // Each window is read when it is the latest, and again when it is the oldest.
                for (int window = Math.max(0, run.window() - mix.kept); window < run.window(); window++) {
                    if (window >= checked || window == run.window() - mix.kept) {
                        SplitChecks.assertExact(run, window, mix.random);
                        BindingChecks.assertExact(run, window, mix.random);
                    }
                }
            }
        }
    }

    @Test
    void rowsOfIdsAndOfLabelsLevelOff() {
        try (RetractingRun run = smallRun()) {
            churn(run, 0, 40);
            int ids = rowsOf(run, Forest.ACCOUNTS);
            int labels = rowsOf(run, AccountLayout.LABEL_TEXTS);

            churn(run, 40, 120);

            assertThat(labels).isPositive();
            assertThat(rowsOf(run, Forest.ACCOUNTS)).isLessThan(ids * 3 / 2);
            assertThat(rowsOf(run, AccountLayout.LABEL_TEXTS)).isLessThan(labels * 2);
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    @Test
    void aRetractedIdWhoseRowWasTakenKeepsItsTagsAndStillNeedsALink() {
        try (RetractingRun run = smallRun()) {
            AccountId first = text(0);
            AccountId other = AccountId.of(7);
            byte[] spelling = first.toString().getBytes(UTF_8);
            run.tag(first, true);
            churn(run, 0, 40);
            assertThat(states(run).stream()
                            .mapToInt(state -> state.read(
                                    run.window() - 1,
                                    view -> view.table(Forest.ACCOUNTS)
                                            .find(first.key(), spelling, 0, spelling.length))))
                    .containsOnly(KeyedRows.ABSENT);

            run.link(List.of(new Link(first, other, run.window() * WINDOW_MILLIS, "")));
            run.close(1);
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
            var window = run.runner.open(run.window() - 1L);
            assertThat(RetractionPreview.of(
                                    window,
                                    Contraction.reader(window),
                                    List.of(),
                                    List.of(new RetractionPreview.Pair(first, other, null)),
                                    PieceSearch.Bounds.DEFAULT)
                            .pieces())
                    .containsExactly(new RetractionPreview.Piece(other, 1));
            run.retractPair(first, other, null);
            do {
                run.close(8);
            } while (run.hasPending());

            assertThat(run.truth(run.window() - 1).rings()).containsKey(other).doesNotContainKey(first);
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    /** If a sweep did only one slice in each window, a cluster with long windows and a small heap would stay full for days. */
    @Test
    void aSweepThatHasBegunAsksForPassesWithoutWaitingForTheNextWindow() {
        try (RetractingRun run = smallRun()) {
            List<AccountId> ids =
                    IntStream.range(0, 600).mapToObj(ChurnTest::text).toList();
            run.link(ids.stream().map(id -> new Link(id, id, 0, "")).toList());
            run.retractAccounts(ids);
            do {
                run.close(40);
            } while (run.hasPending());

            run.close(1);

            assertThat(run.runner.open(run.window() - 1L).total(Finish.WAKE)).isEqualTo(run.window() - 1L);
        }
    }

    private static RetractingRun smallRun() {
        return new RetractingRun(
                new Contraction().with(SMALL),
                LocalRunner.Options.defaults().withPartitions(2).withKeptWindows(KEPT));
    }

    /** Each window brings three rings of four new ids, which are retracted eight windows later. */
    private static void churn(RetractingRun run, int from, int to) {
        for (int window = from; window < to; window++) {
            long time = window * WINDOW_MILLIS;
            run.link(IntStream.range(12 * window, 12 * window + 12)
                    .mapToObj(number -> new Link(text(number), text(number - number % 4), time, ""))
                    .toList());
            if (window >= 8) {
                run.retractAccounts(IntStream.range(12 * (window - 8), 12 * (window - 7))
                        .mapToObj(ChurnTest::text)
                        .toList());
            }
            run.close(8);
        }
    }

    private static AccountId text(int number) {
        return AccountId.parse("card:" + (10_000 + number));
    }

    private static int rowsOf(RetractingRun run, TableSpec spec) {
        return states(run).stream()
                .mapToInt(state ->
                        state.read(run.window() - 1, view -> view.table(spec).size()))
                .sum();
    }

    private static List<CarriedState> states(RetractingRun run) {
        List<?> states = FieldSupport.extraction().fieldValue("states", List.class, run.runner);
        return states.stream().map(CarriedState.class::cast).toList();
    }

    /**
     * A random workload. The ids in use are a range of numbers that moves up. Most ids that fall below it are retracted or
     * forgotten, and a few of those come back.
     */
    private static final class Mix {
        static final int WINDOWS = 50;

        final Random random;
        final RetractingRun run;
        final int kept;
        private final int partitions;
        private final int newPerWindow;
        private final int inUse;
        private final int reach;
        private final int linksPerWindow;
        private final int backlogsInTen;
        private final int leisure;
        private final int textsInThree;
        private final boolean forgets;
        private int retractedBefore;

        Mix(Random random) {
            this.random = random;
            Effort effort = new Effort(8, oneOf(40, 150, 600, 100_000), oneOf(15, 60, 300));
            Contraction job = Contraction.withRemainder(oneOf(4, 60, 65_536))
                    .with(random.nextBoolean() ? effort : effort.preparing(oneOf(0, 4, 20), 10_000));
            partitions = oneOf(1, 2, 3, 5);
            kept = oneOf(1, 2, 3, 6);
            newPerWindow = oneOf(3, 8, 15);
            inUse = newPerWindow * oneOf(1, 4, 8);
            reach = oneOf(2, 4, inUse);
            linksPerWindow = newPerWindow * oneOf(1, 2, 4);
            backlogsInTen = oneOf(0, 3, 9);
            leisure = random.nextInt(3);
            textsInThree = oneOf(0, 1, 3);
            forgets = random.nextBoolean();
            var options = LocalRunner.Options.defaults()
                    .withPartitions(partitions)
                    .withKeptWindows(kept)
                    .withRestoreAtEverySuperstep(random.nextInt(12) == 0);
            var binding = random.nextInt(3) > 0
                    ? new BindingOracle(List.of(), Map.of(), WINDOW_MILLIS)
                    : new BindingOracle(
                            random.nextBoolean() ? List.of() : List.of(""),
                            Map.of(random.nextBoolean() ? "*" : "card:", oneOf(1, 3, 8)),
                            WINDOW_MILLIS);
            run = new RetractingRun(job, binding, options);
        }

        /** Runs one window, or several together as a backlog. */
        void advance() {
            int spare = leisure == 0 ? oneOf(0, 9, 15, 50, 1_000) : 1_000;
            run.runner.setSpare(new PassHeadroom(
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    done -> Math.max(0, spare - done),
                    /* isBehind= */ spare == 0));
            if (random.nextInt(10) < backlogsInTen) {
                for (int left = 1 + random.nextInt(kept); left > 0; left--) {
                    addInput();
                    run.fallBehind();
                }
                run.catchUp();
            } else {
                addInput();
                run.close(oneOf(1, 3, 8, 20));
            }
            if (random.nextInt(20) == 0) {
                run.loseHeap(random.nextInt(partitions));
            }
        }

        private void addInput() {
            int first = run.window() * newPerWindow;
            run.link(IntStream.range(0, linksPerWindow)
                    .mapToObj(_ -> link(first))
                    .toList());
            if (random.nextInt(3) == 0) {
                run.tag(idOf(random.nextInt(first + 2 * inUse)), random.nextInt(4) > 0);
            }
            if (random.nextInt(forgets ? 12 : 3) == 0) {
                run.retractAccounts(IntStream.range(retractedBefore, first)
                        .filter(_ -> random.nextInt(10) > 0)
                        .mapToObj(this::idOf)
                        .toList());
                retractedBefore = first;
            }
            if (random.nextInt(4) == 0) {
                Link link = run.links.reversed().get(random.nextInt(Math.min(run.links.size(), 4 * linksPerWindow)));
                run.retractPair(link.src(), link.dst(), null);
            }
            if (forgets && run.window() % 3 == 2) {
                run.expire(null, Math.min(run.window(), 1 + inUse / newPerWindow) * WINDOW_MILLIS, /* forgets= */ true);
            } else if (random.nextInt(8) == 0) {
                run.retractSeen(0, Math.max(1, run.window() - random.nextInt(8)) * WINDOW_MILLIS);
            }
        }

        private Link link(int first) {
            int src = first + random.nextInt(inUse);
            int dst = random.nextInt(12) == 0 ? random.nextInt(src + 1) : src + random.nextInt(reach);
            return new Link(
                    idOf(src),
                    idOf(dst),
                    run.window() * WINDOW_MILLIS + random.nextInt(1_000),
                    random.nextInt(5) == 0 ? "card" : "");
        }

        private AccountId idOf(int number) {
            return number % 3 < textsInThree
                    ? AccountId.parse("card:" + (10_000 + number) + (number % 7 == 0 ? "-longer" : ""))
                    : AccountId.of(number);
        }

        private int oneOf(int... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }
}
