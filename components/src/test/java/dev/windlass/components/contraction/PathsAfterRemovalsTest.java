package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Bypasses;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import dev.windlass.components.read.RingReader.Path;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.engine.local.LocalRunner;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A removal that cuts nothing off does not update the hooks, the links that first joined a ring. So readers have to find out which
 * of those have been removed.
 */
class PathsAfterRemovalsTest {
    private static final Contraction JOB = new Contraction();
    private static final LocalRunner.Options OPTIONS =
            LocalRunner.Options.defaults().withPartitions(3);

    private static final String DOWNS = "downs";
    private static final String SEARCH = "neighbours";

    @Test
    void pathsAcrossAGiantGetRoundRemovedLinksWithoutASearch() {
        Random random = new Random(1);
        int accounts = 5_000;
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            IntStream.range(0, 2 * accounts).forEach(_ -> run.link(random.nextInt(accounts), random.nextInt(accounts)));
            for (int batch = 0; batch < 4; batch++) {
                run.links
                        .subList(100 * batch, 100 * (batch + 1))
                        .forEach(link -> run.retractPair(link.src(), link.dst(), null));
                apply(run);
            }
            CountingWindow window = latest(run);
            SplitChecks checks = checksOf(run, window);

            int mended = 0;
            for (int pair = 0; pair < 200; pair++) {
                AccountId from = run.links.get(random.nextInt(run.links.size())).src();
                AccountId to = run.links.get(random.nextInt(run.links.size())).src();
                if (checks.now().rings().get(from).equals(checks.now().rings().get(to))) {
                    mended += checks.assertPath(from, to).earliest() ? 0 : 1;
                }
            }

            assertThat(mended).isGreaterThan(50);
            assertThat(window.timesAsked(SEARCH)).isZero();
        }
    }

    @Test
    void aPathThatHasLostNoLinkIsStillTheEarliest() {
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            linkTwoStarsTwice(run, 20);
            removeLinkOfHubs(run);

            Path path = checksOf(run, latest(run)).assertPath(AccountId.of(4), AccountId.of(6));

            assertThat(path.earliest()).isTrue();
            assertThat(path.links()).hasSize(2);
        }
    }

    @Test
    void aHistoryLeavesOutAMergeWhoseLinkHasGone() {
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            Link removed = linkTwoStarsTwice(run, 20);
            assertThat(historyOf(run).merges()).extracting(Merge::link).contains(removed);

            removeLinkOfHubs(run);

            assertThat(historyOf(run).merges()).extracting(Merge::link).doesNotContain(removed);
            assertThat(historyOf(run).earliest()).isFalse();
        }
    }

    @Test
    void aLaterSightingTakesThePlaceOfARemovedOne() {
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            linkTwoStarsTwice(run, 20);
            run.retractPair(AccountId.of(0), AccountId.of(1), null);
            run.close(1);
            run.link(0, 1);
            apply(run);
            run.close(1);

            Path path = checksOf(run, latest(run)).assertPath(AccountId.of(0), AccountId.of(1));

            assertThat(path.links()).containsExactly(run.links.getLast());
            assertThat(path.earliest()).isFalse();
        }
    }

    @Test
    void aLinkThatDoesNotBindTakesNoPlace() {
        BindingOracle rules = new BindingOracle(List.of(""), Map.of(), RetractingRun.WINDOW_MILLIS);
        try (RetractingRun run = new RetractingRun(JOB, rules, OPTIONS)) {
            run.link(List.of(new Link(AccountId.of(0), AccountId.of(1), 0, "merchant")));
            linkTwoStarsTwice(run, 20);
            run.retractPair(AccountId.of(0), AccountId.of(1), "");
            apply(run);

            assertThat(pathOfHubs(run, latest(run)).links()).hasSize(3);
            assertThat(pathOfHubs(run, latest(run).without(DOWNS)).links()).hasSize(3);
        }
    }

    @Test
    void whereTheHeightsLeadNowhereItSearches() {
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            linkTwoStarsTwice(run, 20);
            removeLinkOfHubs(run);
            CountingWindow window = latest(run).without(DOWNS);

            assertThat(pathOfHubs(run, window).links()).hasSize(3);
            assertThat(window.timesAsked(SEARCH)).isPositive();
        }
    }

    @Test
    void aSearchThatPassesItsLimitDoesNotCallThePathTooLong() {
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            linkTwoStarsTwice(run, 101_000);
            removeLinkOfHubs(run);

            assertThat(pathOfHubs(run, latest(run)).links()).hasSize(3);
            assertThatExceptionOfType(RingReader.PathOutOfReachException.class)
                    .isThrownBy(() -> pathOfHubs(run, latest(run).without(DOWNS)));
        }
    }

    /**
     * The hubs have too many links for a single search to get from the path's first gap to its last. The second gap has an account
     * that is cut off.
     */
    @Test
    void gapsThatAreFarApartAreCrossedOneByOne() {
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            linkTwoStarsTwice(run, 101_000);
            run.link(0, -1);
            run.link(1, -2);
            run.close(1);
            run.link(-2, -3);
            run.close(1);
            run.link(-1, 4);
            run.link(-3, 5);
            run.close(1);
            run.retractPair(AccountId.of(0), AccountId.of(-1), null);
            run.retractPair(AccountId.of(1), AccountId.of(-2), null);
            run.retractPair(AccountId.of(-2), AccountId.of(-3), null);
            run.retractPair(AccountId.of(2), AccountId.of(3), null);
            apply(run);

            Path path = checksOf(run, latest(run).without(DOWNS)).assertPath(AccountId.of(-1), AccountId.of(-3));

            assertThat(path.links()).hasSize(5);
        }
    }

    /** The hooks still lead along the chain, whose links have all expired. */
    @Test
    void aPathIsNotTooLongForAccountsThatHaveLeft() {
        int length = 2 * RingReader.MAX_PATH_LINKS;
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            run.link(LongStream.range(0, length)
                    .mapToObj(account -> new Link(AccountId.of(account), AccountId.of(account + 1), account, ""))
                    .toList());
            run.close(1);
            LongStream.range(1, 3L * length).forEach(leaf -> run.link(0, length + leaf));
            run.link(length, length + 1L);
            run.close(1);
            assertThat(Contraction.reader(latest(run))
                            .path(AccountId.of(0), AccountId.of(length))
                            .links())
                    .isNull();

            run.retractSeen(0, RetractingRun.WINDOW_MILLIS);
            apply(run);

            assertThat(checksOf(run, latest(run))
                            .assertPath(AccountId.of(0), AccountId.of(length))
                            .links())
                    .hasSize(2);
        }
    }

    /** A reader fetches only the first 10,000 hooks of a long path, and each of these chains loses another one. */
    @Test
    void aPathIsNotTooLongIfItsLostLinkLiesBeyondThoseThatWereFetched() {
        int length = 4 * RingReader.MAX_PATH_LINKS;
        long[] firsts = {1_000_000, 2_000_000, 3_000_000};
        try (RetractingRun run = new RetractingRun(JOB, OPTIONS)) {
            for (long first : firsts) {
                run.link(LongStream.range(first, first + length)
                        .mapToObj(account -> new Link(AccountId.of(account), AccountId.of(account + 1), 0, ""))
                        .toList());
            }
            run.close(1);
            for (long first : firsts) {
                long cut = first + length / 2 + first / 1_000_000;
                for (long account = first; account <= first + length; account += 20) {
                    run.link(account, first + (account <= cut ? 500_000 : 500_001));
                }
                run.retractPair(AccountId.of(cut), AccountId.of(cut + 1), null);
                run.link(first, first + length);
            }
            apply(run);

            SplitChecks checks = checksOf(run, latest(run));
            for (long first : firsts) {
                assertThat(checks.reader()
                                .path(AccountId.of(first), AccountId.of(first + length))
                                .links())
                        .hasSize(1);
            }
        }
    }

    @Test
    void aLongChainIsStillCalledTooLongAfterARemovalElsewhere() {
        int length = 3 * RingReader.MAX_PATH_LINKS / 2;
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS.withPartitions(1))) {
            LongStream.range(0, length).forEach(account -> run.link(account, account + 1));
            run.link(-1, -2);
            run.retractPair(AccountId.of(-1), AccountId.of(-2), null);
            apply(run);

            assertThat(Contraction.reader(latest(run)).path(AccountId.of(0), AccountId.of(length)))
                    .isEqualTo(new Path(true, null, true));
        }
    }

    /** Release 0.6.0 stored a bypass around a removed link, and no heights. */
    @Test
    void aStoredBypassNeedsNoSearch() {
        JobPlan plan = JobPlan.of(JOB, Map.of());
        JobPlan.Stage usual = plan.stages().getFirst();
        JobPlan.Stage stage = usual.withLoop(context -> context.window() == 4
                ? new BypassingHubs(usual.loop().create(context))
                : usual.loop().create(context));
        try (RetractingRun run = new RetractingRun(
                new JobPlan(plan.input(), List.of(stage), plan.declarations()), OPTIONS.withPartitions(1))) {
            linkTwoStarsTwice(run, 20);
            removeLinkOfHubs(run);
            assertThat(run.window()).isEqualTo(4);
            run.link(0, 0);
            run.close(1);
            CountingWindow window = latest(run).without(DOWNS);

            assertThat(pathOfHubs(run, window).links()).hasSize(3);
            assertThat(window.timesAsked(SEARCH)).isZero();
        }
    }

    /**
     * Checks that no path needs a search of the link store once the heights have spread. In a giant such a search may hit its limit,
     * so the need for one must be temporary.
     */
    static void assertNoneNeedsASearchOnceFloodsHaveEnded(RetractingRun run) {
        run.spare(1_000);
        IntStream.range(0, 3).forEach(_ -> run.close(40));
        CountingWindow window = latest(run);
        SplitChecks checks = checksOf(run, window);

        checks.now().rings().forEach((account, ring) -> checks.assertPath(account, ring.label()));

        assertThat(window.timesAsked(SEARCH)).as("the rounds of searches").isZero();
    }

    /**
     * Gives the hubs 0 and 1 {@code leaves} leaves each. It then links the hubs, and later the leaves 2 and 3. Returns the link
     * between the hubs.
     */
    private static Link linkTwoStarsTwice(RetractingRun run, int leaves) {
        run.link(LongStream.range(2, 2L * leaves + 2)
                .mapToObj(leaf -> new Link(AccountId.of(leaf % 2), AccountId.of(leaf), 0, ""))
                .toList());
        run.close(1);
        Link ofHubs = new Link(AccountId.of(0), AccountId.of(1), RetractingRun.WINDOW_MILLIS, "");
        run.link(List.of(ofHubs, new Link(AccountId.of(2), AccountId.of(3), ofHubs.time() + 1, "")));
        run.close(1);
        return ofHubs;
    }

    private static void removeLinkOfHubs(RetractingRun run) {
        run.retractPair(AccountId.of(0), AccountId.of(1), null);
        apply(run);
    }

    private static void apply(RetractingRun run) {
        do {
            assertThat(run.window()).isLessThan(100);
            run.close(1);
        } while (run.hasPending());
    }

    private static Path pathOfHubs(RetractingRun run, CountingWindow window) {
        return checksOf(run, window).assertPath(AccountId.of(0), AccountId.of(1));
    }

    private static History historyOf(RetractingRun run) {
        return Contraction.reader(latest(run)).history(AccountId.of(0), 10).orElseThrow();
    }

    private static CountingWindow latest(RetractingRun run) {
        return new CountingWindow(run.runner.open(run.window() - 1), 1 << 30);
    }

    private static SplitChecks checksOf(RetractingRun run, CountingWindow window) {
        return new SplitChecks(Contraction.reader(window), run.truth(run.window() - 2), run.truth(run.window() - 1));
    }

    /** Wraps a loop so that it stores a bypass as release 0.6.0 did: the link of the leaves 2 and 3 replaces that of the hubs. */
    private record BypassingHubs(Loop loop) implements Loop {
        @Override
        public void prepare(Rows batch) {
            loop.prepare(batch);
        }

        @Override
        public void entry(Superstep step) {
            loop.entry(step);
        }

        @Override
        public void step(Superstep step) {
            loop.step(step);
        }

        @Override
        public void finish(Finish finish) {
            loop.finish(finish);
            Rows bypass = new Rows(Bypasses.ARCHIVE.width());
            int row = bypass.add();
            for (int account = 0; account < Bypasses.TIME; account++) {
                bypass.set(
                        row,
                        account,
                        Keys.address(0, finish.table(Forest.ACCOUNTS).find(account)));
            }
            bypass.set(row, Bypasses.TIME, RetractingRun.WINDOW_MILLIS + 1);
            finish.archive(Bypasses.ARCHIVE).append(bypass);
        }
    }
}
