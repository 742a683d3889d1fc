package dev.windlass.cli.remote.ingest.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.earlier.LastingBatches;
import dev.windlass.cli.remote.ingest.earlier.StoredTexts;
import dev.windlass.cli.remote.ingest.sending.LateRows;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.client.Batch;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.InputColumns;
import java.io.StringWriter;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sends the records of any job through a {@link Pipeline}. Batches and their keys depend only on the records, their
 * source and the windows' length, so a second run sends the very same, and the cluster knows which it has.
 */
public final class RecordUpload implements AutoCloseable {
    /**
     * The size of a batch as rows. As text it takes at most about three times as much, which stays well under a request's limit of
     * 16 MiB.
     */
    private static final int BATCH_BYTES = 1 << 20;

    private static final int MAX_WINDOWS = 1_024;

    private static final int KEY_REUSED = 422;

    private final WindlassClient client;
    private final LastingBatches sender;
    private final InputColumns input;
    private final BiConsumer<String, Verdict.Rejection> onRejection;
    private final BiConsumer<Rows, Verdict> onVerdict;
    private final Pipeline pipeline;
    private Rows batch;
    private RecordSource source = RecordSource.THE_ONLY;
    private Predicate<Rows> mayBeInOtherFile = _ -> false;
    private boolean isSourceKnown;
    private long batches;
    private long firstWindowOfBatch;
    private int windowsInBatch;
    private OptionalLong lastWindow = OptionalLong.empty();

    /** {@code onRejection} gets a record's values, on the thread that adds the records. */
    public RecordUpload(
            WindlassClient client,
            Status cluster,
            InputColumns input,
            BiConsumer<String, Verdict.Rejection> onRejection) {
        this(client, new Pipeline(client, cluster), input, LateRows.rejected(), (_, _) -> {}, onRejection);
    }

    RecordUpload(
            WindlassClient client,
            Pipeline pipeline,
            InputColumns input,
            LateRows lateRows,
            BiConsumer<Rows, Verdict> onVerdict,
            BiConsumer<String, Verdict.Rejection> onRejection) {
        this.sender = LastingBatches.ofRecords(client, this::encode, rows -> mayBeInOtherFile.test(rows), lateRows);
        this.client = client;
        this.input = input;
        this.onVerdict = onVerdict;
        this.onRejection = onRejection;
        this.pipeline = pipeline;
        this.batch = new Rows(input.width());
    }

    /**
     * Sets the source of the records. Call it before any are added. Refused records for which {@code mayBeInOtherFile} is true are
     * not sent again.
     */
    void takeFrom(RecordSource records, Predicate<Rows> mayBeInOtherFile) {
        this.source = records;
        this.mayBeInOtherFile = mayBeInOtherFile;
    }

    StoredTexts memos() {
        return new StoredTexts(client, this::sendEmpty);
    }

    /** Adds the records of the next window that has any. */
    public void add(long window, List<Rows> records) {
        lastWindow = OptionalLong.of(window);
        for (Rows rows : records) {
            for (int row = 0; row < rows.size(); row++) {
                if (batch.isEmpty()) {
                    firstWindowOfBatch = window;
                }
                batch.addCopy(rows, row);
                if (batch.encodedBytes() >= BATCH_BYTES) {
                    flush();
                }
            }
        }
        if (++windowsInBatch >= MAX_WINDOWS) {
            flush();
        }
    }

    /** Waits for all verdicts, and returns the last window, which is left open. */
    public OptionalLong finish() throws InterruptedException {
        flush();
        pipeline.finish(lastWindow.orElse(0));
        return lastWindow;
    }

    @Override
    public void close() {
        pipeline.close();
    }

    private static String describe(InputColumns input, Rows rows, int row) {
        return String.join(",", input.texts(rows, row));
    }

    private void flush() {
        windowsInBatch = 0;
        if (batch.isEmpty()) {
            return;
        }
        Rows full = batch;
        String key = source.keyOf(batches++);
        batch = new Rows(input.width());
        try {
            pipeline.add(
                    firstWindowOfBatch,
                    lastWindow.orElseThrow(),
                    (from, until) -> sender.send(key, full, from, until),
                    verdict -> {
                        if (!isSourceKnown && verdict.accepted() > 0) {
                            isSourceKnown = true;
                            source.fileKeys().forEach(this::markFile);
                        }
                        onVerdict.accept(full, verdict);
                        verdict.rejected()
                                .forEach(rejection ->
                                        onRejection.accept(describe(input, full, rejection.index()), rejection));
                    });
            // Wait for this batch's verdict: for a file that has grown, the keys of its earlier form must be checked
            // before any new key is sent.
            if (!isSourceKnown) {
                pipeline.finish(firstWindowOfBatch);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandFailure("interrupted", e);
        }
    }

    private void markFile(String key) {
        try {
            sendEmpty(key, new Turn(1, source.mark()));
        } catch (WindlassException e) {
            // With --as-new, an earlier source may have used this key.
            if (e.status() != KEY_REUSED) {
                throw e;
            }
        }
    }

    private void sendEmpty(String key, Turn turn) {
        var _ = client.job().send(encode(key, new Rows(input.width())).inTurn(turn));
    }

    private Batch encode(String key, Rows rows) {
        StringWriter text = new StringWriter(BATCH_BYTES);
        CsvWriter csv = CsvWriter.builder().bufferSize(0).build(text);
        csv.writeRecord(followedBy(input.names(), source.mark()));
        for (int row = 0; row < rows.size(); row++) {
            csv.writeRecord(followedBy(input.texts(rows, row), ""));
        }
        return Batch.ofCsv(key, text.toString().getBytes(UTF_8));
    }

    private static List<String> followedBy(List<String> values, String last) {
        return Stream.concat(values.stream(), Stream.of(last)).toList();
    }
}
