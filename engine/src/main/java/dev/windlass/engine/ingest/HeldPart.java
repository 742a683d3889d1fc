package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.loop.Shelf;
import dev.windlass.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * A {@link Part} in a backlog, whose rows are in the heap or on a shelf.
 *
 * @param position that of the part's record in the journal
 * @param firstRow where its rows begin among the window's in that record, if they are a piece of those
 * @param heapBytes what its rows take in the heap, which is 0 if they are on a shelf
 */
record HeldPart(
        long position,
        int firstRow,
        long firstWindow,
        long lastWindow,
        int records,
        long rowBytes,
        long heapBytes,
        Supplier<Rows> rows) {
    /** Below this, a copy costs more than the room that it saves is worth. */
    private static final double TOLERATED_WASTE = 1.3;

    static HeldPart inHeap(long position, Part part, MemoryAccount memory) {
        return of(position, part, memory.sizeOf(part.rows()), part::rows);
    }

    /** Like {@link #inHeap}, but in pieces if the rows would otherwise leave much of the collector's regions empty. */
    static List<HeldPart> compactly(long position, Part part, MemoryAccount memory) {
        Rows rows = part.rows();
        if (part.isBundle()
                || rows.encodedBytes() < memory.smallArrayBytes()
                || memory.sizeOf(rows) < TOLERATED_WASTE * rows.encodedBytes()) {
            return List.of(inHeap(position, part, memory));
        }
        int pieceRows = (int) Math.max(1, rows.size() * memory.smallArrayBytes() / rows.encodedBytes());
        List<HeldPart> pieces = new ArrayList<>();
        for (int from = 0; from < rows.size(); from += pieceRows) {
            Rows piece = PassInput.range(rows, from, Math.min(rows.size(), from + pieceRows));
            pieces.add(new HeldPart(
                    position,
                    from,
                    part.firstWindow(),
                    part.lastWindow(),
                    piece.size(),
                    piece.encodedBytes(),
                    memory.sizeOf(piece),
                    () -> piece));
        }
        return pieces;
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
                0,
                part.firstWindow(),
                part.lastWindow(),
                part.rows().size(),
                part.rows().encodedBytes(),
                heapBytes,
                rows);
    }
}
