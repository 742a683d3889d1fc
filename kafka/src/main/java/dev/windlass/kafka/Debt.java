package dev.windlass.kafka;

import java.util.List;

/**
 * The records of a partition that have their verdicts, and may still lack their dead letters. Which of them are invalid shows
 * when they are read again.
 *
 * @param from the offset of the first
 * @param until the offset after the last
 * @param rejected those that the cluster has rejected, in order
 */
record Debt(long from, long until, List<Span> rejected) {
    static final Debt NONE = new Debt(0, 0, List.of());

    /** They take up to 700 bytes of a commit's metadata. */
    static final int MAX_SPANS = 20;

    /** Offsets whose valid links all get a letter with one reason. */
    record Span(long from, long until, String reason) {
        /** Returns a span up to the end of a later one, in which it is no longer known what became of each link. */
        Span blurredWith(Span later) {
            return new Span(from, later.until, Delivery.UNCONFIRMED);
        }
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
                        rejected.stream()
                                .filter(span -> span.from() < readUntil)
                                .map(span ->
                                        new Span(span.from(), Math.min(span.until(), readUntil), Delivery.UNCONFIRMED))
                                .toList());
    }
}
