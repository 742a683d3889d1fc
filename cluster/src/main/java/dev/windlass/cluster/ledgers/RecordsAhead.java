package dev.windlass.cluster.ledgers;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Reads the ledgers' catalog records for one round of work on {@link DueLedgers}, a hundred at a time. After a start of
 * all nodes, a read for each copy would be most of the voters' work. A record that changes afterwards asks its holders
 * for another check.
 */
final class RecordsAhead {
    private static final int AT_ONCE = 100;

    private final Catalog catalog;
    private final DueLedgers due;
    private final Map<Long, Versioned<LedgerMetadata>> records = new HashMap<>();
    private final Set<Long> asked = new HashSet<>();

    RecordsAhead(Catalog catalog, DueLedgers due) {
        this.catalog = catalog;
        this.due = due;
    }

    Versioned<LedgerMetadata> take(long ledgerId) throws IOException, InterruptedException {
        Optional<Versioned<LedgerMetadata>> found = find(ledgerId);
        return found.isPresent() ? found.get() : Futures.await(catalog.read(ledgerId));
    }

    private synchronized Optional<Versioned<LedgerMetadata>> find(long ledgerId) throws InterruptedException {
        if (!asked.contains(ledgerId)) {
            List<Long> next = Stream.concat(Stream.of(ledgerId), due.peek(AT_ONCE).stream())
                    .filter(asked::add)
                    .toList();
            try {
                records.putAll(Futures.await(catalog.readFound(next)));
            } catch (IOException _) {
                // Each record is then read by itself, so that a damaged one holds up no other.
            }
        }
        return Optional.ofNullable(records.remove(ledgerId));
    }
}
