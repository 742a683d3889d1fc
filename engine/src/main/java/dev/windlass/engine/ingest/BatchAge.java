package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** When a batch's records were made, judged by a sample and so that a few stragglers among them change nothing. */
record BatchAge(long medianTime, long latestTime) {
    private static final int SAMPLES = 31;

    /** Returns the age of a batch, whose parts must have at least one record. */
    static BatchAge of(List<Rows> parts) {
        return ofSorted(sample(parts));
    }

    /**
     * Returns the age of the records that a verdict accepts with their sender's own time, if there are any. A time that the
     * cluster has given, to a late record or to an ordered one, says nothing of how long its sender has waited.
     */
    static Optional<BatchAge> ofAccepted(Submission submission, Verdict verdict, List<Part> accepted) {
        return ofAccepted(
                submission.restamps()
                        ? List.of(submission.records())
                        : accepted.stream().map(Part::rows).toList(),
                verdict);
    }

    /** Like the method above, from the records as they were sent. */
    static Optional<BatchAge> ofAccepted(List<Rows> asSent, Verdict verdict) {
        long[] times = Arrays.stream(sample(asSent)).filter(verdict::accepts).toArray();
        return times.length == 0 ? Optional.empty() : Optional.of(ofSorted(times));
    }

    private static BatchAge ofSorted(long[] times) {
        return new BatchAge(times[times.length / 2], times[times.length - 1]);
    }

    private static long[] sample(List<Rows> parts) {
        long records = parts.stream().mapToLong(Rows::size).sum();
        long[] times = new long[(int) Math.min(SAMPLES, records)];
        long passed = 0;
        int sample = 0;
        for (Rows part : parts) {
            for (; sample < times.length; sample++) {
                long row = sample * records / times.length - passed;
                if (row >= part.size()) {
                    break;
                }
                times[sample] = part.get((int) row, 0);
            }
            passed += part.size();
        }
        Arrays.sort(times);
        return times;
    }

    /** Returns when the batch was begun, if its records were made at an even rate. */
    long earliestTime() {
        return medianTime - (latestTime - medianTime);
    }
}
