package dev.windlass.api;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where some rows that were {@linkplain PublishedWindow#followAll followed} have ended, in the order in which they began. Each stays in
 * the batch that it came back in, which must not be changed.
 */
public final class Ends {
    private final Rows[] batches;
    private final int[] rows;
    private final @Nullable RuntimeException failure;

    /** Takes over the arrays. {@code failure} says why some rows have not ended, and is null if all have. */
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

    /** Returns a row's place in {@linkplain #batchOf its batch}. */
    public int rowOf(int index) {
        return rows[index];
    }

    /** Returns why some rows have not ended, or null if all have. */
    public @Nullable RuntimeException failure() {
        return failure;
    }

    /** Returns each row in a batch of its own, or throws the failure. */
    public List<Rows> eachAlone() {
        if (failure != null) {
            throw failure;
        }
        return IntStream.range(0, size())
                .mapToObj(index -> batches[index].copyOf(rows[index]))
                .toList();
    }
}
