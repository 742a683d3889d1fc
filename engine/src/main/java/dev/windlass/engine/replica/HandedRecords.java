package dev.windlass.engine.replica;

import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The records that an owner has handed to a standby, until they are applied. Any may be missing, since the ledgers have them all. */
final class HandedRecords {
    /**
     * The most records that are kept. A window with more passes is large, and reading a ledger adds little to its time.
     */
    private static final int MAX_RECORDS = 4;

    private final NavigableMap<Long, Logged> byStart = new TreeMap<>();

    void add(Logged record) {
        byStart.put(record.span().start(), record);
        if (byStart.size() > MAX_RECORDS) {
            byStart.pollFirstEntry();
        }
    }

    /** Forgets all records, and returns those from a position on if they are exactly the rest of a journal. */
    Optional<List<Logged>> takeRestOf(JournalView journal, long position) {
        List<Logged> records = List.copyOf(byStart.tailMap(position).values());
        byStart.clear();
        long reached = position;
        for (Logged record : records) {
            if (!journal.holds(record.span())
                    || journal.hasEntriesIn(new Span(reached, record.span().start()))) {
                return Optional.empty();
            }
            reached = record.span().end();
        }
        return journal.hasEntriesIn(new Span(reached, Long.MAX_VALUE)) ? Optional.empty() : Optional.of(records);
    }
}
