package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import dev.windlass.engine.local.LocalRunner;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a retraction, each figure of a history is right or null. */
class HistoryFiguresTest {
    private static final int TOO_LARGE_TO_COUNT = 33_000;

    @Test
    void aPartThatIsTooLargeToCountHasNoSizeAndIsNamedByOneOfItsOwnAccounts() {
        try (RetractingRun run = start()) {
            int main = TOO_LARGE_TO_COUNT;
            LongStream.range(0, main).filter(account -> account != 1).forEach(account -> run.link(1, account));
            LongStream.rangeClosed(1, main).forEach(account -> run.link(main, main + account));
            run.close(1);
            run.link(main, 1);
            run.close(1);
            assertThat(historyOf(run, 1).merges().getFirst().size()).isEqualTo(TOO_LARGE_TO_COUNT);

            retract(run, 0);

            History history = historyOf(run, 1);
            assertThat(history.earliest()).isFalse();
            assertThat(history.merges()).extracting(Merge::size).containsOnlyNulls();
            assertThat(history.merges()).extracting(Merge::label).containsExactly(AccountId.of(1));
        }
    }

    /** The first link's ends are ordered so that the account which is the part's label also becomes its root. */
    @Test
    void suchAPartIsNotNamedByAnIdThatHasTakenTheRowOfItsLabel() {
        var options = LocalRunner.Options.defaults().withPartitions(1).withKeptWindows(1);
        try (RetractingRun run = new RetractingRun(new Contraction(), options)) {
            int main = TOO_LARGE_TO_COUNT;
            List<AccountId> doomed = LongStream.range(0, main / 10)
                    .mapToObj(number -> AccountId.of(3L * main * number))
                    .toList();
            run.link(1, 0);
            run.close(1);
            LongStream.range(2, main).forEach(account -> run.link(1, account));
            LongStream.rangeClosed(1, main).forEach(account -> run.link(main, main + account));
            doomed.forEach(account -> run.link(account.key(), account.key()));
            run.close(1);
            run.link(main, 1);
            run.retractAccounts(doomed);
            IntStream.range(0, 3).forEach(_ -> run.close(1));
            assertThat(run.hasPending()).isFalse();
            IntStream.range(0, 2).forEach(_ -> run.close(1));

            run.link(main, 2 * main + 1);
            run.close(1);

            assertThat(Contraction.reader(run.runner.open(run.window() - 1))
                            .history(AccountId.of(1), 2)
                            .orElseThrow()
                            .merges())
                    .extracting(Merge::label)
                    .containsExactly(AccountId.of(2 * main + 1), AccountId.of(1));
        }
    }

    @Test
    void aRingDoesNotDateFromAnAccountThatHasLeftIt() {
        try (RetractingRun run = start()) {
            run.link(1, 1);
            run.close(1);
            run.link(1, 2);
            LongStream.range(3, 10).forEach(account -> run.link(2, account));
            run.close(1);
            assertThat(historyOf(run, 2).formedWindow()).isZero();

            retract(run, 1);

            assertThat(historyOf(run, 2).formedWindow()).isNull();
        }
    }

    @Test
    void aRingOfAccountsThatCameBackDatesFromTheirReturn() {
        try (RetractingRun run = start()) {
            run.link(1, 2);
            run.close(1);
            retract(run, 1);
            retract(run, 2);
            int back = run.window();
            run.link(1, 2);
            run.close(1);

            assertThat(historyOf(run, 1).formedWindow()).isEqualTo(back);
        }
    }

    /** It tries several ids, since they decide which of the two accounts becomes the root. */
    @ParameterizedTest
    @ValueSource(longs = {10, 11, 12, 13, 14, 15})
    void anAccountThatLosesItsOnlyLinkAndGetsAnotherInOneWindowIsNotNewThere(long account) {
        try (RetractingRun run = start()) {
            run.link(account, 1);
            run.close(1);
            // Once an account has been retracted, it exists only as long as it has a link.
            retract(run, account);
            run.link(account, 2);
            run.retractPair(AccountId.of(account), AccountId.of(2), null);
            run.close(1);
            assertThat(run.hasPending()).isTrue();
            run.link(account + 100, account);
            run.close(1);
            assertThat(run.hasPending()).isFalse();

            History history = historyOf(run, account);
            assertThat(history.formedWindow()).isNull();
            assertThat(history.merges()).extracting(Merge::label).containsExactly(AccountId.of(account + 100));
        }
    }

    private static RetractingRun start() {
        return new RetractingRun(
                new Contraction(), LocalRunner.Options.defaults().withPartitions(2));
    }

    private static void retract(RetractingRun run, long account) {
        run.retractAccount(AccountId.of(account));
        do {
            run.close(1);
        } while (run.hasPending());
    }

    private static History historyOf(RetractingRun run, long account) {
        return Contraction.reader(run.runner.open(run.window() - 1))
                .history(AccountId.of(account), 1)
                .orElseThrow();
    }
}
