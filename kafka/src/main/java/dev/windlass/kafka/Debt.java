package dev.windlass.kafka;

import java.util.List;
import java.util.stream.Stream;

/**
 * The records of a partition that have their verdicts, and may still lack their dead letters.
 *
 * @param from the offset of the first
 * @param until the offset after the last
 * @param pages where the cluster keeps the earlier of the spans
 * @param rejected the other spans, in order
 */
record Debt(long from, long until, Pages pages, List<Span> rejected) {
    static final Debt NONE = new Debt(0, 0, List.of());

    /** They take up to 700 bytes of a commit's metadata. */
    static final int MAX_SPANS = 20;

    /** A series of pages. Each is found by its first offset, and ends where the next starts. */
    record Pages(String series, long from, long until) {
        static final Pages NONE = new Pages("", 0, 0);

        boolean isEmpty() {
            return from >= until;
        }

        /** Returns what stands for all their spans when those cannot be used. */
        Span blurred() {
            return new Span(from, until, Delivery.UNCONFIRMED);
        }
    }

    /** Offsets that all get a letter with one reason, unless their records prove invalid. */
    record Span(long from, long until, String reason) {
        /** Returns a span up to the end of a later one, in which it is no longer known what became of each link. */
        Span blurredWith(Span later) {
            return new Span(from, later.until, Delivery.UNCONFIRMED);
        }
    }

    Debt(long from, long until, List<Span> rejected) {
        this(from, until, Pages.NONE, rejected);
    }

    boolean isEmpty() {
        return from >= until;
    }

    /** Returns what is left of the debt in a log that has changed, and has been read up to an offset. */
    Debt inChangedLog(long readUntil) {
        return from >= Math.min(until, readUntil)
                ? NONE
                : new Debt(
                        from,
                        Math.min(until, readUntil),
                        Stream.concat(Stream.of(pages.blurred()), rejected.stream())
                                .map(span -> new Span(Math.max(from, span.from()), span.until(), span.reason()))
                                .filter(span -> span.from() < Math.min(span.until(), readUntil))
                                .map(span ->
                                        new Span(span.from(), Math.min(span.until(), readUntil), Delivery.UNCONFIRMED))
                                .toList());
    }
}
