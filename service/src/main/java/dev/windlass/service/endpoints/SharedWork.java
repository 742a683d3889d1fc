package dev.windlass.service.endpoints;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets calls that need the same result, which never changes, work it out once. A result is remembered only until the garbage collector
 * finds that no call holds it, so it takes no memory beyond theirs.
 */
final class SharedWork<K, V> {
    /** Stale entries are looked for when there are more than this. */
    private static final int TIDY_ENTRIES = 1_024;

    private final Map<K, WeakReference<CompletableFuture<Optional<V>>>> results = new HashMap<>();

    /** One call's part in a result. It must be closed before anything that may block for long. */
    final class Share implements AutoCloseable {
        private final CompletableFuture<Optional<V>> result;
        private final boolean isWorker;

        private Share(CompletableFuture<Optional<V>> result, boolean isWorker) {
            this.result = result;
            this.isWorker = isWorker;
        }

        /** Returns what another call has found. It is empty if this one has to do the work. */
        CompletableFuture<Optional<V>> ofOthers() {
            return isWorker ? CompletableFuture.completedFuture(Optional.empty()) : result;
        }

        void offer(V found) {
            result.complete(Optional.of(found));
        }

        /** Leaves those that wait to do the work themselves, unless it is done. */
        @Override
        public void close() {
            if (isWorker) {
                result.complete(Optional.empty());
            }
        }
    }

    /** Returns a part in a result that nobody else wants. */
    Share alone() {
        return new Share(new CompletableFuture<>(), /* isWorker= */ true);
    }

    synchronized Share join(K key) {
        CompletableFuture<Optional<V>> known = usable(results.get(key));
        if (known != null) {
            return new Share(known, /* isWorker= */ false);
        }
        if (results.size() > TIDY_ENTRIES) {
            results.values().removeIf(entry -> usable(entry) == null);
        }
        CompletableFuture<Optional<V>> result = new CompletableFuture<>();
        results.put(key, new WeakReference<>(result));
        return new Share(result, /* isWorker= */ true);
    }

    private @Nullable CompletableFuture<Optional<V>> usable(
            @Nullable WeakReference<CompletableFuture<Optional<V>>> entry) {
        CompletableFuture<Optional<V>> result = entry == null ? null : entry.get();
        return result == null || (result.isDone() && result.join().isEmpty()) ? null : result;
    }
}
