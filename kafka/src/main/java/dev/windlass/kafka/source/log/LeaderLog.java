package dev.windlass.kafka.source.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/**
 * The unread part of one leader's log: where it starts, and which epoch each of its offsets has.
 *
 * <p>The source does not rely on the consumer's own check for truncation. That one only asks whether the last epoch read
 * ends before the position, which misses a log that has gone back to an earlier epoch. And it is not made for records
 * that the consumer had fetched from the former leader.
 *
 * @param leaderEpoch the last epoch, which may still grow
 * @param firstUnread the place before the first record that has not been read
 * @param epochEnds where each epoch ended when the log was looked at, in order
 */
public record LeaderLog(int leaderEpoch, Position firstUnread, List<Position> epochEnds) {
    /** Asks a leader where the latest of its epochs that is not after the given one ends. */
    public interface EpochEnds {
        Position atOrBefore(int epoch);
    }

    /** Thrown if the log does not continue from what has been read. Carrying on from any offset could skip records. */
    public static final class Gap extends Exception {
        private static final long serialVersionUID = 1;

        Gap() {
            super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        }
    }

    /**
     * Walks back through a log's epochs to the last one that has been read from. All records before a record that was read
     * have been read too, so the unread ones are those from there on.
     *
     * @param logStart the offset of the log's first record
     * @param logEnd the log's end, with the leader's epoch
     */
    public static LeaderLog survey(ReadProgress progress, long logStart, Position logEnd, EpochEnds leader) throws Gap {
        Deque<Position> ends = new ArrayDeque<>(List.of(logEnd));
        Position firstUnread = firstUnread(progress, logStart, ends, leader);
        if (firstUnread.offset() < logStart || firstUnread.offset() > logEnd.offset()) {
            throw new Gap();
        }
        return new LeaderLog(logEnd.epoch(), firstUnread, List.copyOf(ends));
    }

    private static Position firstUnread(ReadProgress progress, long logStart, Deque<Position> ends, EpochEnds leader)
            throws Gap {
        Position position = progress.position();
        while (ends.getFirst().hasEpoch()) {
            Position end = ends.getFirst();
            OptionalLong reached = progress.reachedIn(end.epoch());
            if (reached.isPresent()) {
                // What was read of an earlier epoch may go past its end in this log, since a later leader can have cut
                // it short. The present epoch needs no such limit.
                long limit = ends.size() == 1 ? Long.MAX_VALUE : end.offset();
                return new Position(Math.min(reached.getAsLong(), limit), end.epoch());
            }
            if (progress.hasForgotten(end.epoch()) && end.offset() > logStart) {
                throw new Gap();
            }
            Position start = end.epoch() == 0 ? Position.at(logStart) : leader.atOrBefore(end.epoch() - 1);
            // Asked for an epoch before its first, a leader makes up one that ends where its first starts.
            boolean isFirst = start.offset() <= logStart || (ends.size() > 1 && start.offset() == end.offset());
            if (progress.reached().isEmpty() && position.offset() > (isFirst ? logStart : start.offset())) {
                // Only an offset is known, with no epoch, so assume that it belongs to this log.
                return new Position(position.offset(), end.epoch());
            }
            if (isFirst) {
                return wholeLog(progress, logStart);
            }
            ends.addFirst(start);
        }
        return position;
    }

    /**
     * Returns where to start in a log of which nothing has been read. A position before the log's start means that records were
     * deleted unread.
     */
    private static Position wholeLog(ReadProgress progress, long logStart) {
        Position position = progress.position();
        if (progress.reached().isEmpty()) {
            // Use epoch 0, so that any epoch which turns up later counts as unread, and not as too old to be
            // remembered.
            return new Position(position.offset(), 0);
        }
        return position.offset() <= logStart ? position : Position.at(logStart);
    }

    /** Tells whether the record before a place is one of this log. Those without an epoch cannot be told apart. */
    public boolean leadsTo(Position place) {
        if (!place.hasEpoch() || leaderEpoch == Position.NO_EPOCH) {
            return true;
        }
        for (Position end : epochEnds) {
            if (place.offset() <= end.offset()) {
                return place.epoch() == end.epoch();
            }
        }
        return place.epoch() == leaderEpoch;
    }
}
