package dev.windlass.components.contraction.query;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.PiecesView;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Lists the {@link Pieces} of split rings that the same window's links have then joined to another ring. All partitions
 * search theirs at once.
 */
final class JoinedPieces {
    /**
     * Takes a partition and an offset, and answers with a row for each {@link Piece}. The last row says where to go on.
     */
    static final Query QUERY = new Query("joined-pieces", Routing.BY_ADDRESS, JoinedPieces::page);

    /**
     * A piece of a split ring. {@code size} is its size before the window's links. An account that went and came back
     * counts as a piece of one.
     */
    record Piece(long address, long oldRoot, long size) {}

    private JoinedPieces() {}

    static void forEachPage(PublishedWindow window, Consumer<List<Piece>> action) {
        PartitionPages.forEachRound(
                window,
                QUERY,
                Rows::add,
                1,
                found -> action.accept(IntStream.range(0, found.size())
                        .mapToObj(row -> new Piece(found.get(row, 0), found.get(row, 1), found.get(row, 2)))
                        // Sort, so that ties are decided the same way in every call.
                        .sorted(Comparator.comparingLong(Piece::address))
                        .toList()));
    }

    private static Rows page(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        PiecesView pieces = PiecesView.pieces(state);
        int count = pieces.size();
        int piece = Keys.addressIndex(request.get(0, 0));
        int end = Math.min(count, piece + PartitionPages.ROWS);
        Rows answer = new Rows(3);
        for (; piece < end && PartitionPages.hasRoom(answer, state); piece++) {
            long key = pieces.get(piece, 0);
            int root = Pieces.nodeOf(accounts, key);
            long before = pieces.get(piece, Pieces.STATE);
            if (root != KeyedRows.ABSENT
                    && (Pieces.isGone(key) || Forest.state(accounts, root) != before)
                    && pieces.holds(piece)) {
                answer.add(
                        Keys.address(state.partition(), root),
                        pieces.get(piece, Pieces.OLD_ROOT),
                        Forest.sizeIn(before));
            }
        }
        return PartitionPages.end(answer, state, piece, count);
    }
}
