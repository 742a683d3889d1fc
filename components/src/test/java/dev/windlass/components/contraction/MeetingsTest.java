package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.components.contraction.Meetings.Kind;
import dev.windlass.components.contraction.near.PieceSearch;
import dev.windlass.components.contraction.near.RetractionPreview;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random runs, each steered to where two kinds of work meet. Each checks every window, and that enough of its seeds got there. After
 * a change to removals or caps, try {@code -Dmeetings.seeds=200}.
 */
class MeetingsTest {
    private static final int SEEDS = Integer.getInteger("meetings.seeds", 6);
    private static final Map<String, Integer> CAPS = Map.of("a:", 4, "b:", 1, "d:", 2);
    private static final long AMPLE = Long.MAX_VALUE;

    @Test
    void fullIdsGoAndComeBackDuringRebuilds() {
        steer(
                MeetingsTest::retractFullIds,
                Kind.FULL_ID_GOES_WHILE_A_REBUILD_JOINS,
                Kind.RETRACTION_OVERTAKES_A_REBUILD);
    }

    @Test
    void idsWithALowCapGetTheRowsOfThoseWithAHighOne() {
        steer(MeetingsTest::replaceCappedIds, Kind.ROW_GOES_TO_AN_ID_WITH_ANOTHER_PREFIX);
    }

    @Test
    void newCappedIdsAreCountedForLoopsThatTheirWindowsDoNotShare() {
        steer(MeetingsTest::fallBehindWithCappedIds, Kind.SHARED_LOOP_IS_GIVEN_UP);
    }

    @Test
    void rowsAreFreedWhileAnExpiryScans() {
        steer(
                MeetingsTest::replaceIdsDuringAnExpiry,
                Kind.SWEEP_WHILE_AN_OVERTAKEN_EXPIRY_SCANS,
                Kind.RETRACTION_OVERTAKES_A_SCAN);
    }

    @Test
    void idsGetAndLoseTheirFirstLinkWhileTheirRetractionIsPending() {
        steer(
                MeetingsTest::retractUnseenIds,
                Kind.RETRACTION_OVERTAKES_A_SCAN,
                Kind.RETRACTION_OVERTAKES_A_PREPARATION,
                Kind.RETRACTION_OVERTAKES_A_REBUILD);
    }

    @Test
    void aRetractionOfAccountsTakesEffectWhileALaterOneOfTheirLinksIsMarked() {
        steer(MeetingsTest::retractAccountsBehindARange, Kind.RANGE_TAKES_EFFECT_WHILE_LATER_NAMES_ARE_MARKED);
    }

    @Test
    void ringsLoseTheirAnchorsInADeepRingWhileARemovalIsPrepared() {
        steer(MeetingsTest::overtakeInADeepRing, Kind.RETRACTION_OVERTAKES_A_PREPARATION);
    }

    @Test
    void aPreviewDoesNotCountAPendingRetractionOfAnIdThatWasUnseen() {
        try (Trial trial = new Trial(0)) {
            RetractingRun run = trial.begin(new Contraction().with(new Effort(8, 1, 15)), Map.of(), 2);
            trial.addLoners(300);
            AccountId id = id("n:", 0);
            run.retractAccount(id);
            run.retractAccount(AccountId.of(1));
            trial.close(1);
            trial.close(1);
            trial.link(id, AccountId.of(0));
            trial.close(1);

            assertThat(run.hasPending()).isTrue();
            assertThat(piecesWithout(run, id, AccountId.of(0))).contains(id);
            trial.settle();
            assertThat(piecesWithout(run, id, AccountId.of(0))).containsExactly(AccountId.of(0));
        }
    }

    private static List<AccountId> piecesWithout(RetractingRun run, AccountId src, AccountId dst) {
        var window = run.runner.open(run.window() - 1L);
        return RetractionPreview.of(
                        window,
                        Contraction.reader(window),
                        List.of(),
                        List.of(new RetractionPreview.Pair(src, dst, null)),
                        PieceSearch.Bounds.DEFAULT)
                .pieces()
                .stream()
                .map(RetractionPreview.Piece::label)
                .toList();
    }

    private static void steer(Consumer<Trial> workload, Kind... wanted) {
        Map<Kind, Integer> counts = new EnumMap<>(Kind.class);
        for (int seed = 0; seed < SEEDS; seed++) {
            try (Trial trial = new Trial(seed)) {
                workload.accept(trial);
                trial.meetings.counts().forEach((kind, count) -> counts.merge(kind, count, Integer::sum));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("With seed " + seed + ": " + e, e);
            }
        }
        System.out.println(counts);
        assertThat(wanted)
                .allSatisfy(kind ->
                        assertThat(counts.getOrDefault(kind, 0)).as("%s", kind).isGreaterThanOrEqualTo(SEEDS / 2));
    }

    /** Devices are full from their first window. A range of time is too much for a repair, and the devices are retracted meanwhile. */
    private static void retractFullIds(Trial trial) {
        int devices = 12;
        int users = 20;
        RetractingRun run = trial.begin(new Contraction().with(new Effort(8, 600, trial.oneOf(30, 60))), CAPS, 100);
        IntStream.range(0, 400).forEach(number -> trial.link(AccountId.of(number), AccountId.of(number + 1)));
        trial.close(1);
        for (int device = 0; device < devices; device++) {
            for (int user = 0; user < users; user++) {
                trial.link(id("d:", device), id("c:", users * device + user));
            }
        }
        run.retractSeen(0, WINDOW_MILLIS);
        while (run.window() < 30) {
            trial.spare(AMPLE, trial.oneOf(12, 40, 1_000));
            run.retractAccount(id("d:", trial.random.nextInt(devices)));
            int device = trial.random.nextInt(devices);
            for (int left = trial.oneOf(0, 0, 1, users); left > 0; left--) {
                trial.link(id("d:", device), id("c:", users * device + left - 1));
            }
            trial.close(trial.oneOf(1, 2));
        }
        trial.settle();
    }

    private static void replaceCappedIds(Trial trial) {
        RetractingRun run = trial.begin(new Contraction().with(new Effort(8, 100_000, 60)), CAPS, trial.oneOf(1, 2));
        trial.addLoners(300);
        while (run.window() < 16) {
            List<AccountId> ids = trial.meetRegulars();
            trial.close(trial.oneOf(1, 3));
            run.retractAccounts(ids);
        }
        trial.settle();
    }

    /** The solver's heap is too small for most backlogs, which shows only once their links have been looked up. */
    private static void fallBehindWithCappedIds(Trial trial) {
        RetractingRun run = trial.begin(Contraction.withRemainder(800), CAPS, 100);
        trial.checksOnlyLabels = true;
        trial.addLoners(3_000);
        run.runner.setSpare(new PassHeadroom(AMPLE, AMPLE, /* heapBytes= */ 200_000, _ -> 0, /* isBehind= */ true));
        while (run.window() < 8) {
            for (int left = 2; left > 0; left--) {
                for (int pairs = left % 2 == 0 ? 10 : 230 * trial.partitions; pairs > 0; pairs--) {
                    trial.link(AccountId.of(trial.random.nextInt(3_000)), AccountId.of(trial.random.nextInt(3_000)));
                }
                var _ = trial.meetRegulars();

                trial.send();
                run.fallBehind();
            }
            run.catchUp();
            trial.check();
            IntStream.range(0, trial.partitions).forEach(run::loseHeap);
        }
    }

    /** Accounts with old links are retracted. New ids come, and lose their only link by a request, which must not forget them. */
    private static void replaceIdsDuringAnExpiry(Trial trial) {
        RetractingRun run = trial.begin(
                new Contraction().with(new Effort(8, 100_000, 60)),
                trial.random.nextBoolean() ? CAPS : Map.of(),
                trial.oneOf(1, 2));
        trial.slowScansDown();
        int old = 60;
        IntStream.range(0, old).forEach(number -> trial.link(id("o:", number), id("o:", number / 2), "old"));
        trial.close(1);
        run.expire("old", WINDOW_MILLIS, /* forgets= */ true);
        trial.close(1);
        for (int next = 0; run.window() < 14; trial.close(1)) {
            run.retractAccounts(trial.random
                    .ints(old / 3, 0, old)
                    .mapToObj(number -> id("o:", number))
                    .toList());
            for (int left = 6; left > 0; left--) {
                trial.link(id("n:", next), AccountId.of(0));
                run.retractPair(id("n:", next++), AccountId.of(0), null);
            }
        }
        trial.settle();
    }

    /** The range of time that comes with the ids is applied by a repair, a preparation or a rebuild. */
    private static void retractUnseenIds(Trial trial) {
        Effort effort = switch (trial.seed % 3) {
            case 0 -> new Effort(8, 100_000, 60);
            case 1 -> new Effort(8, 100_000, 30).preparing(2, 10_000);
            default -> new Effort(8, 100, 30);
        };
        RetractingRun run =
                trial.begin(new Contraction().with(effort), trial.random.nextBoolean() ? CAPS : Map.of(), 3);
        IntStream.range(1_000, 1_200)
                .forEach(number -> trial.link(AccountId.of(number), AccountId.of(number / 2 * 2 + 1)));
        trial.close(1);
        if (trial.seed % 3 == 0) {
            trial.slowScansDown();
        } else {
            trial.spare(AMPLE, trial.oneOf(20, 30));
        }
        int ids = 24;
        run.retractAccountsWithEmptyRange(
                IntStream.range(0, ids).mapToObj(number -> id("n:", number)).toList());
        run.retractSeen(0, WINDOW_MILLIS);
        for (trial.close(1); run.window() < 20; trial.close(trial.oneOf(1, 2))) {
            AccountId linked = id("n:", trial.random.nextInt(ids));
            AccountId other = trial.random.nextBoolean() ? linked : id("d:", 0);
            trial.link(linked, other);
            if (trial.random.nextInt(4) > 0) {
                run.retractPair(linked, other, null);
            }
        }
        trial.settle();
    }

    /** The accounts wait behind a scan. Their next links do not bind, and a long list of pairs, which takes many windows, has those too. */
    private static void retractAccountsBehindARange(Trial trial) {
        RetractingRun run = trial.begin(new Contraction(), Map.of("d:", 0), 2);
        trial.checksOnlyLabels = true;
        trial.slowScansDown();
        run.retractSeen(2_000, 3_000);
        trial.close(1);
        List<AccountId> ids = IntStream.range(0, 40)
                .mapToObj(number -> AccountId.of(-number - 1))
                .toList();
        ids.forEach(id -> trial.link(id, id("d:", 0)));
        run.retractAccountsWithEmptyRange(ids);
        trial.close(1);
        ids.forEach(id -> trial.link(id, id("d:", 0)));
        ids.forEach(id -> run.retractPair(id, id("d:", 0), null));
        run.retractUnsentKind(run.links.subList(0, 1_500 * trial.partitions));
        IntStream.range(0, 20).forEach(_ -> trial.close(1));
        trial.settle();
    }

    /** Each shop has its own tree of heights, and a courier. A slice finds that the shop does not need its link to the courier. The
     * courier then joins a long strip, and the shop loses the accounts that have its anchor.
     */
    private static void overtakeInADeepRing(Trial trial) {
        int shops = 4;
        int length = 4_400;
        int oldest = 12;
        RetractingRun run =
                trial.begin(new Contraction().with(new Effort(8, 100_000, 1_000).preparing(100, 100_000)), Map.of(), 2);
        trial.checksOnlyLabels = true;
        IntStream.range(0, shops).forEach(shop -> trial.link(id("c:", shop), id("c:", shop)));
        trial.close(1);
        for (int number = 0; number < shops * oldest; number++) {
            for (int step : new int[] {1, 2, 5}) {
                trial.link(id("o:", number), id("o:", number / oldest * oldest + (number + step) % oldest));
            }
        }
        for (int cell = 0; cell < length; cell++) {
            trial.link(AccountId.of(cell), AccountId.of(cell + 1));
            trial.link(AccountId.of(cell), AccountId.of(cell + 2));
        }
        run.retractPair(AccountId.of(0), AccountId.of(1), null);
        IntStream.range(0, shops)
                .forEach(shop -> run.retractPair(id("o:", shop * oldest), id("o:", shop * oldest + 1), null));
        trial.spare(AMPLE, 60);
        do {
            trial.close(1);
        } while (run.hasPending());

        IntStream.range(0, shops).forEach(shop -> trial.link(id("s:", shop), id("o:", shop * oldest)));
        trial.close(1);
        for (int number = 0; number < shops * 250; number++) {
            trial.link(
                    id("u:", number),
                    number % 250 == 0
                            ? id("s:", number / 250)
                            : id("u:", number % 250 < 12 ? number - 1 : number / 250 * 250 + 11));
        }
        trial.close(1);
        IntStream.range(0, shops).forEach(shop -> trial.link(id("s:", shop), id("c:", shop)));
        IntStream.range(0, 1_500).forEach(number -> trial.link(id("x:", number), id("y:", number)));
        run.retractSeen(run.window() * WINDOW_MILLIS, (run.window() + 1) * WINDOW_MILLIS);
        trial.spare(AMPLE, trial.oneOf(20, 30, 40));
        trial.close(1);
        for (int shop = 0; shop < shops; shop++) {
            int first = shop * oldest;
            trial.link(id("c:", shop), AccountId.of(2 + shop));
            if (trial.random.nextBoolean()) {
                run.retractPair(id("s:", shop), id("o:", first), null);
            } else {
                run.retractAccounts(IntStream.range(first, first + oldest)
                        .mapToObj(number -> id("o:", number))
                        .toList());
            }
            IntStream.range(0, trial.oneOf(1, 2)).forEach(_ -> trial.close(1));
        }
        trial.settle();
    }

    /** Returns an id with a prefix. All have the same length, so that each can take any other's row. */
    private static AccountId id(String prefix, int number) {
        return AccountId.parse(prefix + (10_000 + number));
    }

    private static final class Trial implements AutoCloseable {
        final int seed;
        final Random random;
        final int partitions;
        final Meetings meetings = new Meetings();
        boolean checksOnlyLabels;

        private final List<Link> unsent = new ArrayList<>();
        private final List<RetractingRun> begun = new ArrayList<>();
        private int checked;
        private int met;

        Trial(int seed) {
            this.seed = seed;
            random = new Random(Keys.mix(seed));
            partitions = oneOf(1, 2, 3);
        }

        RetractingRun begin(Contraction job, Map<String, Integer> caps, int keptWindows) {
            BindingOracle rules = new BindingOracle(List.of(), caps, WINDOW_MILLIS);
            begun.add(new RetractingRun(
                    meetings.watching(JobPlan.of(job, rules.parameters())),
                    rules,
                    Harness.REPEATABLE.withPartitions(partitions).withKeptWindows(keptWindows)));
            return run();
        }

        void link(AccountId src, AccountId dst) {
            link(src, dst, "");
        }

        void link(AccountId src, AccountId dst, String kind) {
            unsent.add(new Link(src, dst, run().window() * WINDOW_MILLIS + random.nextInt(1_000), kind));
        }

        /** Adds accounts that stay alone, since the cache of counted neighbours grows with the accounts. */
        void addLoners(int count) {
            IntStream.range(0, count).forEach(number -> link(AccountId.of(number), AccountId.of(number)));
            close(1);
        }

        /** Links some new ids to the same two accounts. That makes those with the lower cap full. */
        List<AccountId> meetRegulars() {
            List<AccountId> ids = IntStream.range(0, 16)
                    .mapToObj(_ -> id(random.nextBoolean() ? "a:" : "b:", met++))
                    .toList();
            for (AccountId id : ids) {
                link(id, AccountId.of(0));
                link(AccountId.of(1), id);
            }
            return ids;
        }

        /** Makes a scan of the link store take about ten passes: it has thousands of links, and the disk seems nearly full. */
        void slowScansDown() {
            for (int src = 0; src < 50 * partitions; src++) {
                for (int dst = 0; dst < 50; dst++) {
                    link(AccountId.of(src), AccountId.of(100 + dst), "old");
                }
            }
            close(1);
            run().runner.setSpare(new PassHeadroom(AMPLE, 12_000, 250_000, _ -> 1_000, /* isBehind= */ false));
        }

        void spare(long diskBytes, int supersteps) {
            run().runner
                    .setSpare(new PassHeadroom(
                            AMPLE, diskBytes, AMPLE, done -> Math.max(0, supersteps - done), /* isBehind= */ false));
        }

        void send() {
            Collections.shuffle(unsent, random);
            for (int from = 0, batch = unsent.size() / 4 + 1; from < unsent.size(); from += batch) {
                run().link(List.copyOf(unsent.subList(from, Math.min(unsent.size(), from + batch))));
            }
            unsent.clear();
        }

        void close(int passes) {
            send();
            run().close(passes);
            check();
        }

        void check() {
            for (; checked < run().window(); checked++) {
                if (checksOnlyLabels) {
                    SplitChecks.assertLabels(run(), checked);
                } else {
                    SplitChecks.assertExact(run(), checked, random);
                    BindingChecks.assertExact(run(), checked, random);
                    checkRetracted();
                }
            }
        }

        /** Checks which ids are said to be unseen because they were retracted, whether or not they have a row. */
        private void checkRetracted() {
            LinkReader reader = Contraction.linkReader(run().runner.open(checked));
            for (int left = 20; left > 0; left--) {
                AccountId id = random.nextBoolean()
                        ? run().links.get(random.nextInt(run().links.size())).src()
                        : id(random.nextBoolean() ? "n:" : "o:", random.nextInt(60));
                assertThat(reader.isRetracted(id))
                        .as("whether %s is retracted in window %d", id, checked)
                        .isEqualTo(!run().truth(checked).rings().containsKey(id) && run().wasRetractedBy(checked, id));
            }
        }

        /** Runs until all retractions have taken effect. */
        void settle() {
            spare(AMPLE, 1_000);
            do {
                assertThat(run().window()).isLessThan(150);
                close(20);
            } while (run().hasPending());
        }

        int oneOf(int... choices) {
            return choices[random.nextInt(choices.length)];
        }

        private RetractingRun run() {
            return begun.getFirst();
        }

        @Override
        public void close() {
            begun.forEach(RetractingRun::close);
        }
    }
}
