package dev.windlass.components.common;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import java.nio.ByteBuffer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A request that asks about each of some addresses once, or once for each window in which it is wanted.
 *
 * @param request rows of an address, the row's own number, and any {@linkplain LabelQueries#WINDOW window}
 * @param numbers for each given address, the number of its row
 */
@SuppressWarnings("ArrayRecordComponent") // Arrays would break equals(), but this record is never compared.
record DistinctAddresses(Rows request, int[] numbers) {
    /** Builds a request for {@code count} addresses. If {@code windows} is null, all are asked about in the window that is being read. */
    static DistinctAddresses of(int count, IntToLongFunction addresses, @Nullable IntToLongFunction windows) {
        Rows keys = new Rows(1, count);
        ByteBuffer window = ByteBuffer.allocate(Long.BYTES);
        for (int index = 0; index < count; index++) {
            keys.add(addresses.applyAsLong(index));
            if (windows != null) {
                keys.appendBytes(window.putLong(0, windows.applyAsLong(index)).array(), 0, Long.BYTES);
            }
        }
        KeyedRows request = new KeyedRows(windows == null ? 2 : LabelQueries.WINDOW + 1);
        request.reserve(count);
        int[] numbers = request.insertKeysOf(keys);
        for (int index = 0; index < count; index++) {
            request.set(numbers[index], 1, numbers[index]);
            if (windows != null) {
                request.set(numbers[index], LabelQueries.WINDOW, windows.applyAsLong(index));
            }
        }
        return new DistinctAddresses(request.rows(), numbers);
    }
}
