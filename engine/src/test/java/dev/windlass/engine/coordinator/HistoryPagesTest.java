package dev.windlass.engine.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.wire.StoredFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Any voter may coordinate next, and one of release 0.3.0 reads only the plain form of a page. */
class HistoryPagesTest {
    private static final byte PLAIN = 10;
    private static final byte PACKED = 11;

    private static final StoredFormat<Report> REPORTS = new StoredFormat<>("report", Report.class, "Report");

    /** Release 0.3.0 sends no field 50, {@code keeping}. */
    private static final Report OLD = REPORTS.decode(new byte[] {PLAIN});

    private static final Report NEW = REPORTS.decode(new byte[] {PLAIN, (byte) 0x92, 3, 2, 8, 2});

    private final Fibers fibers = new Fibers(new ThreadScheduler(1), 3);
    private final Store store = new Store();
    private HistoryPages pages = new HistoryPages(fibers, store, 1);
    private History history = History.EMPTY.with(commit(0), Version.endOf(0));

    @Test
    void pagesArePlainUntilEveryVoterHasReportedFromALaterRelease() {
        assertThat(versionOfNextPage(NEW, NEW, OLD)).isEqualTo(PLAIN);
        assertThat(versionOfNextPage(OLD, NEW, NEW)).isEqualTo(PLAIN);
        assertThat(versionOfNextPage(NEW, NEW)).as("with a silent voter").isEqualTo(PLAIN);

        assertThat(versionOfNextPage(NEW, NEW, NEW)).isEqualTo(PACKED);
        assertThat(versionOfNextPage(NEW, NEW)).as("with a voter lost since").isEqualTo(PACKED);

        pages = new HistoryPages(fibers, store, 1);
        assertThat(LongStream.rangeClosed(0, history.published()))
                .allMatch(window -> fibers.enter(() -> pages.find(history, window, _ -> true))
                        .equals(Optional.of(commit(window))));
    }

    @Test
    void aSuccessorWithASilentVoterPacksOnlyIfItHasReadAPackedPage() {
        assertThat(versionOfNextPage(NEW, NEW, OLD)).isEqualTo(PLAIN);
        pages = new HistoryPages(fibers, store, 1);
        assertThat(versionOfNextPage(NEW, NEW)).isEqualTo(PLAIN);

        assertThat(versionOfNextPage(NEW, NEW, NEW)).isEqualTo(PACKED);
        pages = new HistoryPages(fibers, store, 1);
        var _ = fibers.enter(() -> pages.find(history, history.published() - 1, _ -> true));
        assertThat(versionOfNextPage(NEW, NEW)).isEqualTo(PACKED);
    }

    /** The reports are those of the first of three voters. */
    private byte versionOfNextPage(Report... reports) {
        Roster roster = new Roster(() -> 0, Lineup.of(3), -1, Directive.Starvation.NONE);
        IntStream.range(0, reports.length).forEach(voter -> roster.hear(voter, reports[voter]));
        long window = history.published() + 1;
        history = fibers.enter(() -> pages.tidy(history.with(commit(window), Version.endOf(window)), roster));
        return List.copyOf(store.values.values()).getLast().value()[0];
    }

    private static Commit commit(long window) {
        return new Commit(window, window, 1, 1, List.of(new Commit.Total("accounts", window)), 0, 0, 0, 0, null);
    }

    private static final class Store implements Metadata {
        final Map<String, Versioned> values = new LinkedHashMap<>();

        @Override
        public CompletableFuture<Optional<Versioned>> read(String key) {
            return completedFuture(Optional.ofNullable(values.get(key)));
        }

        @Override
        public CompletableFuture<Boolean> compareAndSet(String key, int expectedVersion, byte[] value) {
            return completedFuture(values.putIfAbsent(key, new Versioned(value, 0)) == null);
        }

        @Override
        public CompletableFuture<Void> delete(String key) {
            throw new AssertionError("No window expires");
        }
    }
}
