package dev.windlass.service.lists;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;

/**
 * The links that a replay lets pass the deny-list: those that are before the {@linkplain DenyDates date} of every entry that they name.
 * An entry that spares nothing has the date 0.
 */
record SparedLinks(Map<String, Long> accounts, Map<String, Long> prefixes) implements AccountFilter.Sparing {
    static final SparedLinks NONE = new SparedLinks(Map.of(), Map.of());

    /** {@code dateOf} is given each entry, and whether it is a prefix. */
    static SparedLinks of(DenyList.Entries list, ToLongBiFunction<String, Boolean> dateOf) {
        SparedLinks spared = new SparedLinks(new HashMap<>(), new HashMap<>());
        list.accounts().forEach(account -> spared.accounts.put(account, dateOf.applyAsLong(account, false)));
        list.prefixes().forEach(prefix -> spared.prefixes.put(prefix, dateOf.applyAsLong(prefix, true)));
        return spared;
    }

    long firstDate() {
        return Stream.concat(accounts.values().stream(), prefixes.values().stream())
                .filter(date -> date > 0)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    @Override
    public boolean spares(Rows links, int row) {
        long time = LinkRows.time(links, row);
        return !(accounts.isEmpty() && prefixes.isEmpty())
                && spares(LinkEnd.SRC.id(links, row).toString(), time)
                && spares(LinkEnd.DST.id(links, row).toString(), time);
    }

    private boolean spares(String id, long time) {
        for (int length = prefixes.isEmpty() ? 0 : id.length(); length > 0; length--) {
            if (prefixes.getOrDefault(id.substring(0, length), Long.MAX_VALUE) <= time) {
                return false;
            }
        }
        return time < accounts.getOrDefault(id, Long.MAX_VALUE);
    }
}
