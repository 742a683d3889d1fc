package dev.windlass.cli.remote.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.Verdicts;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.client.Status;
import dev.windlass.client.Tag;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassException;
import dev.windlass.files.SortedRows;
import dev.windlass.files.TagFile;
import dev.windlass.files.Tally;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows of one {@code --tags} file. A batch holds many windows. Its idempotency key is derived from its rows, and the
 * cluster keeps it for good. So a second run changes nothing, and does not bring back a tag that was taken away in between.
 * If the file has changed, the cluster knows its old rows by their accounts and times.
 */
final class TagUpload {
    private static final int MAX_ROWS = 10_000;
    private static final int KEY_OF_OTHER_ROWS = 422;

    private final String name;
    private final Tag tag;
    private final SortedRows rows;
    private final Tally tally;
    private final Status cluster;

    /** The window of the backup from which the cluster was restored, or -1 if it was not restored. */
    private final long restoredWindow;

    /** How many rows count from a later window than that of their own time, and the last such window. */
    private final LongAdder moved = new LongAdder();

    private final LongAccumulator lastMovedTo = new LongAccumulator(Math::max, -1);

    TagUpload(String name, Tag tag, SortedRows rows, Tally tally, Status cluster, long restoredWindow) {
        this.restoredWindow = restoredWindow;
        this.name = name;
        this.tag = tag;
        this.rows = rows;
        this.tally = tally;
        this.cluster = cluster;
    }

    SortedRows rows() {
        return rows;
    }

    Tally tally() {
        return tally;
    }

    /** Starts sending the next batch. */
    void addNextTo(Pipeline pipeline, WatermarkLimit watermarkLimit) throws InterruptedException {
        Rows batch = new Rows(TagFile.WIDTH);
        long first = rows.nextWindow();
        if (first <= restoredWindow) {
            refuseNextWindow(batch);
            return;
        }
        long last = first;
        for (int windows = 0;
                rows.hasNext() && batch.size() < MAX_ROWS && windows < FileBatches.MAX_WINDOWS;
                windows++) {
            last = rows.nextWindow();
            rows.take(batch, MAX_ROWS);
        }
        pipeline.add(first, last, (from, until) -> send(batch, from, until), verdict -> {
            tally.accept(verdict.accepted());
            verdict.rejected()
                    .forEach(row ->
                            tally.refuse(TagFile.place(batch, row.index()), row.reason(), watermarkLimit.explain(row)));
            if (lastMovedTo.get() >= 0) {
                watermarkLimit.noteRestamped(cluster.startOf(lastMovedTo.get()));
            }
        });
    }

    /**
     * Refuses the next window's rows, which the backup already covers. A restored cluster has no idempotency keys, so sending them
     * again would bring back tags that were taken away before the backup.
     */
    private void refuseNextWindow(Rows batch) {
        rows.take(batch, MAX_ROWS);
        for (int row = 0; row < batch.size(); row++) {
            tally.refuse(
                    TagFile.place(batch, row),
                    Tally.LATE,
                    "it is from before the end of the cluster's backup, whose tags stay as they are");
        }
    }

    /**
     * Sends a batch. A key that an earlier run has used keeps its verdict, so the rows that this refused are sent again under a key of
     * their own, and so on. Every run follows the same chain of keys, and so sends no accepted row twice.
     */
    private Verdict send(Rows batch, @Nullable Long from, @Nullable Long until) {
        List<Integer> left = IntStream.range(0, batch.size()).boxed().toList();
        boolean isJudgedNow = false;
        for (int refusals = 0; !left.isEmpty() && !isJudgedNow; ) {
            List<Tag.Dated> accounts = left.stream()
                    .map(row -> new Tag.Dated(TagFile.account(batch, row), TagFile.time(batch, row)))
                    .toList();
            String key = keyOf(accounts) + (refusals == 0 ? "" : "-" + refusals);
            isJudgedNow = tag.turnOf(key).number() == 0;
            List<Integer> future = from != null && until != null
                    ? addDated(key, accounts, from, until)
                    : isJudgedNow ? addNow(key, accounts) : refusedEarlier(key, accounts);
            // The same rows would have the same key.
            refusals = future.size() == left.size() ? refusals + 1 : 0;
            left = future.stream().map(left::get).toList();
        }
        return Verdicts.rejecting(left, "future", batch);
    }

    /** Returns the indices of the accounts whose times were too far in the future, as the two methods below do. */
    private List<Integer> addDated(String key, List<Tag.Dated> accounts, long from, long until) {
        Tag.Dating dating = tag.addRows(key, accounts, from, until);
        noteMoved(
                accounts.stream()
                        .filter(each -> each.time() < cluster.startOf(dating.window()))
                        .count(),
                dating.window());
        return dating.future();
    }

    /** Adds the tag now, since on the wall clock the rows' times are ignored. */
    private List<Integer> addNow(String key, List<Tag.Dated> accounts) {
        noteMoved(accounts.size(), tag.addRowsNow(key, accounts));
        return List.of();
    }

    /** Fetches a used key's verdict on the wall clock, by repeating the call that a run on the manual clock has made. */
    private List<Integer> refusedEarlier(String key, List<Tag.Dated> accounts) {
        try {
            return tag.addDated(key, accounts, 0, 0).future();
        } catch (WindlassException e) {
            if (e.status() != KEY_OF_OTHER_ROWS) {
                throw e;
            }
            // The key was used without times, by addNow, which refuses no row.
            return List.of();
        }
    }

    private void noteMoved(long count, long window) {
        if (count > 0) {
            moved.add(count);
            lastMovedTo.accumulate(window);
        }
    }

    private String keyOf(List<Tag.Dated> accounts) {
        Hasher hash = Hashing.murmur3_128().newHasher().putString(name + "=", UTF_8);
        accounts.forEach(each ->
                hash.putLong(each.time()).putInt(each.account().length()).putString(each.account(), UTF_8));
        return "tags-" + hash.hash();
    }

    /** Prints the totals. */
    void report() {
        System.out.println("Tag " + name + ": " + tally.summary());
        if (moved.sum() > 0) {
            tally.say(
                    "%d rows of the tag %s count from window %d at the latest, and not from their own times, because %s. Rows that the cluster knew already change nothing."
                            .formatted(
                                    moved.sum(),
                                    name,
                                    lastMovedTo.get(),
                                    cluster.isOnManualClock()
                                            ? "their windows had closed"
                                            : "the cluster follows the wall clock"));
        }
    }
}
