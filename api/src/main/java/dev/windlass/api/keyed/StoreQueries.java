package dev.windlass.api.keyed;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;

/** What a partition answers about a {@link Store}. A request is one row, and an answer holds {@link Pairs}. */
final class StoreQueries {
    static final int REQUEST_WIDTH = 2;

    /** The field of a request that holds the window. */
    static final int WINDOW = 1;

    /** In place of the slot at which the next page starts. */
    static final int END = -1;

    private static final int PAGE_BYTES = 1 << 20;

    /** Keys that have no value in the window add no bytes. */
    private static final int PAGE_SLOTS = 1 << 17;

    private StoreQueries() {}

    /** Answers a key with its pair, or with nothing. */
    record Lookup<K, V>(Store<K, V> store) implements Query.Handler {
        @Override
        public Rows answer(Rows request, PartitionView state) {
            Page<K, V> page = new Page<>(store, request, state);
            page.add(page.table.find(request.get(0, 0), request.bytes(), 0, request.bytesLength(0)));
            return page.pairs;
        }
    }

    /** Answers the address of a slot with the pairs from there on. A last row tells where the next page starts. */
    record Scan<K, V>(Store<K, V> store) implements Query.Handler {
        @Override
        public Rows answer(Rows request, PartitionView state) {
            Page<K, V> page = new Page<>(store, request, state);
            int slot = Keys.addressIndex(request.get(0, 0));
            int end = slot + Math.min(page.table.size() - slot, PAGE_SLOTS);
            while (slot < end && page.pairs.encodedBytes() < PAGE_BYTES && !state.shouldEndPageBefore(slot)) {
                page.add(slot++);
            }
            page.pairs.add(slot < page.table.size() ? slot : END);
            return page.pairs;
        }
    }

    private static final class Page<K, V> {
        final TableView table;
        final Rows pairs;
        private final Store<K, V> store;
        private final Cells<V> cells;

        Page(Store<K, V> store, Rows request, PartitionView state) {
            this.store = store;
            this.table = state.table(store.table);
            this.pairs = new Rows(store.pairs.width());
            this.cells = new Cells<>(
                    store.values(),
                    readOnly(table),
                    readOnly(state.table(store.chunks)),
                    store.stampOf(request.get(0, WINDOW)));
        }

        void add(int slot) {
            V value = cells.get(slot);
            if (value != null) {
                int row = pairs.add(table.get(slot, 0));
                pairs.appendBytesOf(table, slot);
                store.pairs.addValue(value, pairs, row);
            }
        }

        private static Cells.Area readOnly(TableView view) {
            return new Cells.Area(view, view::find, (_, _, _) -> {
                throw new IllegalStateException("A published window cannot be changed");
            });
        }
    }
}
