package dev.windlass.engine.state;

import dev.windlass.api.Rows;

/** Remembers how long something append-only was when each window began, and so what any window can see of it. */
final class WindowMarks {
    private static final int WINDOW = 0;
    private static final int LENGTH = 1;

    private Rows marks = new Rows(2);

    /** Notes the length at the start of a window, which is no earlier than any marked before. */
    void begin(long window, int length) {
        int last = marks.size() - 1;
        if (last >= 0 && marks.get(last, LENGTH) == length) {
            // The last marked window added nothing, so this mark answers for it too.
            marks.truncate(last);
        }
        marks.add(window, length);
    }

    /** Returns the length at the end of a window, given the length now. */
    int lengthAfter(long window, int currentLength) {
        int next = firstAfter(window);
        return next == marks.size() ? currentLength : (int) marks.get(next, LENGTH);
    }

    void dropAfter(long window) {
        marks.truncate(firstAfter(window));
    }

    /** Forgets the windows up to the given one, and notes that {@code removed} elements left the front. */
    void dropThrough(long window, int removed) {
        int first = firstAfter(window);
        if (removed == 0 && first <= marks.size() / 2) {
            return;
        }
        Rows kept = new Rows(2, marks.size() - first);
        for (int mark = first; mark < marks.size(); mark++) {
            kept.add(marks.get(mark, WINDOW), marks.get(mark, LENGTH) - removed);
        }
        marks = kept;
    }

    private int firstAfter(long window) {
        return SortedRows.firstAbove(marks, window);
    }
}
