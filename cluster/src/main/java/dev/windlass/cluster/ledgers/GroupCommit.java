package dev.windlass.cluster.ledgers;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Makes a growing position durable, with one commit under way at a time. A commit covers all that was asked for during the one
 * before. If it fails, so do all later ones.
 */
final class GroupCommit {
    private final LongFunction<CompletableFuture<Void>> commit;
    private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
    private boolean lastHasBegun = true;
    private long wanted = -1;

    GroupCommit(LongFunction<CompletableFuture<Void>> commit) {
        this.commit = commit;
    }

    /** Completes once a commit has covered a position. */
    synchronized CompletableFuture<Void> include(long position) {
        if (position > wanted) {
            wanted = position;
            if (lastHasBegun) {
                lastHasBegun = false;
                last = last.thenCompose(_ -> begin());
            }
        }
        return last;
    }

    /** Runs a task while no commit is under way, and gives it the last position that was asked for. It must not fail. */
    synchronized CompletableFuture<Void> runBetweenCommits(LongFunction<CompletableFuture<Void>> task) {
        long position = wanted;
        last = last.thenCompose(_ -> task.apply(position));
        return last;
    }

    private synchronized CompletableFuture<Void> begin() {
        lastHasBegun = true;
        return commit.apply(wanted);
    }
}
