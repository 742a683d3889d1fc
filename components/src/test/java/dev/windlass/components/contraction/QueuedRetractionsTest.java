package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Retractions of many windows wait for room. They are then marked together, with the outcome of one after the other. */
class QueuedRetractionsTest {
    private static final int WINDOWS = 30;
    private static final int ACCOUNTS = 150;

    static IntStream seeds() {
        return IntStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyShareOneScan(int seed) {
        Random random = new Random(seed);
        try (RetractingRun run = new RetractingRun(
                new Contraction(), LocalRunner.Options.defaults().withPartitions(2))) {
            run.runner.setSpare(
                    new PassHeadroom(Long.MAX_VALUE, 0, Long.MAX_VALUE, _ -> Integer.MAX_VALUE, /* isBehind= */ false));
            while (run.window() < WINDOWS) {
                // A hub that is busy only in some windows has its sightings in two places.
                random.ints(random.nextBoolean() ? 3 : 60, 1, ACCOUNTS).forEach(other -> run.link(0, other));
                random.ints(15, 1, ACCOUNTS).forEach(account -> run.link(account, account + 1));
                long from = random.nextLong(run.window() + 1) * WINDOW_MILLIS;
                run.retractSeen(from, from + random.nextLong(1, 4) * WINDOW_MILLIS);
                run.retractPair(AccountId.of(0), AccountId.of(random.nextInt(ACCOUNTS)), null);
                run.retractAccount(AccountId.of(random.nextInt(1, ACCOUNTS)));
                run.close(1);
            }

            run.runner.setSpare(PassHeadroom.UNLIMITED);
            while (new RetractionReader(run.runner.open(run.window() - 1)).appliedInAll() < 3 * WINDOWS) {
                assertThat(run.window()).isLessThan(WINDOWS + 3);
                run.close(1);
            }
            SplitChecks.assertExact(run, run.window() - 1, random);
            IntStream.range(0, ACCOUNTS).mapToObj(AccountId::of).forEach(account -> assertFirstSightings(run, account));
        }
    }

    private static void assertFirstSightings(RetractingRun run, AccountId account) {
        Map<AccountId, Long> firsts = run.truth(run.window() - 1).links().stream()
                .filter(link -> link.src().equals(account) || link.dst().equals(account))
                .collect(Collectors.toMap(
                        link -> link.src().equals(account) ? link.dst() : link.src(), Link::time, Math::min));

        assertThat(Contraction.linkReader(run.runner.open(run.window() - 1)).links(account, null, 1_000, null).stream()
                        .flatMap(page -> page.links().stream())
                        .collect(Collectors.toMap(link -> link.neighbour(), link -> link.time())))
                .isEqualTo(firsts);
    }
}
