package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.metadata.ZooKeeperClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;

/** Runs the catalog's blocking calls on a voter that works, and again on another if that one stops working. */
final class CatalogSession implements AutoCloseable {
    /** Long enough for ZooKeeper to elect a leader. */
    private static final Duration DEADLINE = Duration.ofSeconds(5);

    private final ZooKeeperClient voters;

    /** Must be safe to repeat, since an earlier attempt may have had its effect, or may still be running. */
    interface Call<T> {
        T on(ZooKeeper zooKeeper) throws KeeperException, InterruptedException, IOException, BKException;
    }

    /** A {@link Call} with no result. */
    interface Action {
        void on(ZooKeeper zooKeeper) throws KeeperException, InterruptedException, IOException, BKException;
    }

    CatalogSession(NodeConfig config) {
        voters = new ZooKeeperClient(config);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is what is returned.
    <T> CompletableFuture<T> call(Call<T> call) {
        return voters.sendUntilAnswered(DEADLINE, zooKeeper -> attempt(call, zooKeeper))
                .thenCompose(outcome -> outcome);
    }

    CompletableFuture<Void> run(Action action) {
        return call(zooKeeper -> {
                    action.on(zooKeeper);
                    return true;
                })
                .thenAccept(_ -> {});
    }

    @Override
    public void close() {
        voters.close();
    }

    /** The outer future fails if the session does. Otherwise the inner one holds the call's result or its failure. */
    private static <T> CompletableFuture<CompletableFuture<T>> attempt(Call<T> call, ZooKeeper zooKeeper) {
        CompletableFuture<CompletableFuture<T>> answer = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                answer.complete(CompletableFuture.completedFuture(call.on(zooKeeper)));
            } catch (KeeperException.ConnectionLossException
                    | KeeperException.SessionExpiredException
                    | KeeperException.SessionMovedException e) {
                answer.completeExceptionally(e);
            } catch (KeeperException | InterruptedException | IOException | BKException | RuntimeException e) {
                answer.complete(CompletableFuture.failedFuture(e));
            }
        });
        return answer;
    }
}
