package dev.windlass.kafka;

import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.Debt.Span;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** One partition's {@link Debt} in more detail than a commit has room for, and the attempts to pay it. */
final class OwedLetters {
    /** They take about 4 MB. */
    private static final int MAX_SPANS = 100_000;

    /** The group's offset moves on after each payment. */
    private static final int OFFSETS_PER_PAYMENT = 200_000;

    private final Deque<Span> rejected;
    private long from;
    private long until;

    /** Writes that are under way. Together they pay the debt up to {@link #payingUntil}. */
    private final List<Future<?>> payments = new ArrayList<>();

    private long payingUntil;
    private long unpaidSinceNanos = System.nanoTime();

    OwedLetters(Debt inherited) {
        from = inherited.from();
        until = inherited.until();
        rejected = new ArrayDeque<>(inherited.rejected());
    }

    /** Returns the debt as it fits into a commit. */
    Debt debt() {
        if (isEmpty()) {
            return Debt.NONE;
        }
        List<Span> spans =
                new ArrayList<>(rejected.stream().limit(Debt.MAX_SPANS).toList());
        if (rejected.size() > spans.size()) {
            spans.add(spans.removeLast().blurredWith(rejected.getLast()));
        }
        return new Debt(from, until, List.copyOf(spans));
    }

    /**
     * Adds the letters of the next batch, in the order of their offsets.
     *
     * @param writing an attempt to write them that goes on
     */
    void add(List<Letter> letters, @Nullable Future<?> writing) {
        boolean isAllUnderWay = isEmpty() || (!payments.isEmpty() && payingUntil == until);
        if (isEmpty()) {
            from = letters.getFirst().record().offset();
            unpaidSinceNanos = System.nanoTime();
        }
        until = letters.getLast().record().offset() + 1;
        letters.stream().filter(Letter::isVerdict).forEach(this::noteRejected);
        if (writing != null && isAllUnderWay) {
            payments.add(writing);
            payingUntil = until;
        }
    }

    /**
     * Takes off what has been written, and starts to write more if nothing is under way.
     *
     * @throws KafkaException if an attempt has failed. The next call makes another.
     */
    void pay(Function<Debt, Future<?>> write) {
        if (!payments.stream().allMatch(Future::isDone)) {
            return;
        }
        if (!payments.isEmpty()) {
            List<Future<?>> ended = List.copyOf(payments);
            payments.clear();
            ended.forEach(OwedLetters::requireSuccess);
            forgetBefore(payingUntil);
        }
        if (!isEmpty()) {
            payingUntil = Math.min(until, from + OFFSETS_PER_PAYMENT);
            List<Span> spans = rejected.stream()
                    .takeWhile(span -> span.from() < payingUntil)
                    .toList();
            payments.add(write.apply(new Debt(from, payingUntil, spans)));
        }
    }

    /** Returns for how long letters have been owed without any being written. */
    Duration overdue() {
        return isEmpty() ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - unpaidSinceNanos);
    }

    private boolean isEmpty() {
        return from >= until;
    }

    private void noteRejected(Letter letter) {
        long offset = letter.record().offset();
        Span next = new Span(offset, offset + 1, letter.reason());
        Span last = rejected.peekLast();
        if (last != null && last.until() == offset && last.reason().equals(next.reason())) {
            next = new Span(rejected.removeLast().from(), next.until(), next.reason());
        } else if (rejected.size() >= MAX_SPANS) {
            next = rejected.removeLast().blurredWith(next);
        }
        rejected.add(next);
    }

    private void forgetBefore(long offset) {
        from = offset;
        unpaidSinceNanos = System.nanoTime();
        while (!rejected.isEmpty() && rejected.getFirst().from() < offset) {
            Span first = rejected.removeFirst();
            if (first.until() > offset) {
                rejected.addFirst(new Span(offset, first.until(), first.reason()));
            }
        }
    }

    private static void requireSuccess(Future<?> ended) {
        if (ended.state() != Future.State.SUCCESS) {
            throw Parcel.failureOf(ended);
        }
    }
}
