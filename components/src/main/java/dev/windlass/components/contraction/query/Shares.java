package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.common.RowOrder;
import dev.windlass.components.contraction.store.Pieces;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Adds up the {@link JoinedPieces} by the ring that they came from and the ring that they have ended up in. Each sum is
 * a <em>share</em>. There may be more than fit the heap. So one <em>sweep</em> through all pieces keeps only the shares
 * that sort first, and the next sweep goes on from there.
 */
final class Shares {
    static final int OLD_ROOT = 0;
    static final int ROOT = 1;
    static final int SIZE = 2;

    /** The field with the position of the share's first piece among all pieces, which decides ties. */
    static final int RANK = 3;

    /**
     * This field and the next have the address and the size of the old ring's largest piece, as
     * {@linkplain Heirs#storedOf stored}.
     */
    static final int LARGEST = 4;

    static final int LARGEST_SIZE = 5;
    static final int WIDTH = 6;

    /** The heap for one share: its row, a copy of that row, and its entry in a sort. */
    private static final int BYTES_PER_SHARE = 150;

    private static final int LEAST_SHARES = 4;
    private static final int ROWS_PER_QUESTION = 8_192;
    private static final int ATTACHED_BITS = 1 << 20;

    private final PublishedWindow window;
    private final UnaryOperator<long[]> rootsAt;
    private final LongPredicate isWantedRoot;
    private final int mostShares;

    /**
     * Has a bit for the hash of each old root whose ring was {@linkplain Pieces#ATTACHED merged into another} before a
     * rebuild's switch. An unwanted piece whose old root has no bit can be skipped without a query.
     */
    private final BitSet attached = new BitSet();

    private boolean knowsAttached;
    private long heldBytes;

    private record Place(long oldRoot, long root) {
        static final Place START = new Place(Long.MIN_VALUE, Long.MIN_VALUE);
        static final Place END = new Place(Long.MAX_VALUE, Long.MAX_VALUE);

        static Place of(Rows shares, int row) {
            return new Place(shares.get(row, OLD_ROOT), shares.get(row, ROOT));
        }

        boolean isBefore(Place other) {
            return oldRoot == other.oldRoot ? root < other.root : oldRoot < other.oldRoot;
        }
    }

    Shares(PublishedWindow window, UnaryOperator<long[]> rootsAt, LongPredicate isWantedRoot) {
        this.window = window;
        this.rootsAt = rootsAt;
        this.isWantedRoot = isWantedRoot;
        mostShares = fitting(window);
    }

    /** Returns how many shares fit the heap at once. */
    static int fitting(PublishedWindow window) {
        return Math.clamp(window.spareBytes() / BYTES_PER_SHARE, LEAST_SHARES, Integer.MAX_VALUE / WIDTH / 2);
    }

    static LongStream column(Rows rows, int field) {
        return IntStream.range(0, rows.size()).mapToLong(row -> rows.get(row, field));
    }

    /**
     * Passes the shares of the wanted old roots to {@code action}, in pages that are sorted by old root, until it
     * returns false. Tells whether all were passed.
     */
    boolean forEachPage(LongPredicate isWantedOldRoot, Predicate<Rows> action) {
        for (Place start = Place.START; !start.equals(Place.END); ) {
            Sweep sweep = new Sweep(isWantedOldRoot, start);
            JoinedPieces.forEachPage(window, sweep::add);
            knowsAttached = true;
            sweep.fold(mostShares);
            for (int from = 0; from < sweep.shares.size(); from += ROWS_PER_QUESTION) {
                Rows page = new Rows(WIDTH);
                page.addRange(sweep.shares, from, Math.min(sweep.shares.size(), from + ROWS_PER_QUESTION));
                if (!action.test(page)) {
                    return false;
                }
            }
            start = sweep.end;
        }
        return true;
    }

    /** Releases the heap that was reserved for the shares. */
    void release() {
        window.release(heldBytes);
        heldBytes = 0;
    }

    private static Rows filter(Rows rows, IntPredicate keeps) {
        Rows kept = new Rows(WIDTH);
        IntStream.range(0, rows.size()).filter(keeps).forEach(row -> kept.addCopy(rows, row));
        return kept;
    }

    private final class Sweep {
        private final LongPredicate isWantedOldRoot;
        private final Place start;
        Place end = Place.END;
        Rows shares = new Rows(WIDTH);
        private long piecesSeen;

        Sweep(LongPredicate isWantedOldRoot, Place start) {
            this.isWantedOldRoot = isWantedOldRoot;
            this.start = start;
        }

        void add(List<JoinedPieces.Piece> page) {
            Rows pieces = new Rows(WIDTH);
            for (JoinedPieces.Piece piece : page) {
                if (!knowsAttached || attached.get(bitOf(piece.oldRoot())) || wants(piece.oldRoot())) {
                    pieces.add(piece.oldRoot(), piece.address(), piece.size(), piecesSeen);
                }
                piecesSeen++;
                if (pieces.size() == ROWS_PER_QUESTION) {
                    trace(pieces);
                    pieces.truncate(0);
                }
            }
            trace(pieces);
        }

        /**
         * Finds the old ring and the present root of each of some pieces, and keeps the pieces that this sweep is
         * looking for.
         */
        private void trace(Rows all) {
            long[] roots = rootsAt.apply(column(all, ROOT).toArray());
            IntStream.range(0, roots.length).forEach(row -> all.set(row, ROOT, roots[row]));
            Rows pieces = filter(all, row -> isWantedRoot.test(roots[row]));
            noteLargest(pieces);
            Rows passedOn = filter(pieces, row -> pieces.get(row, LARGEST_SIZE) == Pieces.ATTACHED);
            for (int row = 0; row < passedOn.size(); row++) {
                attached.set(bitOf(passedOn.get(row, OLD_ROOT)));
                passedOn.set(row, OLD_ROOT, passedOn.get(row, LARGEST));
            }
            noteLargest(passedOn);
            keep(passedOn);
            keep(filter(pieces, row -> pieces.get(row, LARGEST_SIZE) != Pieces.ATTACHED));
        }

        private void noteLargest(Rows pieces) {
            Map<Long, Heirs.Largest> stored = Heirs.storedOf(
                    window, column(pieces, OLD_ROOT).distinct().boxed().toList());
            for (int row = 0; row < pieces.size(); row++) {
                Heirs.Largest largest = Objects.requireNonNull(stored.get(pieces.get(row, OLD_ROOT)));
                pieces.set(row, LARGEST, largest.address());
                pieces.set(row, LARGEST_SIZE, largest.size());
            }
        }

        private void keep(Rows pieces) {
            long bytes = BYTES_PER_SHARE * Math.min(mostShares, (long) shares.size() + pieces.size());
            if (bytes > heldBytes) {
                window.hold(bytes - heldBytes);
                heldBytes = bytes;
            }
            for (int row = 0; row < pieces.size(); row++) {
                Place place = Place.of(pieces, row);
                if (wants(place.oldRoot) && !place.isBefore(start) && place.isBefore(end)) {
                    shares.addCopy(pieces, row);
                }
                if (shares.size() == mostShares) {
                    fold(mostShares - mostShares / LEAST_SHARES);
                }
            }
        }

        /**
         * Sorts the shares gathered so far, and adds up those with the same old and new root. Any beyond the first
         * {@code most} are dropped, and left to the next sweep.
         */
        void fold(int most) {
            Rows folded = new Rows(WIDTH, shares.size());
            for (int row : RowOrder.by(shares, OLD_ROOT, ROOT)) {
                int last = folded.size() - 1;
                if (last >= 0 && Place.of(folded, last).equals(Place.of(shares, row))) {
                    folded.set(last, SIZE, folded.get(last, SIZE) + shares.get(row, SIZE));
                    folded.set(last, RANK, Math.min(folded.get(last, RANK), shares.get(row, RANK)));
                } else if (folded.size() < most) {
                    folded.addCopy(shares, row);
                } else {
                    end = Place.of(shares, row);
                    break;
                }
            }
            shares = folded;
        }

        private boolean wants(long oldRoot) {
            return start.oldRoot <= oldRoot && oldRoot <= end.oldRoot && isWantedOldRoot.test(oldRoot);
        }

        private static int bitOf(long oldRoot) {
            return (int) Keys.mix(oldRoot) & (ATTACHED_BITS - 1);
        }
    }
}
