package dev.windlass.cli.remote.ingest.sending;

import dev.windlass.api.Rows;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** Which of a file's late rows are restamped, and how many have been. For any thread. */
public final class LateRows {
    /** The values of {@code --late}. */
    public enum Choice {
        REJECT,
        RESTAMP
    }

    /** Links and a job's records both begin with their time. */
    public static final int TIME = 0;

    private final long fromTime;
    private final LongAdder restamped = new LongAdder();
    private final LongAccumulator latestTime = new LongAccumulator(Math::max, Long.MIN_VALUE);

    private LateRows(long fromTime) {
        this.fromTime = fromTime;
    }

    public static LateRows rejected() {
        return new LateRows(Long.MAX_VALUE);
    }

    /**
     * Returns the rule that restamps late rows. In a restored cluster it leaves out rows from before the backup's
     * end: that cluster has no idempotency keys, so it cannot say which of them it has.
     */
    public static LateRows restamping(WindlassClient client, Status cluster) {
        OptionalLong restored = client.backups().restoredWindow();
        return new LateRows(restored.isPresent() ? Pipeline.endOf(cluster, restored.getAsLong()) : Long.MIN_VALUE);
    }

    public boolean areRestamped() {
        return fromTime != Long.MAX_VALUE;
    }

    public boolean mayRestamp(Rows rows, int row) {
        return rows.get(row, TIME) >= fromTime;
    }

    /** Counts a verdict's restamped rows, and returns the verdict unchanged. */
    public Verdict count(Verdict verdict) {
        restamped.add(verdict.restamped().size());
        verdict.restamped().forEach(row -> noteTime(row.time()));
        return verdict;
    }

    /** Notes a time to which a row was restamped, in this run or an earlier one. */
    public void noteTime(long time) {
        latestTime.accumulate(time);
    }

    /** Returns the latest time that a restamped row has got. */
    public OptionalLong latestTime() {
        long time = latestTime.get();
        return time == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(time);
    }

    public long restamped() {
        return restamped.sum();
    }
}
