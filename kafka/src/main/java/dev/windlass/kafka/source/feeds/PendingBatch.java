package dev.windlass.kafka.source.feeds;

import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.Delivery.Judgement;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.letters.DeadLetters;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A partition's next batch, the progress (bookmark) that it stores, and the latest attempt to deliver it. */
public final class PendingBatch {
    /**
     * The result of a batch. Each of its records is either accepted by the cluster, or has a dead letter, which may
     * not be written yet.
     */
    public record Outcome(Bookmark stored, Judgement judgement, DeadLetters.Posting posting) {}

    private final Bookmark bookmark;
    private final List<ParsedRecord> entries;
    private final long earliestWindow;
    private @Nullable Future<Outcome> attempt;
    private @Nullable RuntimeException failure;

    /** Creates an empty batch, which only stores the bookmark. */
    PendingBatch(Bookmark bookmark) {
        this(bookmark, List.of(), 0);
    }

    /** Creates a batch of records. Links for windows before {@code earliestWindow} are restamped into that window. */
    PendingBatch(Bookmark bookmark, List<ParsedRecord> entries, long earliestWindow) {
        this.earliestWindow = earliestWindow;
        this.bookmark = bookmark;
        this.entries = entries;
    }

    List<ParsedRecord> entries() {
        return entries;
    }

    /** Starts an attempt, unless one is under way or has succeeded. */
    void send(Delivery delivery, DeadLetters deadLetters, ExecutorService senders) {
        if (attempt == null) {
            attempt = senders.submit(() -> {
                Bookmark stored = delivery.bookmarkStore()
                        .shelve(delivery.bookmarkStore().noteChosenWindow(bookmark, earliestWindow));
                Judgement judgement = delivery.judge(stored, entries);
                Bookmark noted = delivery.bookmarkStore().noteWindows(stored, judgement);
                // The letters are posted only now, so that an outage of the cluster does not write the same letters at
                // every attempt.
                return new Outcome(noted, judgement, deadLetters.post(judgement.letters()));
            });
        }
    }

    boolean hasEnded() {
        return attempt != null && attempt.isDone();
    }

    /** Returns the outcome if there is one by now. An attempt that is found to have failed can be made again. */
    public Optional<Outcome> outcome() {
        Future<Outcome> ended = attempt;
        if (ended == null || !ended.isDone()) {
            return Optional.empty();
        }
        if (ended.state() == Future.State.SUCCESS) {
            failure = null;
            return Optional.of(ended.resultNow());
        }
        attempt = null;
        failure = Futures.failureOf(ended);
        return Optional.empty();
    }

    /** Returns why the last finished attempt failed, as of the last call of {@link #outcome}. */
    public Optional<RuntimeException> failure() {
        return Optional.ofNullable(failure);
    }
}
