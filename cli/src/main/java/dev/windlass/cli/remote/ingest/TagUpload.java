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
import dev.windlass.files.SortedRows;
import dev.windlass.files.TagFile;
import dev.windlass.files.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows of one {@code --tags} file. A batch holds many windows. Its idempotency key is derived from its rows, and the
 * cluster keeps it for good. So a second run changes nothing, and does not bring back a tag that was taken away in between.
 */
final class TagUpload {
    private static final int MAX_ROWS = 10_000;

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
     * Sends a batch. A repeated key returns its old verdict, so rows that were too far ahead for an earlier run are sent again under
     * a new key.
     */
    private Verdict send(Rows batch, @Nullable Long from, @Nullable Long until) {
        List<Integer> refused = new ArrayList<>();
        for (List<Integer> left = IntStream.range(0, batch.size()).boxed().toList(); !left.isEmpty(); ) {
            List<Integer> sent = left;
            List<Integer> future =
                    sendOnce(batch, sent, from, until).stream().map(sent::get).toList();
            left = future.stream()
                    .filter(row -> until != null && TagFile.time(batch, row) < until)
                    .toList();
            // If all rows were refused, a retry would have the same rows and so the same key. Stop then.
            left = left.size() == sent.size() ? List.of() : left;
            refused.addAll(future);
            refused.removeAll(Set.copyOf(left));
        }
        return Verdicts.rejecting(refused.stream().sorted().toList(), "future", batch);
    }

    /** Sends the rows {@code some} of a batch, and returns the indices within {@code some} of those that were too far in the future. */
    private List<Integer> sendOnce(Rows batch, List<Integer> some, @Nullable Long from, @Nullable Long until) {
        List<Tag.Dated> accounts = some.stream()
                .map(row -> new Tag.Dated(TagFile.account(batch, row), TagFile.time(batch, row)))
                .toList();
        String key = keyOf(accounts);
        if (from == null || until == null) {
            addNow(key, accounts);
            return List.of();
        }
        Tag.Dating dating = tag.addDated(key, accounts, from, until);
        noteMoved(
                accounts.stream()
                        .filter(each -> each.time() < cluster.startOf(dating.window()))
                        .count(),
                dating.window());
        return dating.future();
    }

    /**
     * Adds the tag now, since on the wall clock the rows' times are ignored. It skips a key that is already used, perhaps by a run
     * before the cluster went live.
     */
    private void addNow(String key, List<Tag.Dated> accounts) {
        if (tag.turnOf(key).number() == 0) {
            noteMoved(
                    accounts.size(),
                    tag.changeInTurn(
                            key,
                            Tag.ONLY_TURN,
                            /* adds= */ true,
                            accounts.stream().map(Tag.Dated::account).toList()));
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
                    "%d rows of the tag %s count from window %d at the latest, and not from their own times, because %s."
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
