package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import java.util.Arrays;

/**
 * Rows of any {@link Walks} that are dealt with together, in columns. Each has its ticket, its number of steps and the node that asks. A row stays in
 * the batch that it came in until it is put into a message or a query.
 */
final class Party {
    /** A larger message would hold up the urgent ones that share its lane. */
    private static final int FULL_BYTES = 16 << 10;

    private static final int FIRST_ROWS = 16;

    private long[] tickets;
    private int[] steps;
    private int[] askers;
    private Rows[] batches;
    private int[] rows;
    private int size;

    /** Takes the columns of one message. */
    interface Piece {
        void send(long[] tickets, int[] steps, Rows rows);
    }

    Party() {
        this(FIRST_ROWS);
    }

    Party(int expectedRows) {
        int capacity = Math.max(1, expectedRows);
        tickets = new long[capacity];
        steps = new int[capacity];
        askers = new int[capacity];
        batches = new Rows[capacity];
        rows = new int[capacity];
    }

    int size() {
        return size;
    }

    long ticket(int member) {
        return tickets[member];
    }

    int steps(int member) {
        return steps[member];
    }

    int asker(int member) {
        return askers[member];
    }

    Rows batch(int member) {
        return batches[member];
    }

    /** Returns a member's place in its {@linkplain #batch batch}. */
    int row(int member) {
        return rows[member];
    }

    void add(long ticket, int taken, int asker, Rows batch, int row) {
        if (size == tickets.length) {
            tickets = Arrays.copyOf(tickets, 2 * size);
            steps = Arrays.copyOf(steps, 2 * size);
            askers = Arrays.copyOf(askers, 2 * size);
            batches = Arrays.copyOf(batches, 2 * size);
            rows = Arrays.copyOf(rows, 2 * size);
        }
        tickets[size] = ticket;
        steps[size] = taken;
        askers[size] = asker;
        batches[size] = batch;
        rows[size++] = row;
    }

    void add(Party from, int member) {
        add(from.tickets[member], from.steps[member], from.askers[member], from.batches[member], from.rows[member]);
    }

    /** Hands over all rows in as few messages as their sizes and widths allow. */
    void sendIn(Piece message) {
        for (int from = 0, to; from < size; from = to) {
            int width = batches[from].width();
            Rows piece = new Rows(width, Math.min(size - from, Math.ceilDiv(FULL_BYTES, width * Long.BYTES)));
            for (to = from; to < size && batches[to].width() == width && piece.encodedBytes() < FULL_BYTES; to++) {
                piece.addCopy(batches[to], rows[to]);
            }
            message.send(Arrays.copyOfRange(tickets, from, to), Arrays.copyOfRange(steps, from, to), piece);
        }
    }

    static boolean isEnd(Rows batch, int row) {
        return batch.get(row, 0) == PublishedWindow.END;
    }

    /** Returns where a row that has not ended goes next. */
    static int partitionOf(Rows batch, int row) {
        return Keys.addressPartition(batch.get(row, 0));
    }
}
