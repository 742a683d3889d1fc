package dev.windlass.components.common;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import org.jspecify.annotations.Nullable;

/**
 * Moves rows towards their roots, one level in each round of questions. A round asks no question twice.
 *
 * @param windows null if all rows climb in {@code window}. Otherwise each row's own window, indexed by the number in the row's first
 *     field.
 */
@SuppressWarnings("ArrayRecordComponent") // Arrays would break equals(), but this record is never compared.
record Climber(PublishedWindow window, Query climb, long @Nullable [] windows) {
    /** The field of a climbing row that holds the address which it has reached. The other fields are the caller's. */
    static final int ADDRESS = 1;

    /** The field of an answer that holds a root's size, and 0 for any other account. */
    static final int SIZE = 2;

    /** Receives a row that has reached its root, together with an answer whose key is that root's label. */
    interface Arrival {
        void accept(Rows rows, int row, Rows answers, int answer);
    }

    void climbToRoots(Rows rows, Arrival arrival) {
        Rows climbing = rows;
        while (!climbing.isEmpty()) {
            climbing = round(climbing, arrival);
        }
    }

    /**
     * Moves each row up one level, and passes those that have reached a root to {@code arrival}. Returns the rows that have further
     * to go.
     */
    Rows round(Rows rows, Arrival arrival) {
        long[] past = windows;
        DistinctAddresses distinct = DistinctAddresses.of(
                rows.size(), row -> rows.get(row, ADDRESS), past == null ? null : row -> past[(int) rows.get(row, 0)]);
        Rows request = distinct.request();

        Rows answers = new Rows(3, request.size());
        window.ask(climb, request).forEach(share -> answers.addRange(share, 0, share.size()));
        int[] answerTo = new int[answers.size()];
        for (int answer = 0; answer < answers.size(); answer++) {
            answerTo[(int) answers.get(answer, 1)] = answer;
        }

        Rows further = new Rows(rows.width(), rows.size());
        for (int row = 0; row < rows.size(); row++) {
            int answer = answerTo[distinct.numbers()[row]];
            if (answers.get(answer, SIZE) == 0) {
                further.set(further.addCopy(rows, row), ADDRESS, answers.get(answer, 0));
            } else {
                arrival.accept(rows, row, answers, answer);
            }
        }
        return further;
    }
}
