package dev.windlass.kafka;

import dev.windlass.kafka.Judged.Range;

/**
 * What is known of the records before those that {@link Judged} lists by epoch. Two logs that share a record are the same up to it,
 * so one range and one offset can stand for any number of epochs.
 *
 * @param unknownUntil records before this offset may or may not have counted
 * @param from in a log that has the last record of {@code last}, all records from this offset up to that one have had a verdict
 */
record Earlier(long unknownUntil, long from, Range last) {
    static final Earlier NONE = unknownUntil(0);

    static Earlier unknownUntil(long offset) {
        return new Earlier(offset, 0, new Range(Position.NO_EPOCH, 0, 0));
    }

    boolean covers(Range range) {
        return range.epoch() <= last.epoch() && range.from() >= from && range.until() <= last.until();
    }

    /** Takes a range that is no longer listed. If offsets lie unread between the two, the earlier side becomes unknown. */
    Earlier with(Range range) {
        if (last.length() == 0) {
            return new Earlier(unknownUntil, range.from(), range);
        }
        boolean isLater = last.endsBy(range);
        long firstUntil = isLater ? last.until() : range.until();
        long secondFrom = isLater ? range.from() : from;
        Range latest = isLater ? range : last;
        return secondFrom <= firstUntil
                ? new Earlier(unknownUntil, Math.min(from, range.from()), latest)
                : new Earlier(Math.max(unknownUntil, firstUntil), secondFrom, latest);
    }

    /** Gives up what is known of these records. */
    Earlier doubted() {
        return unknownUntil(Math.max(unknownUntil, last.until()));
    }

    Earlier unknownAtLeastUntil(long offset) {
        return new Earlier(Math.max(unknownUntil, offset), from, last);
    }

    /** Returns the offset from which a log can be read again without counting anything twice. */
    long knownFrom(LeaderLog log) {
        return (holdsIn(log) ? this : doubted()).unknownUntil;
    }

    /** Returns what holds for a log whose records are new from the first unread one on, unless they are known to have been judged. */
    Earlier in(LeaderLog log) {
        Position unread = log.firstUnread();
        long unknown = Math.min(unknownUntil, unread.offset());
        if (holdsIn(log)) {
            return new Earlier(unknown, from, last);
        }
        return from < unread.offset() ? new Earlier(unknown, from, Range.before(unread)) : unknownUntil(unknown);
    }

    private boolean holdsIn(LeaderLog log) {
        return last.until() <= log.firstUnread().offset() || log.leadsTo(last.end());
    }
}
