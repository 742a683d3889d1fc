package dev.windlass.engine.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Aggregate;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.Commit;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the commits in the control record within {@link Metadata#MAX_VALUE_BYTES}. A commit holds its job's totals by name, so
 * counting commits is not enough. The record has less than a page, the latest commit, and what one batch adds.
 */
final class CommitSizes {
    /** A page ends with the commit that brings it to this size. */
    static final int PAGE_BYTES = 64_000;

    private static final int MAX_TOTALS_BYTES = 200_000;
    private static final int BATCH_BYTES = 256_000;

    // Upper bounds for the encoded size of a commit without its totals, and of a total without its name.
    private static final int BYTES_BESIDE_TOTALS = 120;
    private static final int BYTES_BESIDE_NAME = 20;

    private CommitSizes() {}

    static long of(Commit commit) {
        return BYTES_BESIDE_TOTALS + ofTotals(commit.totals().stream().map(Commit.Total::name));
    }

    /**
     * Returns how many commits a batch may add. It needs one for each window, and one for each run of empty windows
     * before one.
     */
    static int batchCommits(List<Aggregate> declared) {
        long commitBytes = BYTES_BESIDE_TOTALS + ofTotals(declared.stream().map(Aggregate::name));
        return (int) Math.max(1, BATCH_BYTES / commitBytes);
    }

    /** Fails a window whose totals cannot be stored. */
    static void requireRoomFor(long window, List<Commit.Total> totals) {
        long bytes = ofTotals(totals.stream().map(Commit.Total::name));
        if (bytes > MAX_TOTALS_BYTES) {
            throw EngineException.jobFailed("Window " + window + " failed because its " + totals.size()
                    + " totals take " + bytes + " bytes with their names, and the limit is " + MAX_TOTALS_BYTES
                    + ". Keep so many values in a store");
        }
    }

    private static long ofTotals(Stream<String> names) {
        return names.mapToLong(name -> BYTES_BESIDE_NAME + name.getBytes(UTF_8).length)
                .sum();
    }
}
