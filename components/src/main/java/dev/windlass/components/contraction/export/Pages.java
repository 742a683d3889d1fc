package dev.windlass.components.contraction.export;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView.Position;
import dev.windlass.api.TableView;
import dev.windlass.components.link.IdDigest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Reads through a query that answers a page at a time. A request has an address, and the position to start from. The last row of an answer
 * has 1 if more follows, and the next position in the same fields.
 */
final class Pages {
    static final int WIDTH = 3;
    static final int ROWS = 8_192;

    private static final int KEY = 1;
    private static final int VALUE = 2;

    private Pages() {}

    /** Passes on each page, without its last row. */
    static void forEach(PublishedWindow window, Query query, long address, Consumer<Rows> pages) {
        for (Optional<Position> next = Optional.of(Position.START); next.isPresent(); ) {
            Rows request = new Rows(WIDTH);
            add(request, address, next.get());
            Rows answer = window.ask(query, request).getFirst();
            int last = answer.size() - 1;
            next = answer.get(last, 0) == 0 ? Optional.empty() : Optional.of(positionIn(answer, last));
            Rows page = new Rows(WIDTH, last);
            page.addRange(answer, 0, last);
            pages.accept(page);
        }
    }

    /** Reads a page whose rows each have a key and a second hash. */
    static List<IdDigest> digestsIn(Rows page) {
        return IntStream.range(0, page.size())
                .mapToObj(row -> new IdDigest(page.get(row, 0), page.get(row, 1)))
                .toList();
    }

    static Position startOf(Rows request) {
        return positionIn(request, 0);
    }

    /** Visits a page of a table's rows, and returns where to go on. A position's key is the number of a row. */
    static Optional<Position> forRows(TableView table, Position from, IntConsumer visitor) {
        int first = (int) Math.max(0, from.key());
        int end = Math.min(table.size(), first + ROWS);
        IntStream.range(first, end).forEach(visitor);
        return end < table.size() ? Optional.of(Position.ofKey(end)) : Optional.empty();
    }

    /** Adds the last row to a page, and returns the page. */
    static Rows end(Rows page, Optional<Position> next) {
        add(page, next.isPresent() ? 1 : 0, next.orElse(Position.START));
        return page;
    }

    private static void add(Rows rows, long first, Position position) {
        rows.add(first, position.key(), position.value());
        rows.appendBytes(position.bytes(), 0, position.bytes().length);
    }

    private static Position positionIn(Rows rows, int row) {
        return new Position(rows.get(row, KEY), rows.get(row, VALUE), rows.copyBytes(row));
    }
}
