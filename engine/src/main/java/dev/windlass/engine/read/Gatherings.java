package dev.windlass.engine.read;

import dev.windlass.api.PublishedWindow;
import dev.windlass.engine.calls.GatheredRead;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * The {@link GatheredRead}s that callers may still join. All are closed just before {@link LatestWindow} next asks the voters, so
 * that question is asked after each caller began. Meanwhile they read the latest window that this node knows of, and they read again
 * if the voters name a later one.
 *
 * <p>Any thread may use this.
 */
final class Gatherings {
    private final LatestWindow latest;
    private final Supplier<Publication> known;
    private final BiFunction<Publication, Walks.Patience, PublishedWindow> windows;
    private final List<Gathering<?>> open = new ArrayList<>();

    Gatherings(
            LatestWindow latest,
            Supplier<Publication> known,
            BiFunction<Publication, Walks.Patience, PublishedWindow> windows) {
        this.latest = latest;
        this.known = known;
        this.windows = windows;
    }

    <T> CompletableFuture<T> add(GatheredRead<T> read) {
        Gathering<T> gathering = new Gathering<>(read);
        synchronized (this) {
            open.add(gathering);
        }
        // While the voters do not answer, start each read at once instead of gathering callers, so that all but a few
        // are refused without delay.
        if (latest.hasStalled()) {
            var _ = beginAll();
        }
        var _ = latest.findSoon().thenCompose(gathering::readAt).whenComplete(gathering::end);
        return gathering.outcome;
    }

    /**
     * Closes and starts all open reads, and tells whether there were any. It is called just before the voters are asked for the
     * latest window.
     */
    boolean beginAll() {
        List<Gathering<?>> due;
        // Close them under the lock, so that no other thread can go on to ask the voters while a caller could still
        // join.
        synchronized (this) {
            if (open.isEmpty()) {
                return false;
            }
            due = List.copyOf(open);
            open.clear();
            due.forEach(Gathering::close);
        }
        due.forEach(Gathering::begin);
        return true;
    }

    private record Try<T>(long window, CompletableFuture<T> answer) {}

    private final class Gathering<T> {
        private final GatheredRead<T> read;
        private final CompletableFuture<Optional<Try<T>>> begun = new CompletableFuture<>();
        private final CompletableFuture<T> outcome = new CompletableFuture<>();
        private volatile int lookups;

        Gathering(GatheredRead<T> read) {
            this.read = read;
        }

        void close() {
            lookups = read.close();
        }

        void begin() {
            Publication first = known.get();
            boolean hasStalled = latest.hasStalled();
            if (lookups > 1) {
                latest.noteCrowd();
            }
            if (hasStalled && lookups > Stalls.SEATS) {
                outcome.completeExceptionally(LatestWindow.tooFewVoters());
            }
            begun.complete(
                    outcome.isDone() || hasStalled || first.window() == CarriedState.NO_WINDOW
                            ? Optional.empty()
                            : Optional.of(new Try<>(first.window(), readIn(first))));
        }

        CompletableFuture<T> readAt(Publication found) {
            return begun.thenCompose(early -> outcome.isDone()
                    ? outcome
                    : early.filter(tried -> tried.window() == found.window())
                            .map(Try::answer)
                            .orElseGet(() -> readIn(found)));
        }

        private CompletableFuture<T> readIn(Publication publication) {
            Walks.Patience patience = lookups > Stalls.SEATS ? Walks.Patience.NONE : Walks.Patience.IF_SEATED;
            return CompletableFuture.completedFuture(publication)
                    .thenCompose(same -> read.read(windows.apply(same, patience)));
        }

        /** Completes the read's outcome. It closes the read first, since one that was refused at once is still open. */
        void end(T answer, Throwable failure) {
            close();
            if (failure == null) {
                outcome.complete(answer);
            } else {
                outcome.completeExceptionally(failure);
            }
        }
    }
}
