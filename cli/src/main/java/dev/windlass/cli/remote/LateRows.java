package dev.windlass.cli.remote;

import dev.windlass.api.Rows;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** Which of a file's late rows are restamped, and how many have been. For any thread. */
final class LateRows {
    /** The values of {@code --late}. */
    enum Choice {
        REJECT,
        RESTAMP
    }

    /** Links and a job's records both begin with their time. */
    static final int TIME = 0;

    private final long fromTime;
    private final LongAdder restamped = new LongAdder();
    private final LongAccumulator latestTime = new LongAccumulator(Math::max, Long.MIN_VALUE);

    private LateRows(long fromTime) {
        this.fromTime = fromTime;
    }

    static LateRows rejected() {
        return new LateRows(Long.MAX_VALUE);
    }

    /** A restored cluster has no keys, so it cannot say which of the rows from before its backup's end it has. */
    static LateRows restamping(WindlassClient client, Status cluster) {
        OptionalLong restored = client.backups().restoredWindow();
        return new LateRows(restored.isPresent() ? Pipeline.endOf(cluster, restored.getAsLong()) : Long.MIN_VALUE);
    }

    boolean areRestamped() {
        return fromTime != Long.MAX_VALUE;
    }

    boolean mayRestamp(Rows rows, int row) {
        return rows.get(row, TIME) >= fromTime;
    }

    /** Returns the verdict. */
    Verdict count(Verdict verdict) {
        restamped.add(verdict.restamped().size());
        verdict.restamped().forEach(row -> noteTime(row.time()));
        return verdict;
    }

    /** Notes a time that a row has got, in this run or an earlier one. */
    void noteTime(long time) {
        latestTime.accumulate(time);
    }

    /** Returns the latest time that a restamped row has got. */
    OptionalLong latestTime() {
        long time = latestTime.get();
        return time == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(time);
    }

    long restamped() {
        return restamped.sum();
    }
}
