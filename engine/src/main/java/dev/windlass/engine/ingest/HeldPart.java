package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.loop.Shelf;
import dev.windlass.engine.memory.MemoryAccount;
import java.util.function.Supplier;

/**
 * A {@link Part} in a backlog, whose rows are in the heap or on a shelf.
 *
 * @param position that of the part's record in the journal
 * @param heapBytes what its rows take in the heap, which is 0 if they are on a shelf
 */
record HeldPart(
        long position,
        long firstWindow,
        long lastWindow,
        int records,
        long rowBytes,
        long heapBytes,
        Supplier<Rows> rows) {
    static HeldPart inHeap(long position, Part part, MemoryAccount memory) {
        return of(position, part, memory.sizeOf(part.rows()), part::rows);
    }

    static HeldPart onShelf(long position, Part part, Shelf shelf) {
        Shelf.Ticket ticket = shelf.put(part.rows());
        return of(position, part, 0, () -> shelf.get(ticket));
    }

    boolean isOnShelf() {
        return heapBytes == 0;
    }

    boolean isBundle() {
        return firstWindow < lastWindow;
    }

    Part part() {
        return new Part(firstWindow, lastWindow, rows.get());
    }

    private static HeldPart of(long position, Part part, long heapBytes, Supplier<Rows> rows) {
        return new HeldPart(
                position,
                part.firstWindow(),
                part.lastWindow(),
                part.rows().size(),
                part.rows().encodedBytes(),
                heapBytes,
                rows);
    }
}
