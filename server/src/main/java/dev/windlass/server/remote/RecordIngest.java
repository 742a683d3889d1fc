package dev.windlass.server.remote;

import dev.windlass.api.Rows;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.server.files.RecordFile;
import dev.windlass.server.text.Excerpts;
import java.util.List;
import java.util.OptionalLong;

/** Sends a file to a job other than components. The cluster judges the values, since only it has the job's types. */
final class RecordIngest {
    private final WindlassClient client;
    private final Status cluster;
    private final RecordFile file;
    private OptionalLong lastPlausibleWindow = OptionalLong.empty();

    RecordIngest(WindlassClient client, Status cluster, RecordFile file) {
        this.client = client;
        this.cluster = cluster;
        this.file = file;
    }

    /** Returns the last window that a record was sent for, which is left open. */
    OptionalLong run(long nowMillis) throws InterruptedException {
        try (RecordUpload upload = new RecordUpload(
                client,
                cluster,
                file.input(),
                (record, rejection) -> refuse(record, rejection.reason(), rejection.explanation()))) {
            file.forEachWindow((window, records) -> {
                if (lastPlausibleWindow.isEmpty()) {
                    lastPlausibleWindow = OptionalLong.of(Pipeline.lastPlausibleWindow(cluster, window, nowMillis));
                }
                if (window <= lastPlausibleWindow.orElseThrow()) {
                    upload.add(window, records);
                } else {
                    refuseAsFuture(records);
                }
            });
            return upload.finish();
        }
    }

    private void refuseAsFuture(List<Rows> records) {
        for (Rows rows : records) {
            for (int row = 0; row < rows.size(); row++) {
                refuse(RecordUpload.describe(file.input(), rows, row), "future", Pipeline.TOO_FAR_AHEAD);
            }
        }
    }

    private void refuse(String record, String reason, String detail) {
        file.tally().overturn("record " + Excerpts.quote(record), reason, detail);
    }
}
