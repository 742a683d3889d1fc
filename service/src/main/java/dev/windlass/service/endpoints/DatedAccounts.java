package dev.windlass.service.endpoints;

import dev.windlass.components.link.AccountIds;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.input.JsonValues;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** A body with accounts, and perhaps a time for each.  */
final class DatedAccounts {
    /** How many copies of the rows are in the heap: the rows themselves, and their frame on its way to another node. */
    private static final int COPIES = 2;

    /** The bytes of a row's fields, its offset and its header. */
    private static final int BYTES_PER_ROW = 32;

    final List<AccountIds> slices = new ArrayList<>();

    @Nullable
    LongList times;

    /** {@code otherFields} reads any further fields of the body. */
    DatedAccounts(Call call, Map<String, Consumer<JsonParser>> otherFields) {
        Map<String, Consumer<JsonParser>> readers = new HashMap<>(otherFields);
        readers.put("accounts", ids -> slices.addAll(Accounts.readIds(ids)));
        readers.put("times", array -> times = NumberLists.read("times", array, JsonValues::time));
        call.jsonFields(readers);
        if (slices.isEmpty()) {
            throw Problem.badRequest("The body needs the field accounts");
        }
        if (times != null
                && times.size() != slices.stream().mapToInt(AccountIds::size).sum()) {
            throw Problem.badRequest("times must have one time for each of the accounts");
        }
    }

    /** Takes the memory for a row of input for each account, with {@code extraBytes} beside its id. */
    void holdRoomForRows(Call call, int extraBytes) {
        long bytes = slices.stream()
                .mapToLong(ids -> (long) ids.size() * (BYTES_PER_ROW + extraBytes)
                        + ids.rows().bytesOffset(ids.size()))
                .sum();
        // One more copy, since an array that grows exists twice for a moment.
        call.room().holdOnly((COPIES + 1) * bytes);
    }
}
