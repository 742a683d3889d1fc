package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import java.util.Arrays;

/**
 * A list of rows of {@link Walks} that are handled together, stored as parallel arrays. Each <em>member</em> has its
 * row, a ticket that identifies it to its read, its number of steps and the node that asked. A row is not copied until
 * it is put into a message or a query.
 */
final class Party {
    /** The size at which a message is full. A larger one would hold up the urgent messages on the same connection. */
    private static final int FULL_BYTES = 16 << 10;

    private static final int FIRST_ROWS = 16;

    private long[] tickets;
    private int[] steps;
    private int[] askers;
    private Rows[] batches;
    private int[] rows;
    private int size;

    /** Sends one message, given its rows with their tickets and their numbers of steps. */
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

    /** Returns how many rows have taken at least {@code least} steps of their walks. */
    int countWithSteps(int least) {
        int count = 0;
        for (int member = 0; member < size; member++) {
            count += steps[member] >= least ? 1 : 0;
        }
        return count;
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

    /** Returns a member's row number within its {@linkplain #batch batch}. */
    int row(int member) {
        return rows[member];
    }

    /** Makes room for so many further rows. */
    void reserve(int more) {
        if (size + more > tickets.length) {
            int capacity = Math.max(size + more, 2 * size);
            tickets = Arrays.copyOf(tickets, capacity);
            steps = Arrays.copyOf(steps, capacity);
            askers = Arrays.copyOf(askers, capacity);
            batches = Arrays.copyOf(batches, capacity);
            rows = Arrays.copyOf(rows, capacity);
        }
    }

    void add(long ticket, int taken, int asker, Rows batch, int row) {
        reserve(1);
        tickets[size] = ticket;
        steps[size] = taken;
        askers[size] = asker;
        batches[size] = batch;
        rows[size++] = row;
    }

    void add(Party from, int member) {
        add(from.tickets[member], from.steps[member], from.askers[member], from.batches[member], from.rows[member]);
    }

    /** Sends all rows in as few messages as possible. A message has rows of one width, up to {@link #FULL_BYTES}. */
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

    /** Returns the partition to which an unfinished row has to go next. */
    static int partitionOf(Rows batch, int row) {
        return Keys.addressPartition(batch.get(row, 0));
    }
}
