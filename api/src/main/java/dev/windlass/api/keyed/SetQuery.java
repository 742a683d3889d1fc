package dev.windlass.api.keyed;

import static dev.windlass.api.KeyedRows.ABSENT;

import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads one key's set in a published window, a page at a time. A request has the key and the member at which to go on.
 * An answer has a row for each value, and a last row with the member at which the next page starts.
 */
record SetQuery<K, V>(SetStore<K, V> store) implements Query.Handler {
    private static final int REQUEST_WIDTH = 2;

    /** The field of a request that holds the member, which is ABSENT for the first page. */
    private static final int FROM = 1;

    private static final int PAGE_BYTES = 256 << 10;

    Set<V> ask(PublishedWindow window, K key) {
        Set<V> values = new HashSet<>();
        long from = ABSENT;
        do {
            Rows request = new Rows(REQUEST_WIDTH);
            request.set(store.keyCodec.add(key, request), FROM, from);
            Rows page = window.ask(store.query, request).getFirst();
            for (int row = 0; row < page.size() - 1; row++) {
                values.add(store.valueCodec.read(page, row));
            }
            from = page.get(page.size() - 1, 0);
        } while (from != ABSENT);
        return values;
    }

    @Override
    public Rows answer(Rows request, PartitionView state) {
        LinkedSets<V> sets = new LinkedSets<>(store, state::table);
        int from = (int) request.get(0, FROM);
        int member = from == ABSENT ? sets.first(sets.findKey(request, 0)) : from;
        Rows page = new Rows(LinkedSets.VALUE_WIDTH);
        for (; member != ABSENT && page.encodedBytes() < PAGE_BYTES; member = sets.next(member)) {
            sets.copyValue(member, page);
        }
        page.add(member);
        return page;
    }
}
