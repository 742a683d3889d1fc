package dev.windlass.cluster.ledgers;

import java.util.Collection;
import java.util.Collections;

/**
 * Decides when sealing may end a ledger before an entry that no copy has shown. A copy <em>denies</em> an entry by
 * answering that it lacks it.
 *
 * <p>A confirmed entry was on every copy, so one denial from a sound disk proves that the entry was not confirmed. But
 * a disk cannot always tell that it is unsound, so every copy is heard unless there is a reason to go on without it. A
 * bookie that has run ever since it was given the ledger is a <em>witness</em>: it denies from its memory, whatever has
 * become of its disk. The proof is in journal/decisions/storage/sealing-on-one-witness.md.
 */
final class SealRule {
    /** What one copy that has not shown the entry counts as. */
    enum Vote {
        /** The copy lacks the entry, and its bookie has been running since before it was given the ledger. */
        DENIES,
        /**
         * The copy lacks the entry, but its bookie has restarted since it was given the ledger, perhaps on a disk that
         * has lost its last writes.
         */
        DENIES_AFTER_A_START,
        /**
         * The copy will never answer: its disk is known to be empty, old or unreadable, or its node is dead and being
         * retired.
         */
        GONE,
        /** The copy has been silent for longer than the starts of a cluster's nodes lie apart. */
        LONG_SILENT,
        /** The copy does not answer, and is not waited for at present. */
        SILENT,
        /** The copy's answer is on the way. */
        AWAITED
    }

    private SealRule() {}

    /**
     * Tells whether a bookie that has run ever since it got the ledger lacks the entry, and no other answer is awaited.
     * That is enough by itself to end the ledger.
     */
    static boolean isWitnessed(Collection<Vote> votes) {
        return votes.contains(Vote.DENIES) && !votes.contains(Vote.AWAITED);
    }

    /**
     * Tells whether so many copies lack the entry that the ledger may be ended even if one of them is wrong. It takes
     * one vote for each copy.
     */
    static boolean mayEnd(Collection<Vote> votes) {
        int denials =
                Collections.frequency(votes, Vote.DENIES) + Collections.frequency(votes, Vote.DENIES_AFTER_A_START);
        if (denials == 0 || votes.contains(Vote.AWAITED)) {
            return false;
        }
        if (denials + Collections.frequency(votes, Vote.GONE) == votes.size()) {
            return true;
        }
        return denials >= 2 && (votes.contains(Vote.DENIES) || !votes.contains(Vote.SILENT));
    }
}
