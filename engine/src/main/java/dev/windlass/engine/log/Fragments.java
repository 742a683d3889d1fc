package dev.windlass.engine.log;

import dev.windlass.engine.EngineException;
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

    private static final int MAX_READ_ENTRIES = 64;

    private Fragments() {}

    static int entryCount(Storage storage, byte[] record) {
        return Math.max(1, Math.ceilDiv(record.length, pieceBytes(storage)));
    }

    /** Appends a record, and returns the confirmation of its last entry, which implies all earlier ones. */
    static CompletableFuture<Void> append(Storage storage, Ledgers.Writer ledger, byte[] record) {
        int pieceBytes = pieceBytes(storage);
        for (int offset = 0; ; offset += pieceBytes) {
            int length = Math.min(pieceBytes, record.length - offset);
            byte[] entry = new byte[1 + length];
            System.arraycopy(record, offset, entry, 1, length);
            if (offset + length == record.length) {
                entry[0] = LAST;
                return ledger.append(entry);
            }
            var _ = ledger.append(entry);
        }
    }

    /**
     * Hands over the records of a span within one ledger, some at a time, while the handler returns true.
     * Returns false if the handler did.
     */
    static boolean read(Storage storage, Ledgers.Reader ledger, Span span, Predicate<List<Logged>> handler) {
        int segment = Span.segmentOf(span.start());
        int entry = Span.entryOf(span.start());
        int end = Span.entryOf(span.end());
        if (ledger.size() < end) {
            throw EngineException.unavailable("Ledger " + ledger.id() + " has only " + ledger.size() + " of its " + end
                    + " confirmed entries, so more disks have lost data than its copies can make up for."
                    + " Restore a backup into a new cluster");
        }
        List<byte[]> pieces = new ArrayList<>();
        int largest = 1;
        CompletableFuture<List<byte[]>> next =
                readAhead(ledger, entry, end, entriesPerRead(storage, storage.entryBytes()));
        while (entry < end) {
            List<byte[]> entries = storage.fibers().await(next);
            largest = entries.stream().mapToInt(bytes -> bytes.length).reduce(largest, Math::max);
            next = readAhead(ledger, entry + entries.size(), end, entriesPerRead(storage, largest));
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
        }
        return true;
    }

    private static int pieceBytes(Storage storage) {
        return storage.entryBytes() - 1;
    }

    private static int entriesPerRead(Storage storage, int entryBytes) {
        return Math.clamp(storage.readBytes() / entryBytes, 1, MAX_READ_ENTRIES);
    }

    private static CompletableFuture<List<byte[]>> readAhead(Ledgers.Reader ledger, int from, int end, int count) {
        return from < end
                ? ledger.read(from, Math.min(end, from + count))
                : CompletableFuture.completedFuture(List.of());
    }

    private static byte[] join(List<byte[]> pieces) {
        ByteBuffer record = ByteBuffer.allocate(
                pieces.stream().mapToInt(piece -> piece.length - 1).sum());
        pieces.forEach(piece -> record.put(piece, 1, piece.length - 1));
        return record.array();
    }
}
