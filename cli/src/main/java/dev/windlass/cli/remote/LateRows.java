package dev.windlass.cli.remote;

import dev.windlass.api.Rows;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;

/** Which of a file's late rows are restamped, and how many have been. For any thread. */
final class LateRows {
    /** The values of {@code --late}. */
    enum Choice {
        REJECT,
        RESTAMP
    }

    /** Links and a job's records both begin with their time. */
    private static final int TIME = 0;

    private final long fromTime;
    private final LongAdder restamped = new LongAdder();

    private LateRows(long fromTime) {
        this.fromTime = fromTime;
    }

    static LateRows rejected() {
        return new LateRows(Long.MAX_VALUE);
    }

    /** A restored cluster has no keys, so it cannot say which of the rows from before its backup's end it has. */
    static LateRows of(Choice choice, WindlassClient client, Status cluster) {
        if (choice == Choice.REJECT) {
            return rejected();
        }
        OptionalLong restored = client.backups().restoredWindow();
        return new LateRows(restored.isPresent() ? Pipeline.endOf(cluster, restored.getAsLong()) : Long.MIN_VALUE);
    }

    boolean mayRestamp(Rows rows, int row) {
        return rows.get(row, TIME) >= fromTime;
    }

    void count(Verdict verdict) {
        restamped.add(verdict.restamped().size());
    }

    long restamped() {
        return restamped.sum();
    }
}
