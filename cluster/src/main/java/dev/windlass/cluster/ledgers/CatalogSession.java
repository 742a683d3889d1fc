package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.BKException;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ZKConfig;

/** Runs the catalog's calls on ZooKeeper, again after a lost connection, and on a new session after an expired one. */
final class CatalogSession implements AutoCloseable {
    /** Nothing lives in the session. Its time-out only sets how soon the client leaves a silent server. */
    private static final int SESSION_TIMEOUT_MILLIS = 3_000;

    /** Long enough for ZooKeeper to elect a leader. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(6);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    /** Holds the index of a node with half a million ledgers. */
    private static final int MAX_REPLY_BYTES = 16 << 20;

    private final String servers;
    private ZooKeeper zooKeeper;
    private boolean closed;

    /** Must be safe to repeat, since an attempt that failed may still have had its effect. */
    interface Call<T> {
        T on(ZooKeeper zooKeeper) throws KeeperException, InterruptedException, IOException, BKException;
    }

    /** A {@link Call} with no result. */
    interface Action {
        void on(ZooKeeper zooKeeper) throws KeeperException, InterruptedException, IOException, BKException;
    }

    CatalogSession(NodeConfig config) throws IOException {
        servers = config.zooKeeperConnectString();
        zooKeeper = connect(servers);
    }

    <T> CompletableFuture<T> call(Call<T> call) {
        CompletableFuture<T> result =
                new CompletableFuture<T>().orTimeout(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        Thread.startVirtualThread(() -> {
            try {
                while (!result.isDone()) {
                    try {
                        result.complete(call.on(current()));
                    } catch (KeeperException.ConnectionLossException
                            | KeeperException.SessionExpiredException
                            | KeeperException.SessionMovedException _) {
                        Thread.sleep(RETRY_PAUSE);
                    }
                }
            } catch (KeeperException | InterruptedException | IOException | BKException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    CompletableFuture<Void> run(Action action) {
        return call(zooKeeper -> {
                    action.on(zooKeeper);
                    return true;
                })
                .thenAccept(_ -> {});
    }

    @Override
    public synchronized void close() {
        closed = true;
        try {
            zooKeeper.close();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized ZooKeeper current() throws IOException {
        if (closed) {
            throw new IOException("The ledger store is closed");
        }
        if (!zooKeeper.getState().isAlive()) {
            zooKeeper = connect(servers);
        }
        return zooKeeper;
    }

    private static ZooKeeper connect(String servers) throws IOException {
        ZKClientConfig settings = new ZKClientConfig();
        settings.setProperty(ZKConfig.JUTE_MAXBUFFER, Integer.toString(MAX_REPLY_BYTES));
        settings.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        return new ZooKeeper(servers, SESSION_TIMEOUT_MILLIS, _ -> {}, settings);
    }
}
