package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.metadata.ZooKeeperClient;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;

/** Runs the catalog's blocking calls on a voter that works, and again on another if that one stops working. */
final class CatalogSession implements AutoCloseable {
    /** How long a call keeps trying. It is long enough for ZooKeeper to elect a leader. */
    private static final Duration DEADLINE = Duration.ofSeconds(5);

    private final ZooKeeperClient voters;

    /**
     * A blocking call to ZooKeeper. It must be safe to repeat, since an earlier attempt may have had its effect, or may
     * still be running.
     */
    interface Call<T> {
        T on(ZooKeeper zooKeeper) throws KeeperException, InterruptedException, IOException, BKException;
    }

    /** A {@link Call} with no result. */
    interface Action {
        void on(ZooKeeper zooKeeper) throws KeeperException, InterruptedException, IOException, BKException;
    }

    CatalogSession(ZooKeeperClient voters) {
        this.voters = voters;
    }

    /**
     * Runs a call. The future fails with the cause itself, since BookKeeper does not recognise a version conflict that
     * is wrapped.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends up in the result.
    <T> CompletableFuture<T> call(Call<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        voters.sendUntilAnswered(DEADLINE, zooKeeper -> attempt(call, zooKeeper, result))
                .exceptionally(result::completeExceptionally);
        return result;
    }

    /** Returns when a znode's children last changed, or nothing if that cannot be read. Idle nodes keep asking, so it takes no thread. */
    CompletableFuture<OptionalLong> childrenChangedAt(String path) {
        return voters.sendUntilAnswered(DEADLINE, zooKeeper -> {
            CompletableFuture<OptionalLong> answer = new CompletableFuture<>();
            zooKeeper.exists(
                    path,
                    false,
                    (code, _, _, stat) -> {
                        switch (Code.get(code)) {
                            case OK -> answer.complete(OptionalLong.of(stat.getPzxid()));
                            case CONNECTIONLOSS, SESSIONEXPIRED, SESSIONMOVED ->
                                answer.completeExceptionally(KeeperException.create(Code.get(code)));
                            default -> answer.complete(OptionalLong.empty());
                        }
                    },
                    null);
            return answer;
        });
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

    /** Completes {@code result} if the voter answers. The returned future fails if the session does. */
    private static <T> CompletableFuture<Boolean> attempt(
            Call<T> call, ZooKeeper zooKeeper, CompletableFuture<T> result) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                answer.complete(result.complete(call.on(zooKeeper)));
            } catch (KeeperException.ConnectionLossException
                    | KeeperException.SessionExpiredException
                    | KeeperException.SessionMovedException e) {
                answer.completeExceptionally(e);
            } catch (KeeperException | InterruptedException | IOException | BKException | RuntimeException e) {
                answer.complete(result.completeExceptionally(e));
            }
        });
        return answer;
    }
}
