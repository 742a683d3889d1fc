package dev.windlass.kafka;

import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.Debt.Pages;
import dev.windlass.kafka.Debt.Span;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** One partition's {@link Debt}, and the attempts to pay it. */
final class OwedLetters {
    /** Keeps pages of spans for good. The first that is put at an offset stays. */
    interface Shelf {
        void put(String series, Debt page);

        Optional<Debt> get(String series, long from);
    }

    /** They fit a memo. */
    private static final int SPANS_PER_PAGE = 100;

    private static final int PAGES_PER_PAYMENT = 50;

    /** The group's offset moves on after each payment. */
    private static final int OFFSETS_PER_PAYMENT = 200_000;

    private final Deque<Span> rejected;
    private final Shelf shelf;
    private Pages pages;
    private long from;
    private long until;

    /** Writes that are under way. Together they pay the debt up to {@link #payingUntil}. */
    private final List<Future<?>> payments = new ArrayList<>();

    private long payingUntil;

    /** The start of the first page that is needed once the payments have succeeded. */
    private long nextPage;

    private long unpaidSinceNanos = System.nanoTime();

    OwedLetters(Debt inherited, Shelf shelf) {
        this.shelf = shelf;
        pages = inherited.pages();
        from = inherited.from();
        until = inherited.until();
        rejected = new ArrayDeque<>(inherited.rejected());
    }

    /** Returns the debt as it fits into a commit. It is exact if {@link #shelve} has succeeded. */
    Debt debt() {
        if (isEmpty()) {
            return Debt.NONE;
        }
        List<Span> spans =
                new ArrayList<>(rejected.stream().limit(Debt.MAX_SPANS).toList());
        if (rejected.size() > spans.size()) {
            spans.add(spans.removeLast().blurredWith(rejected.getLast()));
        }
        return new Debt(from, until, pages, List.copyOf(spans));
    }

    /** Moves the spans to pages if a commit has no room for them. */
    void shelve() {
        while (rejected.size() > Debt.MAX_SPANS) {
            Pages before = pages.isEmpty() ? new Pages(UUID.randomUUID().toString(), from, from) : pages;
            List<Span> spans = rejected.stream().limit(SPANS_PER_PAGE).toList();
            shelf.put(before.series(), new Debt(before.until(), spans.getLast().until(), spans));
            // A predecessor, or an attempt that got no answer, may have put a page of another length there.
            long end = shelf.get(before.series(), before.until()).orElseThrow().until();
            pages = new Pages(before.series(), before.from(), end);
            dropSpansBefore(end);
        }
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
        letters.forEach(this::noteRejected);
        dropSpansBefore(pages.until());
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
            Debt part = pages.isEmpty() ? nextOfSpans() : nextOfPages();
            payingUntil = part.until();
            payments.add(write.apply(part));
        }
    }

    private Debt nextOfSpans() {
        long end = Math.min(until, from + OFFSETS_PER_PAYMENT);
        return new Debt(
                from,
                end,
                rejected.stream().takeWhile(span -> span.from() < end).toList());
    }

    private Debt nextOfPages() {
        List<Span> spans = new ArrayList<>();
        long start = pages.from();
        long end = start;
        for (int count = 0; count < PAGES_PER_PAYMENT && end < pages.until(); count++) {
            Pages rest = new Pages(pages.series(), end, pages.until());
            Debt page = shelf.get(rest.series(), rest.from())
                    .orElseGet(() -> new Debt(rest.from(), rest.until(), List.of(rest.blurred())));
            spans.addAll(page.rejected());
            start = end;
            end = page.until();
        }
        nextPage = end <= until ? end : start;
        return new Debt(from, Math.clamp(end, from, until), spans);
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
        }
        rejected.add(next);
    }

    private void forgetBefore(long offset) {
        from = offset;
        unpaidSinceNanos = System.nanoTime();
        pages = isEmpty() || offset >= pages.until()
                ? Pages.NONE
                : new Pages(pages.series(), Math.max(pages.from(), nextPage), pages.until());
        dropSpansBefore(offset);
    }

    private void dropSpansBefore(long offset) {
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
