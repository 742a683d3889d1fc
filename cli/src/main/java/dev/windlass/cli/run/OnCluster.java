package dev.windlass.cli.run;

import dev.windlass.api.Rows;
import dev.windlass.cli.local.TemporaryCluster;
import dev.windlass.cli.remote.ingest.records.RecordUpload;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.server.jobs.StoreColumns;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.InputColumns;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;

/** Runs a job on node processes of its own, through the same calls as any client, so it outlives the loss of a node. */
final class OnCluster implements Runner {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int NOT_PUBLISHED = 404;

    private final TemporaryCluster cluster;
    private final WindlassClient client;
    private final WindlassClient sender;
    private final Status status;
    private final RecordUpload upload;

    OnCluster(InputColumns input, TemporaryCluster cluster) {
        this.cluster = cluster;
        this.client = new WindlassClient(cluster.urls(), ClientOptions.defaults());
        // Each retry checks for a failed job, since the nodes would then fill up and refuse input for ever.
        this.sender =
                new WindlassClient(cluster.urls(), ClientOptions.defaults().withOnRetry(_ -> requireNoFailure()));
        this.status = client.recentStatus();
        this.upload = new RecordUpload(sender, status, input, (_, rejection) -> {
            throw new CommandFailure("The cluster rejected a record: " + rejection.explanation());
        });
    }

    @Override
    public void add(long window, List<Rows> batches) {
        upload.add(window, batches);
    }

    @Override
    public void export(StoreColumns<?, ?> store, OutputStream out) throws IOException, InterruptedException {
        long lastWindow = upload.finish().orElse(0);
        client.advanceWatermark(status.startOf(lastWindow + 1));
        while (!isPublished(lastWindow)) {
            requireNoFailure();
        }
        try (InputStream rows = client.job().export(store.store().name(), lastWindow)) {
            rows.transferTo(out);
        }
    }

    @Override
    public void close() throws IOException {
        upload.close();
        sender.close();
        client.close();
        cluster.close();
    }

    private boolean isPublished(long window) {
        try {
            client.window(window, POLL);
            return true;
        } catch (WindlassException e) {
            if (e.status() == NOT_PUBLISHED) {
                return false;
            }
            throw e;
        }
    }

    private void requireNoFailure() {
        String failure = client.recentStatus().jobFailure();
        if (failure != null) {
            throw new CommandFailure(failure);
        }
        if (!cluster.hasMajority()) {
            throw new CommandFailure("Too many of the nodes have ended");
        }
    }
}
