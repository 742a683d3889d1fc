package dev.windlass.api;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The final rows of a call of {@link PublishedWindow#followAll}, in the order of its starting rows. Each is left in the batch that
 * it arrived in, which the caller must not change.
 */
public final class Ends {
    private final Rows[] batches;
    private final int[] rows;
    private final @Nullable RuntimeException failure;

    /** Keeps the arrays, without a copy. {@code failure} says why some rows have no final row, and is null if all have one. */
    public Ends(Rows[] batches, int[] rows, @Nullable RuntimeException failure) {
        this.batches = batches;
        this.rows = rows;
        this.failure = failure;
    }

    public int size() {
        return rows.length;
    }

    public boolean hasEnded(int index) {
        return batches[index].get(rows[index], 0) == PublishedWindow.END;
    }

    public Rows batchOf(int index) {
        return batches[index];
    }

    /** Returns the row number, within {@link #batchOf its batch}, of the final row for the starting row {@code index}. */
    public int rowOf(int index) {
        return rows[index];
    }

    /** Returns why some rows have not ended, or null if all have. */
    public @Nullable RuntimeException failure() {
        return failure;
    }

    /** Returns a copy of each final row as a batch of one row, or throws the {@link #failure} if there is one. */
    public List<Rows> eachAlone() {
        if (failure != null) {
            throw failure;
        }
        return IntStream.range(0, size())
                .mapToObj(index -> batches[index].copyOf(rows[index]))
                .toList();
    }
}
