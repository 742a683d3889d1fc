package dev.windlass.server.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import dev.windlass.api.Rows;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.jobs.InputColumns;
import dev.windlass.server.jobs.StoreColumns;
import dev.windlass.server.local.TemporaryCluster;
import dev.windlass.server.node.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;

/** Runs a job on node processes of its own, through the same calls as any client, so it outlives the loss of a node. */
final class OnCluster implements Runner {
    private static final int BODY_CHARS = 2 << 20;
    private static final int MAX_WINDOWS_IN_BODY = 1_024;
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int NOT_PUBLISHED = 404;

    /** How the status starts when the job's own code has failed, which another attempt will not cure. */
    private static final String JOB_FAILED = "The job has failed, and will be tried again. Window ";

    private final Settings settings;
    private final InputColumns input;
    private final TemporaryCluster cluster;
    private final WindlassClient client;
    private final StringWriter body = new StringWriter();
    private final CsvWriter csv = CsvWriter.builder().bufferSize(0).build(body);
    private int windowsInBody;
    private long bodies;
    private long lastWindow;
    private long closedBelow;

    OnCluster(Settings settings, InputColumns input, TemporaryCluster cluster) {
        this.settings = settings;
        this.input = input;
        this.cluster = cluster;
        this.client = new WindlassClient(cluster.urls(), ClientOptions.defaults());
    }

    @Override
    public void add(long window, List<Rows> batches) {
        lastWindow = window;
        for (Rows batch : batches) {
            for (int row = 0; row < batch.size(); row++) {
                if (body.getBuffer().isEmpty()) {
                    csv.writeRecord(input.names());
                }
                csv.writeRecord(input.texts(batch, row));
                if (body.getBuffer().length() >= BODY_CHARS) {
                    send(window);
                }
            }
        }
        if (++windowsInBody >= MAX_WINDOWS_IN_BODY) {
            send(window + 1);
        }
    }

    @Override
    public void export(StoreColumns<?, ?> store, OutputStream out) throws IOException {
        send(lastWindow + 1);
        while (!isPublished()) {
            requireNoFailure();
        }
        try (InputStream rows = client.job().export(store.store().name(), lastWindow)) {
            rows.transferTo(out);
        }
    }

    @Override
    public void close() throws IOException {
        client.close();
        cluster.close();
    }

    /** Sends what is waiting, and then closes the windows that are complete. */
    private void send(long completeBelow) {
        if (!body.getBuffer().isEmpty()) {
            Verdict verdict =
                    client.job().send("run-" + bodies++, body.toString().getBytes(UTF_8), startOf(lastWindow + 1));
            if (!verdict.rejected().isEmpty()) {
                throw new CommandFailure("The cluster rejected a record: "
                        + verdict.rejected().getFirst().explanation());
            }
            body.getBuffer().setLength(0);
        }
        windowsInBody = 0;
        if (completeBelow > closedBelow) {
            client.advanceWatermark(startOf(completeBelow));
            closedBelow = completeBelow;
            requireNoFailure();
        }
    }

    private long startOf(long window) {
        return settings.forEngine().startOf(window);
    }

    private boolean isPublished() {
        try {
            client.window(lastWindow, POLL);
            return true;
        } catch (WindlassException e) {
            if (e.status() == NOT_PUBLISHED) {
                return false;
            }
            throw e;
        }
    }

    private void requireNoFailure() {
        String blocker = String.valueOf(client.status().blockedBy());
        if (blocker.startsWith(JOB_FAILED)) {
            throw new CommandFailure("Window " + blocker.substring(JOB_FAILED.length()));
        }
        if (!cluster.hasMajority()) {
            throw new CommandFailure("Too many of the nodes have ended");
        }
    }
}
