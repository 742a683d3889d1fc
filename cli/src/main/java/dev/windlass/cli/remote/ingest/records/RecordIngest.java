package dev.windlass.cli.remote.ingest.records;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.LateRows;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.files.RecordFile;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Sends a file to a job other than components. The cluster judges the values, since only it has the job's types. */
public final class RecordIngest {
    private static final int KEY_REUSED = 422;
    private static final String SENT_BEFORE =
            "a file that starts with the same record was sent before, from another path, with other content or beside other files."
                    + " If it has grown, send only the new rows, under the header. If all its records are to count, add --as-new";

    private static final String KEPT_OUT =
            "Some records keep an earlier run's refusal, because another file with records of their windows has been sent since,"
                    + " and may have held them. If it did not, send them in a file of their own, with --as-new.";

    private final WindlassClient client;
    private final Status cluster;
    private final WatermarkLimit watermarkLimit;
    private final RecordFile file;
    private final boolean isNew;
    private final LateRows lateRows;
    private volatile boolean hasKeptOut;

    public RecordIngest(
            WindlassClient client,
            Status cluster,
            WatermarkLimit watermarkLimit,
            RecordFile file,
            boolean isNew,
            LateRows lateRows) {
        this.lateRows = lateRows;
        this.isNew = isNew;
        this.client = client;
        this.cluster = cluster;
        this.watermarkLimit = watermarkLimit;
        this.file = file;
    }

    /** Sends all records, and leaves the last window open. */
    public void run(Optional<LongConsumer> watermark) throws InterruptedException {
        try (RecordUpload upload = new RecordUpload(
                client,
                new Pipeline(watermark, cluster, watermarkLimit),
                file.input(),
                lateRows,
                watermarkLimit::noteVerdict,
                (record, rejection) -> refuse(record, rejection.reason(), watermarkLimit.explain(rejection)))) {
            file.forEachWindowOf(all -> {
                RecordSource source = RecordSource.of(all, file.files(), isNew);
                if (!isNew && source.sharesAFileWithAnother(client)) {
                    throw new CommandFailure(SENT_BEFORE);
                }
                LaterRecordFiles later = new LaterRecordFiles(
                        upload.memos(), source, all.hasNext() ? all.nextWindow() : 0, all.lastWindow());
                upload.takeFrom(source, refused -> mayBeInOneOf(later, refused));
                if (all.hasNext() && client.turnOf(source.keyOf(0)).number() == 0) {
                    later.register();
                }
                return (window, records) -> {
                    watermarkLimit.note(
                            window, records.stream().mapToLong(Rows::size).sum(), all.size());
                    upload.add(window, records);
                };
            });
            upload.finish();
            if (hasKeptOut) {
                file.tally().say(KEPT_OUT);
            }
        } catch (WindlassException e) {
            if (e.status() != KEY_REUSED) {
                throw e;
            }
            throw new CommandFailure(SENT_BEFORE, e);
        }
    }

    /** Tells whether a later file may hold some of these records, which must be in the order of their windows. */
    private boolean mayBeInOneOf(LaterRecordFiles later, Rows records) {
        boolean mayBe = later.mayReach(
                cluster.windowOf(records.get(0, LateRows.TIME)),
                cluster.windowOf(records.get(records.size() - 1, LateRows.TIME)));
        if (mayBe) {
            hasKeptOut = true;
        }
        return mayBe;
    }

    private void refuse(String record, String reason, String detail) {
        file.tally().overturn("record " + Excerpts.quote(record), reason, detail);
    }
}
