package dev.windlass.service.lists;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.AccountId;
import dev.windlass.fixtures.MemoryLedgers;
import dev.windlass.fixtures.MemoryMetadata;
import dev.windlass.server.http.User;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WatchlistSweeperTest {
    private final MemoryMetadata metadata = new MemoryMetadata();
    private final MemoryLedgers ledgers = new MemoryLedgers();
    private final Watchlists writer = new Watchlists(metadata.fromAnotherNode(), ledgers);
    private final Watchlists voter = new Watchlists(metadata, ledgers);
    private final WatchlistSweeper sweeper = new WatchlistSweeper(voter, () -> true);

    @Test
    void aBlankLedgerGoesThoughNoListChangesAgainAndTheFirstLooksFail() {
        add(1);
        long blank = ledgers.create("server.watchlists").join().id();
        AtomicInteger looks = new AtomicInteger();
        WatchlistSweeper cutOffAtFirst = new WatchlistSweeper(voter, () -> {
            metadata.cutOff = looks.incrementAndGet() <= 3;
            if (looks.get() == 6) {
                Thread.currentThread().interrupt();
            }
            return looks.get() < 6;
        });

        cutOffAtFirst.lookEvery(Duration.ofMillis(1));

        assertThat(ledgers.stored).doesNotContainKey(blank);
        assertThat(accounts()).isEqualTo(1);
    }

    @Test
    void changesThatAreEachSeenOnceDoNotStartAgain() {
        for (int account = 1; account <= 3; account++) {
            ledgers.afterWriting.set(sweeper::look);
            add(account);
        }

        assertThat(voter.index().sweeps()).isZero();
        assertThat(accounts()).isEqualTo(3);
    }

    @Test
    void aWriterThatIsPausedWhileItsLedgerIsSweptLosesNothing() {
        add(1);
        ledgers.afterWriting.set(() -> {
            sweeper.look();
            sweeper.look();
            assertThat(ledgers.stored).hasSize(1);
        });
        add(2);

        assertThat(accounts()).isEqualTo(2);
        assertThat(ledgers.stored).hasSize(1);
    }

    private void add(int account) {
        writer.add(new User("ann", false), "team", Set.of(AccountId.of(account)), () -> 1, new LongSummaryStatistics());
    }

    private int accounts() {
        return voter.read("team", new LongSummaryStatistics())
                .orElseThrow()
                .accounts()
                .size();
    }
}
