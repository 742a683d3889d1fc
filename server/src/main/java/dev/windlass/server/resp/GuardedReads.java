package dev.windlass.server.resp;

import dev.windlass.server.http.Access;
import dev.windlass.server.http.AuditedReplies;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.Problem;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends lookups of the Redis protocol through the same {@link Guard} as HTTP calls, so that tokens, their revocation and the audit
 * log are the same for both. Any thread may use this.
 */
final class GuardedReads implements AutoCloseable {
    /**
     * The threads that check tokens. They are more than the guard lets wait for the voters at once, so a known token never queues
     * behind unknown ones.
     */
    private static final int CHECKING_THREADS = 10;

    private final Guard guard;
    private final AuditedReplies auditedReplies = new AuditedReplies();

    /** Runs the checks that may block. Each connection has at most one task here, which bounds the queue. */
    private final ExecutorService checks;

    GuardedReads(Guard guard) {
        this.guard = guard;
        ThreadPoolExecutor threads = new ThreadPoolExecutor(
                CHECKING_THREADS,
                CHECKING_THREADS,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("resp-tokens").daemon().factory());
        threads.allowCoreThreadTimeOut(true);
        this.checks = threads;
    }

    boolean needsToken() {
        return !guard.knows(null);
    }

    /**
     * Authorises a command, or fails with a {@link Problem}. The future is already complete, unless the voters or the audit log have
     * to be waited for.
     */
    CompletableFuture<Guard.Visit> admit(String command, String address, @Nullable String authorization) {
        Guard.Arrival arrival = new Guard.Arrival(Access.READ, address, command, "", authorization, null);
        Guard.Visit atOnce = guard.tryAdmit(arrival);
        if (atOnce != null) {
            return CompletableFuture.completedFuture(atOnce);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return guard.admit(arrival);
                    } catch (InterruptedException _) {
                        throw new Problem(503, "This node is stopping");
                    }
                },
                checks);
    }

    /** Reads some keys. The future completes only once the audit log has recorded the read. */
    CompletableFuture<Keyspace.Values> read(Guard.Visit visit, Keyspace.Keys keys, int lookups) {
        CompletableFuture<Keyspace.Values> found =
                CompletableFuture.completedFuture(lookups).thenCompose(keys::read);
        if (visit.equals(Guard.Visit.UNWATCHED)) {
            return found;
        }
        visit.onLookups(lookups, keys::toJson);
        CompletableFuture<Keyspace.Values> letGo = new CompletableFuture<>();
        var _ = found.whenComplete((values, failure) -> {
            if (failure == null) {
                auditedReplies.add(visit::prepareSending, () -> letGo(visit, values, letGo));
            } else {
                auditedReplies.add(() -> {}, () -> refuse(visit, failure, letGo));
            }
        });
        return letGo;
    }

    private static void letGo(Guard.Visit visit, Keyspace.Values values, CompletableFuture<Keyspace.Values> reply) {
        try {
            visit.beforeSending();
            reply.complete(values);
        } catch (RuntimeException e) {
            refuse(visit, e, reply);
        }
    }

    private static void refuse(Guard.Visit visit, Throwable failure, CompletableFuture<Keyspace.Values> reply) {
        Problem problem = Replies.problemOf(failure);
        visit.onFailure(problem.status());
        reply.completeExceptionally(problem);
    }

    @Override
    public void close() {
        checks.shutdownNow();
        auditedReplies.close();
    }
}
