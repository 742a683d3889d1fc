package dev.windlass.engine.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.wire.StoredFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryPagesTest {
    private static final byte PACKED = 11;
    private static final StoredFormat<HistoryPage> PLAIN = new StoredFormat<>("page", HistoryPage.class, "HistoryPage");

    private final Fibers fibers = new Fibers(new ThreadScheduler(1), 3);
    private final Store store = new Store();
    private HistoryPages pages = new HistoryPages(fibers, store, 1);
    private History history = History.EMPTY.with(commit(0), Version.endOf(0));

    @Test
    void pagesAreStoredPackedAndReadBesidePlainOnes() {
        for (int window = 1; window <= 3; window++) {
            History longer = history.with(commit(window), Version.endOf(window));
            history = fibers.enter(() -> pages.tidy(longer));
        }
        assertThat(store.values.values()).hasSize(3).allMatch(page -> page.value()[0] == PACKED);

        store.values.replace("history-0", new Metadata.Versioned(PLAIN.encode(new HistoryPage(List.of(commit(0)))), 0));
        pages = new HistoryPages(fibers, store, 1);

        assertThat(LongStream.rangeClosed(0, history.published()))
                .allMatch(window -> fibers.enter(() -> pages.find(history, window, _ -> true))
                        .equals(Optional.of(commit(window))));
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
