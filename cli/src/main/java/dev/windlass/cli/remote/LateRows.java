package dev.windlass.cli.remote;

import dev.windlass.api.Rows;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import java.util.Optional;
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
    private final Optional<LateLinks> links;
    private final LongAdder restamped = new LongAdder();
    private final LongAccumulator latestTime = new LongAccumulator(Math::max, Long.MIN_VALUE);

    private LateRows(long fromTime, Optional<LateLinks> links) {
        this.fromTime = fromTime;
        this.links = links;
    }

    static LateRows rejected() {
        return new LateRows(Long.MAX_VALUE, Optional.empty());
    }

    /** A restored cluster has no keys, so it cannot say which of the rows from before its backup's end it has. */
    static LateRows restamping(WindlassClient client, Status cluster, Optional<LateLinks> links) {
        OptionalLong restored = client.backups().restoredWindow();
        return new LateRows(
                restored.isPresent() ? Pipeline.endOf(cluster, restored.getAsLong()) : Long.MIN_VALUE, links);
    }

    /** A job's records need none, since their {@link RecordSource} stops a file that has changed. */
    Optional<LateLinks> links() {
        return links;
    }

    boolean mayRestamp(Rows rows, int row) {
        return rows.get(row, TIME) >= fromTime;
    }

    void count(Verdict verdict) {
        restamped.add(verdict.restamped().size());
        verdict.restamped().forEach(row -> latestTime.accumulate(row.time()));
    }

    /** Returns the latest time that a restamped row has got. */
    OptionalLong latestTime() {
        long time = Math.max(latestTime.get(), links.map(LateLinks::latestTime).orElse(Long.MIN_VALUE));
        return time == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(time);
    }

    long restamped() {
        return restamped.sum();
    }
}
