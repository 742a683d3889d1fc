package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.ZooKeeper;

/**
 * Sends requests to whichever voter works, and moves to another within a second of one falling silent. It connects when
 * it is first used. Its sessions come and go, so a request must not leave ephemeral nodes or watches.
 */
public final class ZooKeeperClient implements AutoCloseable {
    /** A voter that answers nothing for this long is left for another. One that is merely slow is kept. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Strain strain;
    private final Sessions sessions;

    /** Starts a request without blocking. Its future fails only if the session did, and the session is then left. */
    @FunctionalInterface
    public interface Request<T> {
        CompletableFuture<T> sendTo(ZooKeeper session);
    }

    public ZooKeeperClient(NodeConfig config) {
        // A voter never stretches its waits for the cluster's size. Voters are few, and one of them must keep the
        // coordinator's lease.
        this.strain = new Strain(config.isVoter() ? 1 : config.nodes().size(), Starvation::factorOfProcess);
        this.sessions = new Sessions(config, strain);
    }

    /** Sends a request at most once, so that its answer cannot be the result of an earlier try having succeeded. */
    public <T> CompletableFuture<T> sendOnce(Duration deadline, Request<T> request) {
        return new Call<>(request, false).start(deadline);
    }

    /** Sends a request until it is answered. An earlier try may still be running when the next begins. */
    public <T> CompletableFuture<T> sendUntilAnswered(Duration deadline, Request<T> request) {
        return new Call<>(request, true).start(deadline);
    }

    @Override
    public void close() {
        sessions.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends up in the result.
    private final class Call<T> {
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final Request<T> request;
        private final boolean repeatable;

        Call(Request<T> request, boolean repeatable) {
            this.request = request;
            this.repeatable = repeatable;
        }

        CompletableFuture<T> start(Duration deadline) {
            sessions.acquire(result, this::send);
            return result.orTimeout(strain.stretch(deadline).toMillis(), TimeUnit.MILLISECONDS);
        }

        private void send(Session session) {
            CompletableFuture<Void> givenUp = new CompletableFuture<>();
            givenUp.thenRun(() -> leave(session));
            long sentNanos = System.nanoTime();
            request.sendTo(session.client()).whenComplete((answer, failure) -> {
                if (failure == null) {
                    session.answered();
                    strain.noteAnswer(Duration.ofNanos(System.nanoTime() - sentNanos));
                    result.complete(answer);
                    return;
                }
                givenUp.complete(null);
                if (!repeatable) {
                    result.completeExceptionally(failure);
                }
            });
            sessions.after(strain.stretch(PATIENCE), () -> {
                if (session.silentSince(sentNanos)) {
                    if (session.retire()) {
                        strain.noteSilence();
                    }
                    givenUp.complete(null);
                }
            });
        }

        private void leave(Session session) {
            session.retire();
            if (repeatable) {
                sessions.acquire(result, this::send);
            }
        }
    }
}
