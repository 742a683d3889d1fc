package dev.windlass.cluster.ledgers;

import java.util.Collection;
import java.util.Collections;

/**
 * Decides when sealing may end a ledger before an entry that no copy has shown. A copy <em>denies</em> an entry by
 * answering that it lacks it.
 *
 * <p>A confirmed entry was on every copy, so one denial from a sound disk proves that the entry was not confirmed. But
 * a disk cannot always tell that it is unsound, so every copy and the {@link Notary} are heard unless there is a reason
 * to go on without them. A bookie that has run ever since it was given the ledger is a <em>witness</em>: it denies from
 * its memory, whatever has become of its disk. The proof is in journal/decisions/storage/sealing-on-one-witness.md.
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

    /** What is known of a {@linkplain Receipts receipt} for the entry. */
    enum Receipt {
        /** There is one, so all copies once had the entry. */
        EXISTS,
        /** There was one, but the operator has given the entry up. */
        WITHDRAWN,
        /** The notary says that it has none. */
        DENIED,
        /** The ledger has no notary, so only its copies can know. */
        NO_NOTARY,
        /** The notary has been silent for longer than the starts of a cluster's nodes lie apart. */
        LONG_SILENT,
        /** The notary does not answer at present. */
        SILENT,
        /** The notary's answer is on the way. */
        AWAITED
    }

    private SealRule() {}

    /**
     * Tells whether the ledger may end before the entry.
     *
     * @param votes one for each copy
     * @param hasSpares whether other nodes can take the place of two copies. If not, waiting for them costs nothing.
     */
    static boolean mayEnd(Collection<Vote> votes, Receipt receipt, boolean hasSpares) {
        int denials =
                Collections.frequency(votes, Vote.DENIES) + Collections.frequency(votes, Vote.DENIES_AFTER_A_START);
        if (denials == 0 || votes.contains(Vote.AWAITED)) {
            return false;
        }
        boolean allAreHeard = denials + Collections.frequency(votes, Vote.GONE) == votes.size();
        boolean byWitness = votes.contains(Vote.DENIES) && (allAreHeard || denials >= 2 || hasSpares);
        boolean byMajority = denials >= 2 && !votes.contains(Vote.SILENT);
        return switch (receipt) {
            case EXISTS, AWAITED -> false;
            case WITHDRAWN -> allAreHeard;
            case SILENT -> byWitness;
            case NO_NOTARY -> byWitness || allAreHeard;
            case DENIED, LONG_SILENT -> byWitness || allAreHeard || byMajority;
        };
    }
}
