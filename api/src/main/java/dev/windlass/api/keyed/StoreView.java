package dev.windlass.api.keyed;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * A {@link Store} as one published window left it. Any thread may call it, and calls block as those of {@link
 * PublishedWindow} do.
 *
 * @param <K> the type of key
 * @param <V> the type of value
 */
public final class StoreView<K, V> {
    private final Store<K, V> store;
    private final PublishedWindow window;

    StoreView(Store<K, V> store, PublishedWindow window) {
        this.store = store;
        this.window = window;
    }

    public Optional<V> get(K key) {
        Rows request = new Rows(StoreQueries.REQUEST_WIDTH);
        request.set(store.pairs.keys().add(key, request), StoreQueries.WINDOW, window.window());
        Rows answer = window.ask(store.lookup, request).getFirst();
        return answer.isEmpty() ? Optional.empty() : Optional.of(store.pairs.value(answer, 0));
    }

    /** Hands over every key and its value, in any order. Only a page of them is in memory at a time. */
    public void forEach(BiConsumer<? super K, ? super V> action) {
        for (int partition = 0; partition < window.partitions(); partition++) {
            for (int slot = 0; slot != StoreQueries.END; ) {
                Rows request = new Rows(StoreQueries.REQUEST_WIDTH);
                request.add(Keys.address(partition, slot), window.window());
                Rows page = window.ask(store.scan, request).getFirst();
                for (int row = 0; row < page.size() - 1; row++) {
                    action.accept(store.pairs.key(page, row), store.pairs.value(page, row));
                }
                slot = (int) page.get(page.size() - 1, 0);
            }
        }
    }

    public Map<K, V> toMap() {
        Map<K, V> all = new HashMap<>();
        forEach(all::put);
        return all;
    }
}
