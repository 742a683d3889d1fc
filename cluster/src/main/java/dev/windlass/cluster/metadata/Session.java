package dev.windlass.cluster.metadata;

import dev.windlass.cluster.ClusterIdentity;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper session on one connection to one voter. It holds no ephemeral nodes or watches, so when the connection
 * breaks it is thrown away. That is quicker than the client's own reconnection, which first sleeps for up to a second.
 */
final class Session {
    private static final RareLog REFUSALS = new RareLog(LoggerFactory.getLogger(Session.class));

    /**
     * The session's time-out. It is long, so that an idle session costs few pings. Failures are noticed from requests
     * that get no answer.
     */
    private static final int TIMEOUT_MILLIS = 30_000;

    /** The largest reply, which holds the names of half a million children. */
    private static final int MAX_REPLY_BYTES = 16 << 20;

    private static final int CLOSE_TIMEOUT_MILLIS = 500;

    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final CompletableFuture<Void> retired = new CompletableFuture<>();
    private final int voter;
    private final ZooKeeper client;
    private volatile long lastAnswerNanos = System.nanoTime();

    /** Begins to connect. */
    Session(int voter, NodeAddress address, ClusterIdentity identity) throws IOException {
        this.voter = voter;
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(MAX_REPLY_BYTES));
        this.client = new CombiningZooKeeper(
                address.hostAndPort(Port.ZOOKEEPER_CLIENT), TIMEOUT_MILLIS, this::onEvent, config);
        // Send a first request, since the client reports a refused connection to waiting requests, but not to its
        // watcher.
        client.getData(
                IdentityRecord.PATH,
                false,
                (code, _, _, record, _) -> opened.complete(
                        switch (Code.get(code)) {
                            case OK -> join(identity, IdentityRecord.parse(record));
                            case NONODE -> identity.get().isEmpty();
                            default -> false;
                        }),
                null);
    }

    int voter() {
        return voter;
    }

    ZooKeeper client() {
        return client;
    }

    /** Tells whether the voter accepted the session, and is of this node's cluster. It never completes if the voter is paused or cut off. */
    CompletableFuture<Boolean> opened() {
        return opened;
    }

    /** Completes when no new requests should be sent. Those under way may still be answered. */
    CompletableFuture<Void> retired() {
        return retired;
    }

    /** Stops new requests on this session, and tells whether it was in use until now. */
    boolean retire() {
        return retired.complete(null);
    }

    void answered() {
        lastAnswerNanos = System.nanoTime();
    }

    boolean silentSince(long nanos) {
        return lastAnswerNanos - nanos < 0;
    }

    /**
     * Closes the session on another thread, and returns at once. The client waits for the voter to confirm, so it is
     * interrupted after a while, which makes it hang up.
     */
    void close() {
        Thread closer = Thread.ofPlatform().name("metadata-close").daemon().start(() -> {
            try {
                client.close();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        CompletableFuture.delayedExecutor(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(closer::interrupt);
    }

    private boolean join(ClusterIdentity identity, UUID cluster) {
        try {
            identity.bind(cluster, "The metadata of node " + voter);
            return true;
        } catch (IOException e) {
            REFUSALS.warn("This node cannot use voter " + voter + ": " + e.getMessage());
            return false;
        }
    }

    private void onEvent(WatchedEvent event) {
        if (event.getState() != KeeperState.SyncConnected) {
            retire();
        }
    }
}
