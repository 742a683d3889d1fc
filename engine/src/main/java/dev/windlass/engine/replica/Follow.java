package dev.windlass.engine.replica;

import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.wire.Request;
import dev.windlass.engine.wire.Rpc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partition's owner how far its state journal reaches, and to say so again after each pass. Small records come with that news,
 * and the others are read from the ledgers.
 */
public record Follow(int partition, int follower) implements Request<Follow.End> {
    /**
     * The caller checks this often whether to keep waiting, so that it soon leaves a dead owner while readers wait for
     * a commit.
     */
    @Override
    public long doubtAfterMillis() {
        return Rpc.LATE_MILLIS;
    }

    /**
     * How far a state journal reaches, with what was {@code committed} at the same moment.
     *
     * @param settledBytes about how many bytes the journal has ever had for published windows
     */
    public record End(
            JournalView.Outline journal, Committed committed, Footprint footprint, long settledBytes, Moment moment) {
        /** Tells whether the journal held all that has been committed since, so that a standby needs the owner no further. */
        boolean covers(Progress progress) {
            return isRolledBackIn(progress.epoch()) && !progress.lastPass().isAfter(committed.lastPass());
        }

        /** Tells whether this is later news than another end. One that is foretold is later than any that lacks its pass. */
        boolean isAfter(End other) {
            boolean differInPass = isRolledBackIn(other.moment.epoch())
                    && other.moment.rolledBack()
                    && !committed.lastPass().equals(other.committed.lastPass());
            return differInPass
                    ? committed.lastPass().isAfter(other.committed.lastPass())
                    : moment.isAfter(other.moment);
        }

        private boolean isRolledBackIn(long epoch) {
            return moment.rolledBack() && moment.epoch() == epoch;
        }

        Committed committedAsOf(Progress progress) {
            return covers(progress) && progress.published() > committed.published()
                    ? new Committed(progress.published(), committed.lastPass())
                    : committed;
        }
    }

    /**
     * When an owner has described its journal.
     *
     * @param number counts its descriptions
     * @param rolledBack whether its last pass was one that the epoch's plan had kept, or one of that epoch. No pass is dropped within
     *     an epoch, so all of that epoch's commits then agree with the journal up to there.
     */
    public record Moment(long epoch, long number, boolean rolledBack) {
        boolean isAfter(Moment other) {
            return epoch == other.epoch ? number > other.number : epoch > other.epoch;
        }
    }

    /**
     * News of a journal's new end.
     *
     * @param record its last, if that is small
     * @param foretold null unless the record is still being synced
     */
    public record Move(
            int partition,
            End end,
            @Nullable Logged record,
            @Nullable Foretold foretold) {
        long confirmedBelow() {
            return foretold == null ? Long.MAX_VALUE : foretold.confirmedBelow();
        }

        /** Tells whether the end is true, given that a pass has been synced or committed in an epoch. */
        boolean isProvenBy(long epoch, Version pass) {
            return foretold == null || (end.isRolledBackIn(epoch) && pass.isAfter(foretold.lastSynced()));
        }
    }

    /**
     * Marks an end that the journal will have once a batch is synced, so that telling the standby does not add to the sync's time.
     *
     * <p>If the ledger fails, the record goes to another. The owner then reports the batch only after the standby has confirmed the
     * true end. So a commit of any pass after {@code lastSynced}, in the same epoch, proves that the standby knows the truth.
     *
     * @param confirmedBelow where the confirmed records end
     */
    public record Foretold(Version lastSynced, long confirmedBelow) {}

    /**
     * All the news of its journals that one owner has for one standby. It arrives before the owner reports a pass, and
     * so before its commit. The standby confirms it once it can read up to there without the voters.
     */
    public record Moved(List<Move> moves) implements Request<Request.Done> {
        @Override
        public Network.Lane lane() {
            return moves.stream().anyMatch(move -> move.record() != null) ? Network.Lane.BULK : Network.Lane.CONTROL;
        }

        @Override
        public long doubtAfterMillis() {
            return Rpc.LATE_MILLIS;
        }
    }
}
