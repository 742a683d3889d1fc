package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import java.util.Arrays;
import java.util.List;

/** When a batch's records were made, judged by a sample and so that a few stragglers among them change nothing. */
record BatchAge(long medianTime, long latestTime) {
    private static final int SAMPLES = 31;

    /** The parts of a batch must have a record. */
    static BatchAge of(List<Rows> parts) {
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
        return new BatchAge(times[times.length / 2], times[times.length - 1]);
    }

    /** Returns when the batch was begun, if its records were made at an even rate. */
    long earliestTime() {
        return medianTime - (latestTime - medianTime);
    }
}
