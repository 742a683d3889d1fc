package dev.windlass.engine.log;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Ledgers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Stores records of any size as ledger entries. An entry is a flag and then a piece of a record. The flag is 1 on a
 * record's last piece, so a record that a crash cut short is never read. Its pieces stay at the end of their ledger, and
 * take up positions that belong to no record.
 */
final class Fragments {
    private static final byte LAST = 1;

    /**
     * The heap that a read takes for each byte. Entries are held as they arrive, joined into records, and unpacked by
     * whoever reads them.
     */
    private static final int HEAP_PER_READ_BYTE = 4;

    /** At least this many readers can wait for their first entries at once, however small the heap is. */
    private static final int LEAST_READERS = 32;

    private Fragments() {}

    static int entryCount(Storage storage, byte[] record) {
        return Math.max(1, Math.ceilDiv(record.length, pieceBytes(storage)));
    }

    /** Appends a record, and returns the confirmation of its last entry, which implies all earlier ones. */
    static CompletableFuture<Void> append(Storage storage, Ledgers.Writer ledger, byte[] record) {
        int pieceBytes = pieceBytes(storage);
        for (int offset = 0; ; offset += pieceBytes) {
            int length = Math.min(pieceBytes, record.length - offset);
            boolean isLast = offset + length == record.length;
            CompletableFuture<Void> confirmed = ledger.append(
                    List.of(ByteBuffer.wrap(new byte[] {isLast ? LAST : 0}), ByteBuffer.wrap(record, offset, length)));
            if (isLast) {
                return confirmed;
            }
        }
    }

    /**
     * Hands over the records of a span within one ledger, some at a time, while the handler returns true.
     * Returns false if the handler did.
     */
    static boolean read(Storage storage, Ledgers.Reader ledger, Span span, Predicate<List<Logged>> handler) {
        try (Reservation room = storage.memory().open(Use.JOURNALS)) {
            return read(storage, ledger, span, handler, room);
        }
    }

    private static boolean read(
            Storage storage, Ledgers.Reader ledger, Span span, Predicate<List<Logged>> handler, Reservation room) {
        int segment = Span.segmentOf(span.start());
        int entry = Span.entryOf(span.start());
        int end = Span.entryOf(span.end());
        if (ledger.size() < end) {
            throw EngineException.unavailable("Ledger " + ledger.id() + " has only " + ledger.size() + " of its " + end
                    + " confirmed entries, so more disks have lost data than its copies can make up for."
                    + " Restore a backup into a new cluster");
        }
        List<byte[]> pieces = new ArrayList<>();

        long readBytes = Math.min(storage.readBytes(), storage.memory().limitBytes(Use.JOURNALS) / LEAST_READERS);
        awaitRoom(storage, room, readBytes);
        long heldBytes = 0;
        CompletableFuture<List<byte[]>> next = readAhead(ledger, entry, end, storage.readBytes());
        while (entry < end) {
            List<byte[]> entries = storage.fibers().await(next);

            boolean spansManyReads = storage.memory().isLarge(heldBytes);
            heldBytes += entries.stream().mapToLong(bytes -> bytes.length).sum();
            awaitRoom(storage, room, readBytes + HEAP_PER_READ_BYTE * heldBytes);
            next = readAhead(ledger, entry + entries.size(), end, storage.readBytes());
            if (spansManyReads) {
                // Reserve memory as a large record's pieces come in, so that the read fails before the heap is full.
                // Joining them takes as much again.
                var _ = storage.memory().unpack(room, heldBytes, () -> true);
            }
            List<Logged> records = new ArrayList<>();
            for (byte[] piece : entries) {
                pieces.add(piece);
                entry++;
                if (piece[0] == LAST) {
                    Span place = new Span(Span.position(segment, entry - pieces.size()), Span.position(segment, entry));
                    records.add(new Logged(place, join(pieces)));
                    pieces.clear();
                }
            }
            if (!records.isEmpty() && !handler.test(records)) {
                return false;
            }
            heldBytes = pieces.stream().mapToLong(bytes -> bytes.length).sum();
        }
        return true;
    }

    private static void awaitRoom(Storage storage, Reservation room, long bytes) {
        if (bytes > room.bytes() && !room.tryResize(bytes)) {
            storage.fibers().await(room.growWhenFree(bytes));
        }
    }

    private static int pieceBytes(Storage storage) {
        return storage.entryBytes() - 1;
    }

    private static CompletableFuture<List<byte[]>> readAhead(Ledgers.Reader ledger, int from, int end, long maxBytes) {
        return from < end ? ledger.readSome(from, end, (int) maxBytes) : CompletableFuture.completedFuture(List.of());
    }

    private static byte[] join(List<byte[]> pieces) {
        ByteBuffer record = ByteBuffer.allocate(
                pieces.stream().mapToInt(piece -> piece.length - 1).sum());
        pieces.forEach(piece -> record.put(piece, 1, piece.length - 1));
        return record.array();
    }
}
