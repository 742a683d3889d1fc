package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.read.LinkReader.FullAccount;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ids that begin with 1 have a cap of 3. */
class DoubtfulAccountsTest {
    private static final int BACKUP = 4;
    private static final int RETRACTING = 16;

    /** The first cluster has no time to spare for some windows, and the replay always has. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyIdThatASlowerClusterHasFilledIsListed(int seed) {
        try (RetractingRun first = newRun(1 + seed % 3);
                RetractingRun replay = newRun(1 + seed % 3)) {
            int differences = 0;
            Random forFirst = new Random(Keys.mix(seed));
            Random forReplay = new Random(Keys.mix(seed));
            for (int window = 0; window < BACKUP + RETRACTING + 4; window++) {
                first.spare(window >= BACKUP && window % 8 < 6 ? 0 : 1_000);
                replay.runner.setReplaying(window >= BACKUP);
                runWindow(first, forFirst);
                runWindow(replay, forReplay);
                BindingChecks.assertExact(replay, window, new Random(seed));

                Map<AccountId, Long> differing = byId(readerOf(first).fullAccounts());
                differing
                        .keySet()
                        .removeAll(byId(readerOf(replay).fullAccounts()).keySet());
                assertThat(byId(readerOf(replay).doubtfulAccounts()).keySet()).containsAll(differing.keySet());
                differences += differing.size();
            }
            assertThat(differences).isPositive();
            assertThat(byId(readerOf(first).doubtfulAccounts())).isEmpty();
        }
    }

    @Test
    void onlyAnIdThatWouldPassItsCapWithWhatTheReplayRemovedIsListed() {
        try (RetractingRun run = newRun(2)) {
            IntStream.range(10, 14).forEach(id -> IntStream.range(0, 2).forEach(other -> run.link(id, 200 + other)));
            run.close(1);
            run.retractPair(AccountId.of(10), AccountId.of(200), null);
            run.close(1);
            run.close(5);
            run.retractPair(AccountId.of(11), AccountId.of(200), null);
            run.close(1);

            run.runner.setReplaying(true);
            run.retractPair(AccountId.of(12), AccountId.of(200), null);
            run.close(5);
            // The repeat makes the cluster count these ids again while they are within their caps.
            IntStream.range(10, 13).forEach(id -> IntStream.of(201, 202).forEach(other -> run.link(id, other)));
            run.close(5);
            IntStream.range(10, 12).forEach(id -> run.link(id, 203));
            run.retractPair(AccountId.of(13), AccountId.of(200), null);
            run.close(5);

            run.runner.setReplaying(false);
            IntStream.of(202, 203).forEach(other -> run.link(13, other));
            run.close(5);
            assertThat(byId(readerOf(run).doubtfulAccounts())).isEqualTo(Map.of(AccountId.of(11), 6L));
        }
    }

    @Test
    void soIsOneThatBecomesFullWhileTheReplayIsSlowOverARetraction() {
        try (RetractingRun run = newRun(2)) {
            run.runner.setReplaying(true);
            IntStream.range(200, 204).forEach(other -> run.link(10, other));
            IntStream.range(200, 203).forEach(other -> run.link(11, other));
            run.close(5);
            run.retractPair(AccountId.of(11), AccountId.of(200), null);
            run.close(5);
            run.spare(0);
            run.link(11, 203);
            run.close(5);

            assertThat(byId(readerOf(run).fullAccounts())).containsOnlyKeys(AccountId.of(10), AccountId.of(11));
            assertThat(byId(readerOf(run).doubtfulAccounts())).isEqualTo(Map.of(AccountId.of(11), 2L));
        }
    }

    /** A faster cluster has deleted 10 and 11 before their new links, so that those bind there. */
    @Test
    void soIsAFullOneThatALinkKeepsWhileTheReplayIsSlowOverItsRetraction() {
        try (RetractingRun run = newRun(2)) {
            IntStream.range(10, 15).forEach(id -> IntStream.range(200, 204).forEach(other -> run.link(id, other)));
            run.close(5);
            run.runner.setReplaying(true);
            IntStream.range(10, 13).forEach(id -> run.retractAccount(AccountId.of(id)));
            run.close(5);
            run.spare(0);
            // No cluster can have deleted this one before the window's end.
            run.link(12, 300);
            run.close(5);
            run.link(10, 301);
            run.close(5);
            run.spare(1_000);
            run.link(302, 11);
            run.close(5);
            run.link(13, 303);
            run.close(5);

            assertThat(byId(readerOf(run).fullAccounts())).hasSize(5);
            assertThat(byId(readerOf(run).doubtfulAccounts()))
                    .isEqualTo(Map.of(AccountId.of(10), 3L, AccountId.of(11), 4L));
        }
    }

    private static void runWindow(RetractingRun run, Random random) {
        IntStream.range(0, 20).forEach(_ -> run.link(100 + random.nextInt(100), 200 + random.nextInt(40)));
        if (run.window() >= BACKUP - 1 && run.window() < BACKUP + RETRACTING) {
            long from = (long) random.nextInt(run.window()) * WINDOW_MILLIS;
            run.retractAccount(AccountId.of(100 + random.nextInt(100)));
            run.retractAccount(AccountId.of(200 + random.nextInt(40)));
            if (random.nextInt(3) == 0) {
                run.retractSeen(from, from + WINDOW_MILLIS);
            }
        }
        run.close(5);
    }

    private static RetractingRun newRun(int partitions) {
        BindingOracle rules = new BindingOracle(List.of(), Map.of("1", 3), WINDOW_MILLIS);
        RetractingRun run = new RetractingRun(
                JobPlan.of(new Contraction(), rules.parameters()),
                rules,
                Harness.REPEATABLE.withPartitions(partitions));
        run.spare(1_000);
        return run;
    }

    private static LinkReader readerOf(RetractingRun run) {
        return Contraction.linkReader(run.runner.open(run.window() - 1L));
    }

    private static Map<AccountId, Long> byId(Iterator<List<FullAccount>> pages) {
        Map<AccountId, Long> windows = new HashMap<>();
        pages.forEachRemaining(page -> page.forEach(each -> windows.put(each.account(), each.window())));
        return windows;
    }
}
