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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Lists the {@link Pieces} that their window's own links have joined to anything. All partitions search theirs at once. */
final class JoinedPieces {
    /** From (partition and offset) to the fields of some pieces, and last (where to go on). */
    static final Query QUERY = new Query("joined-pieces", Routing.BY_ADDRESS, JoinedPieces::page);

    /** A partition looks at so many for a page, and all together answer with about as many. */
    private static final int PAGE_PIECES = 32_768;

    /** {@code size} is that before the window's links. An account that went and came back is a piece of one. */
    record Piece(long address, long oldRoot, long size) {}

    private JoinedPieces() {}

    static void forEachPage(PublishedWindow window, Consumer<List<Piece>> action) {
        Rows places = new Rows(1);
        IntStream.range(0, window.partitions()).forEach(partition -> places.add(Keys.address(partition, 0)));
        while (!places.isEmpty()) {
            List<Rows> pages = window.ask(QUERY, places);
            places.clear();
            List<Piece> pieces = new ArrayList<>();
            for (Rows page : pages) {
                int last = page.size() - 1;
                IntStream.range(0, last)
                        .forEach(row -> pieces.add(new Piece(page.get(row, 0), page.get(row, 1), page.get(row, 2))));
                if (page.get(last, 0) != PublishedWindow.END) {
                    places.add(page.get(last, 0));
                }
            }
            if (!pieces.isEmpty()) {
                // Ties must go the same way in every call.
                pieces.sort(Comparator.comparingLong(Piece::address));
                action.accept(pieces);
            }
        }
    }

    private static Rows page(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        PiecesView pieces = PiecesView.pieces(state);
        int count = pieces.size();
        int piece = Keys.addressIndex(request.get(0, 0));
        int end = Math.min(count, piece + PAGE_PIECES);
        Rows answer = new Rows(3);
        for (; piece < end && answer.size() <= PAGE_PIECES / state.partitions(); piece++) {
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
        answer.add(piece < count ? Keys.address(state.partition(), piece) : PublishedWindow.END);
        return answer;
    }
}
