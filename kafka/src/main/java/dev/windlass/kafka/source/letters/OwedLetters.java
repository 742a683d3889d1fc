package dev.windlass.kafka.source.letters;

import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.delivery.Rejections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The offsets of a partition among which rejected records may still lack their dead letters, and the attempts to write those. */
public final class OwedLetters {
    public interface Payment {
        /**
         * Starts to write the dead letters between two offsets. The result is the offset up to which they are
         * written.
         */
        Future<Long> start(long from, long until);
    }

    private long from;
    private long until;

    /** The first stored page of rejected offsets that may list a record whose dead letter is not written yet. */
    private long firstPage;

    /** The writes of dead letters that are under way. Together they cover a range of offsets with no gap. */
    private final List<Future<Long>> payments = new ArrayList<>();

    private boolean isAllUnderWay;
    private long unpaidSinceNanos = System.nanoTime();

    public OwedLetters(long from, long until, long firstPage) {
        this.from = from;
        this.until = until;
        this.firstPage = firstPage;
    }

    /** Returns the offset before which no letter is missing, in a partition that has its verdicts up to a position. */
    public long paidUntil(long position) {
        return isEmpty() ? position : from;
    }

    /**
     * Tells whether so many dead letters are unwritten that storing more rejections could overwrite the pages that
     * list them.
     */
    public boolean fills(Rejections rejections) {
        return !isEmpty() && rejections.paged().pages() - firstPage >= BookmarkStore.KEPT_PAGES;
    }

    /**
     * Adds a batch's unwritten dead letters, in the order of their offsets.
     *
     * @param writing an attempt to write them that is still running, if any
     */
    public void add(List<Letter> letters, long page, @Nullable Future<Long> writing) {
        if (isEmpty()) {
            from = letters.getFirst().record().offset();
            firstPage = page;
            isAllUnderWay = true;
            unpaidSinceNanos = System.nanoTime();
        }
        until = letters.getLast().record().offset() + 1;
        if (writing != null && isAllUnderWay) {
            payments.add(writing);
        } else {
            isAllUnderWay = false;
        }
    }

    /**
     * Removes the letters that have been written from those owed, and starts to write more if no attempt is running. It throws the
     * failure of an attempt.
     */
    public void pay(Payment payment) {
        if (!payments.stream().allMatch(Future::isDone)) {
            return;
        }
        List<Future<Long>> ended = List.copyOf(payments);
        payments.clear();
        isAllUnderWay = false;
        for (Future<Long> written : ended) {
            from = Futures.resultOf(written);
            unpaidSinceNanos = System.nanoTime();
        }
        if (!isEmpty()) {
            payments.add(payment.start(from, until));
        }
    }

    /** Returns for how long dead letters have been waiting without any being written. */
    public Duration overdue() {
        return isEmpty() ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - unpaidSinceNanos);
    }

    private boolean isEmpty() {
        return from >= until;
    }
}
