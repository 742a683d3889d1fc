package dev.windlass.engine.ingest;

import dev.windlass.engine.Limit;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Tuning;

/**
 * Which submissions share a call to their owner and a record of its journal. All work on them is done on a fiber,
 * without a compute thread.
 */
final class Gathering {
    /** The largest submission that counts as small. Up to this size, the work on its rows costs less than handing it to another thread. */
    private static final int MAX_SUBMISSION_BYTES = 16 << 10;

    /**
     * Submissions of up to this size, about 80 links, wait for the previous call or record so that they can share the next. Larger
     * ones save almost nothing by sharing unless the node is behind, and waiting doubles the time of a slow answer. See
     * journal/decisions/ingest/acknowledgements-that-waited-twice.md.
     */
    private static final int MAX_WAITING_BYTES = 2 << 10;

    private static final int LARGEST_IN_GROUP = 8;

    /** About how many bytes a submission's key and its verdict take. */
    private static final int OVERHEAD_BYTES = 100;

    private Gathering() {}

    /**
     * Tells whether a submission may be gathered with others. One with a {@link dev.windlass.engine.Turn} may not,
     * since its key has mostly been used before. Nor may an ordered one, which the job gets as a batch of its own.
     */
    static boolean takes(Submission submission, Tuning tuning) {
        return submission.turn() == null
                && !Submission.isOrdered(submission.key())
                && bytesOf(submission) <= maxBytes(tuning);
    }

    static long bytesOf(Submission submission) {
        return OVERHEAD_BYTES + submission.records().encodedBytes() + submission.note().length;
    }

    /** Tells whether a submission of this size is small enough to be held back until the previous call or journal record has ended. */
    static boolean gainsByWaiting(long bytes) {
        return bytes <= MAX_WAITING_BYTES;
    }

    static boolean isFull(long groupBytes, Tuning tuning) {
        return groupBytes >= LARGEST_IN_GROUP * maxBytes(tuning);
    }

    private static long maxBytes(Tuning tuning) {
        return Math.min(MAX_SUBMISSION_BYTES, tuning.limit(Limit.LARGE_MESSAGE_BYTES));
    }
}
