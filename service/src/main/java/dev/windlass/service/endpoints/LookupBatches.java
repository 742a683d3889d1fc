package dev.windlass.service.endpoints;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.LabelBatch;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.calls.GatheredRead;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a node's lookups in the latest window, by HTTP and by the Redis protocol. All that arrive before the node next asks the
 * voters which window is the latest become one read. They share that question, and one message to each other node. Any thread may
 * use this.
 */
final class LookupBatches {
    /** The most accounts in one batch. A network thread handles a batch in one go, so a larger one would hold that thread up. */
    private static final int MOST_ACCOUNTS = 4_096;

    private @Nullable Batch open;

    /** One caller's part of a batch's answer. Its accounts start at the index {@code from}. */
    record Share(long window, LabelBatch batch, int from) {
        TaggedLabels all() {
            return batch.found();
        }

        /**
         * Returns why any of the caller's accounts from index {@code first} up to {@code end} is unanswered, or null. The indices
         * count from the caller's first account.
         */
        @Nullable
        RuntimeException failureIn(int first, int end) {
            return batch.failureIn(from + first, from + end);
        }
    }

    private record Answer(long window, LabelBatch labels) {}

    /**
     * Adds accounts to the open batch, or starts a new one. {@code lookups} is how many requests they stand for. The future may
     * complete on a network thread.
     */
    CompletableFuture<Share> lookUp(Engine engine, ComponentsJob job, AccountIds accounts, int lookups) {
        Batch batch;
        int from;
        boolean isFirst;
        synchronized (this) {
            batch = open == null || open.accounts.size() + accounts.size() > MOST_ACCOUNTS ? new Batch(job) : open;
            open = batch;
            isFirst = batch.lookups == 0;
            from = batch.accounts.size();
            batch.accounts.addAll(accounts);
            batch.lookups += lookups;
        }
        if (isFirst) {
            batch.begin(engine);
        }
        return batch.answer.thenApply(answer -> new Share(answer.window, answer.labels, from));
    }

    private final class Batch implements GatheredRead<Answer> {
        final AccountIds accounts = new AccountIds();
        final CompletableFuture<Answer> answer = new CompletableFuture<>();
        int lookups;
        private final ComponentsJob job;

        Batch(ComponentsJob job) {
            this.job = job;
        }

        void begin(Engine engine) {
            var _ = CompletableFuture.completedFuture(this)
                    .thenCompose(engine::readGathered)
                    .whenComplete((found, failure) -> {
                        var _ = close();
                        if (failure == null) {
                            answer.complete(found);
                        } else {
                            answer.completeExceptionally(failure);
                        }
                    });
        }

        @Override
        public int close() {
            synchronized (LookupBatches.this) {
                open = equals(open) ? null : open;
                return lookups;
            }
        }

        @Override
        public CompletableFuture<Answer> read(PublishedWindow window) {
            return job.reader(window).lookupBatch(accounts).thenApply(labels -> new Answer(window.window(), labels));
        }
    }
}
