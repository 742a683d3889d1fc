package dev.windlass.engine.ingest;

import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Span;
import java.util.ArrayList;
import java.util.List;

/** Knows roughly where the records of ordered submissions are in a journal, so that finding them does not mean reading all links. */
final class OrderedSpans {
    private static final int MAX_STRETCHES = 256;

    /** Stretches of the journal, in order. Each has records of ordered submissions for windows up to its own. */
    private final List<Extents.Extent> stretches = new ArrayList<>();

    void add(long lastWindow, Span span) {
        stretches.add(new Extents.Extent(
                Math.max(
                        lastWindow,
                        stretches.isEmpty() ? 0 : stretches.getLast().window()),
                span,
                0));
        if (stretches.size() == MAX_STRETCHES) {
            for (int joined = 0; joined < MAX_STRETCHES / 2; joined++) {
                stretches.set(joined, stretches.get(2 * joined).plus(stretches.get(2 * joined + 1)));
            }
            stretches.subList(MAX_STRETCHES / 2, MAX_STRETCHES).clear();
        }
    }

    /** Returns the stretches for a window and all later ones, from a position on. */
    List<Span> from(long window, long position) {
        return stretches.stream()
                .filter(stretch -> stretch.window() >= window && stretch.span().end() > position)
                .map(stretch -> new Span(
                        Math.max(position, stretch.span().start()),
                        stretch.span().end()))
                .toList();
    }
}
