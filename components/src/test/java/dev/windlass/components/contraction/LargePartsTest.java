package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.knownbugs.KnownBug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LargePartsTest {
    private static final int PART = 33_000;

    private static final History HISTORY = historyAfterARetraction();

    @Test
    @KnownBug(fails = "the size of a large part")
    void aLargePartOfAHistoryHasTheSizeThatIsLeftOfIt() {
        assertThat(HISTORY.merges().getFirst().size())
                .as("the size of a large part")
                .isEqualTo(PART - 1);
    }

    @Test
    void suchAHistoryDoesNotPassForExact() {
        assertThat(HISTORY.earliest()).isFalse();
    }

    private static History historyAfterARetraction() {
        try (RetractingRun run = new RetractingRun(
                new Contraction(), LocalRunner.Options.defaults().withThreads(1).withPartitions(2))) {
            LongStream.range(1, PART).forEach(account -> run.link(0, account));
            LongStream.rangeClosed(1, PART).forEach(account -> run.link(PART, PART + account));
            run.close(1);
            run.link(0, PART);
            run.close(1);
            run.retractAccount(AccountId.of(7));
            do {
                run.close(1);
            } while (run.hasPending());

            return Contraction.reader(run.runner.open(run.window() - 1))
                    .history(AccountId.of(0), 1)
                    .orElseThrow();
        }
    }
}
