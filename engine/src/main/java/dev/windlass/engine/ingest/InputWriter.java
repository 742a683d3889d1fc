package dev.windlass.engine.ingest;

import dev.windlass.engine.Limit;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.protocol.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Writes submissions that have their verdicts to one partition's journal.
 *
 * <p>Tiny submissions that arrive while a shared record is being synced go together into the next record. So do other small ones, if
 * several records are being synced. A shared record has each submission's verdict, and all their rows as one batch.
 */
final class InputWriter {
    /**
     * A journal record of up to this size is encoded on the fiber itself. That is 10,000 links, and takes a few tenths of a
     * millisecond. On busy cores, a trip to another thread often takes several milliseconds.
     */
    private static final int MAX_BYTES_ENCODED_IN_TURN = 256 << 10;

    /**
     * With so many shared records being synced, the journal is behind, and further small submissions wait to share one, which helps
     * it to catch up.
     */
    private static final int MAX_SHARED_UNDER_WAY = 3;

    /** Is told of a record that is durable, before the futures of its submissions complete. */
    interface Listener {
        void onLogged(List<Judged> submissions, InputRecord record, Span span, int recordBytes);
    }

    /**
     * A submission with its verdict, waiting to be written. {@code age} is present if some accepted records have their sender's own
     * time.
     */
    record Judged(Decision decision, List<Part> accepted, Optional<BatchAge> age, CompletableFuture<Decision> logged) {}

    private final NodeContext node;
    private final Journal journal;
    private final Listener listener;
    private List<Judged> gathered = new ArrayList<>();
    private long gatheredBytes;
    private long largestGatheredBytes;
    private int sharedUnderWay;

    InputWriter(NodeContext node, Journal journal, Listener listener) {
        this.node = node;
        this.journal = journal;
        this.listener = listener;
    }

    /**
     * Writes one submission as a record of its own. A large record is encoded on a compute thread, or it would hold up this node's
     * reports. The caller waits for that.
     */
    void writeAlone(Judged submission) {
        InputRecord record = InputRecord.of(List.of(submission), node.settings());
        long mostInTurn = Math.min(MAX_BYTES_ENCODED_IN_TURN, node.tuning().limit(Limit.LARGE_MESSAGE_BYTES));
        byte[] bytes = Backlog.bytesOf(submission.accepted()) <= mostInTurn
                ? InputRecord.FORMAT.encode(record)
                : node.fibers().compute(() -> InputRecord.FORMAT.encode(record));
        append(List.of(submission), record, bytes, () -> {});
    }

    /** Adds a small submission to the next record. Call {@link #flush} before the fiber yields. Neither call waits. */
    void gather(Judged submission, long bytes) {
        gathered.add(submission);
        gatheredBytes += bytes;
        largestGatheredBytes = Math.max(largestGatheredBytes, bytes);
        if (Gathering.isFull(gatheredBytes, node.tuning())) {
            writeGathered();
        }
    }

    void flush() {
        int mostUnderWay = Gathering.gainsByWaiting(largestGatheredBytes) ? 1 : MAX_SHARED_UNDER_WAY;
        if (sharedUnderWay < mostUnderWay && !gathered.isEmpty()) {
            writeGathered();
        }
    }

    private void writeGathered() {
        List<Judged> submissions = gathered;
        gathered = new ArrayList<>();
        gatheredBytes = 0;
        largestGatheredBytes = 0;
        sharedUnderWay++;
        InputRecord record = InputRecord.of(submissions, node.settings());
        append(submissions, record, InputRecord.FORMAT.encode(record), () -> {
            sharedUnderWay--;
            flush();
        });
    }

    private void append(List<Judged> submissions, InputRecord record, byte[] bytes, Runnable afterwards) {
        int length = bytes.length;
        var _ = journal.append(bytes).whenComplete((span, failure) -> {
            if (failure == null) {
                listener.onLogged(submissions, record, span, length);
                submissions.forEach(submission -> submission.logged().complete(submission.decision()));
            } else {
                submissions.forEach(submission -> submission.logged().completeExceptionally(failure));
            }
            afterwards.run();
        });
    }
}
