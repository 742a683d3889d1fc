package dev.windlass.engine.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShortcutsTest {
    private final Shortcuts shortcuts = new Shortcuts();
    private final List<CompletableFuture<Rows>> walks = new ArrayList<>();

    @Test
    void aRowThatComesOftenIsWalkedOnceInEachWindow() {
        assertThat(endOf(0, "query", 7)).isNull();
        assertThat(endOf(0, "query", 7)).isNull();
        for (long window = 0; window < 3; window++) {
            for (int time = 0; time < 100; time++) {
                assertThat(endOf(window, "query", 7)).isSameAs(walks.get((int) window));
                assertThat(endOf(window, "query", 100 * (window + 1) + time)).isNull();
            }
        }
        assertThat(endOf(2, "other query", 7)).isNotSameAs(walks.get(2));
    }

    @Test
    void allWaitForOneWalkUntilItFails() {
        IntStream.range(0, 3).forEach(_ -> {
            var _ = endOf(0, "query", 7);
        });
        assertThat(endOf(0, "query", 7)).isSameAs(walks.getFirst());

        walks.getFirst().completeExceptionally(new IllegalStateException());
        assertThat(endOf(0, "query", 7)).isSameAs(walks.get(1));
    }

    private CompletableFuture<Rows> endOf(long window, String query, long address) {
        Rows row = new Rows(1);
        row.add(address);
        return shortcuts.endOf(window, query, row, 0, _ -> {
            walks.add(new CompletableFuture<>());
            return walks.getLast();
        });
    }
}
