package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.memory.MemoryAccount;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A {@link Part} in a backlog, whose rows are in the heap or in scratch space (an {@link InputShelf}).
 *
 * @param position that of the part's record in the journal
 * @param firstRow where its rows begin among the window's in that record, if they are a piece of those
 * @param heapBytes what its rows take in the heap, which is 0 if they are on a shelf
 * @param counts for a bundle on a shelf, packed rows of its windows and their numbers of records, in about two
 *     bytes each
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
record HeldPart(
        long position,
        int firstRow,
        long firstWindow,
        long lastWindow,
        int records,
        long rowBytes,
        long heapBytes,
        Supplier<Rows> rows,
        byte[] counts) {
    private static final byte[] NO_COUNTS = {};

    private static final int SHELF_PIECE_BYTES = 256 << 10;

    /**
     * Rows are split into pieces if they take this many times their size in the heap. Below that, the copy costs more
     * than the room is worth.
     */
    private static final double TOLERATED_WASTE = 1.3;

    HeldPart(
            long position,
            int firstRow,
            long firstWindow,
            long lastWindow,
            int records,
            long rowBytes,
            long heapBytes,
            Supplier<Rows> rows) {
        this(position, firstRow, firstWindow, lastWindow, records, rowBytes, heapBytes, rows, NO_COUNTS);
    }

    static HeldPart inHeap(long position, Part part, MemoryAccount memory) {
        return of(position, part, memory.sizeOf(part.rows()), part::rows, NO_COUNTS);
    }

    /** Like {@link #inHeap}, but in pieces if the rows would otherwise leave much of the collector's regions empty. */
    static List<HeldPart> compactly(long position, Part part, MemoryAccount memory) {
        Rows rows = part.rows();
        if (part.isBundle()
                || rows.encodedBytes() < memory.smallArrayBytes()
                || memory.sizeOf(rows) < TOLERATED_WASTE * rows.encodedBytes()) {
            return List.of(inHeap(position, part, memory));
        }
        List<HeldPart> pieces = new ArrayList<>();
        forEachPiece(
                rows,
                memory.smallArrayBytes(),
                (from, piece) -> pieces.add(pieceOf(position, part, from, piece, memory.sizeOf(piece), () -> piece)));
        return pieces;
    }

    /**
     * Puts a part into scratch space. Large rows go in pieces, since a pass may take only some of them. If the disk
     * refuses any, it throws and keeps none.
     */
    static List<HeldPart> onShelf(long position, Part part, InputShelf shelf, EngineSettings settings) {
        if (part.isBundle() || part.rows().encodedBytes() < SHELF_PIECE_BYTES) {
            return List.of(of(
                    position, part, 0, shelf.put(part.rows()), part.isBundle() ? countsOf(part, settings) : NO_COUNTS));
        }
        List<HeldPart> pieces = new ArrayList<>();
        try {
            forEachPiece(
                    part.rows(),
                    SHELF_PIECE_BYTES,
                    (from, piece) -> pieces.add(pieceOf(position, part, from, piece, 0, shelf.put(piece))));
        } catch (UncheckedIOException e) {
            pieces.forEach(HeldPart::leaveShelf);
            throw e;
        }
        return pieces;
    }

    /** Frees its scratch space, if it has any. */
    void leaveShelf() {
        if (rows instanceof InputShelf.Place place) {
            place.free();
        }
    }

    /**
     * Divides a part that spans several windows, and whose scratch space is damaged, into one for each window. They
     * know their numbers of records, and fail when they are read.
     */
    List<HeldPart> unbundleUnread(UncheckedIOException damage) {
        Rows windows = Rows.readFrom(ByteBuffer.wrap(counts).order(ByteOrder.nativeOrder()));
        return IntStream.range(0, windows.size())
                .mapToObj(row -> {
                    long window = windows.get(row, 0);
                    int count = (int) windows.get(row, 1);
                    return new HeldPart(position, 0, window, window, count, rowBytes * count / records, 0, () -> {
                        throw damage;
                    });
                })
                .toList();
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

    private static void forEachPiece(Rows rows, long pieceBytes, BiConsumer<Integer, Rows> action) {
        int pieceRows = (int) Math.max(1, rows.size() * pieceBytes / rows.encodedBytes());
        for (int from = 0; from < rows.size(); from += pieceRows) {
            action.accept(from, PassInput.range(rows, from, Math.min(rows.size(), from + pieceRows)));
        }
    }

    private static HeldPart pieceOf(
            long position, Part part, int firstRow, Rows piece, long heapBytes, Supplier<Rows> rows) {
        return new HeldPart(
                position,
                firstRow,
                part.firstWindow(),
                part.lastWindow(),
                piece.size(),
                piece.encodedBytes(),
                heapBytes,
                rows);
    }

    private static byte[] countsOf(Part bundle, EngineSettings settings) {
        Rows windows = new Rows(2);
        bundle.unbundle(settings)
                .forEach(part -> windows.add(part.firstWindow(), part.rows().size()));
        ByteBuffer packed =
                ByteBuffer.allocate(Math.toIntExact(windows.maxPackedBytes())).order(ByteOrder.nativeOrder());
        windows.writePackedTo(packed);
        return Arrays.copyOf(packed.array(), packed.position());
    }

    private static HeldPart of(long position, Part part, long heapBytes, Supplier<Rows> rows, byte[] counts) {
        return new HeldPart(
                position,
                0,
                part.firstWindow(),
                part.lastWindow(),
                part.rows().size(),
                part.rows().encodedBytes(),
                heapBytes,
                rows,
                counts);
    }
}
