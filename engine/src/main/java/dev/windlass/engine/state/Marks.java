package dev.windlass.engine.state;

import dev.windlass.api.Rows;

/**
 * Remembers how long something append-only was when each pass began, and so what any {@link Version} can see of it.
 * Of all windows but the latest it keeps only the first pass.
 */
final class Marks {
    private static final int WINDOW = 0;
    private static final int PASSES = 1;
    private static final int LENGTH = 2;
    private static final int WIDTH = 3;

    private Rows marks = new Rows(WIDTH);

    /** Notes the length at the start of the pass that leads to a version, which is later than any marked before. */
    void begin(Version version, long length) {
        while (marks.size() >= 2 && windowFromEnd(1) < version.window() && windowFromEnd(1) == windowFromEnd(2)) {
            marks.truncate(marks.size() - 1);
        }
        int last = marks.size() - 1;
        if (last >= 0 && marks.get(last, LENGTH) == length) {
            // Nothing has been added since the last mark, so this one answers for it too.
            marks.truncate(last);
        }
        marks.add(version.window(), version.passes(), length);
    }

    /** Returns the length at a version, given the length now. */
    long lengthAt(Version version, long currentLength) {
        int next = firstAfter(version);
        return next == marks.size() ? currentLength : marks.get(next, LENGTH);
    }

    /** Tells whether a later pass has begun, so that the length may be changing. */
    boolean hasAfter(Version version) {
        return firstAfter(version) < marks.size();
    }

    void dropAfter(Version version) {
        marks.truncate(firstAfter(version));
    }

    /** Forgets the versions before the given one, once that is worth copying the rest. */
    void dropThrough(Version version) {
        int first = firstAfter(version);
        if (first > marks.size() / 2) {
            marks = range(first, marks.size());
        }
    }

    /** Returns the marks that a version and those before it need. */
    Rows save(Version version) {
        return range(0, firstAfter(version));
    }

    void load(Rows saved) {
        marks = saved;
    }

    private Rows range(int from, int to) {
        Rows range = new Rows(WIDTH, to - from);
        range.addRange(marks, from, to);
        return range;
    }

    private long windowFromEnd(int distance) {
        return marks.get(marks.size() - distance, WINDOW);
    }

    private int firstAfter(Version version) {
        return Bisection.first(
                marks.size(),
                mark -> new Version(marks.get(mark, WINDOW), (int) marks.get(mark, PASSES)).isAfter(version));
    }
}
