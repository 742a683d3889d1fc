package dev.windlass.cluster.ledgers;

import java.util.Collection;
import java.util.Collections;

/**
 * When a ledger may be ended before an entry that no copy has shown.
 *
 * <p>A confirmed entry was on every copy, so one denial from a sound disk proves that the entry was not confirmed. But a disk
 * cannot always tell that it is unsound, so every copy is heard unless there is a reason to go on without it. A bookie that has run
 * ever since it was given the ledger is a <em>witness</em>: it denies from its memory, whatever has become of its disk. The proof is in
 * journal/decisions/storage/sealing-on-one-witness.md.
 */
final class SealRule {
    /** What one copy that has not shown the entry counts as. */
    enum Vote {
        /** It lacks the entry, and its bookie has been running since before it was given the ledger. */
        DENIES,
        /** It lacks the entry, but its bookie has started since, perhaps on a disk that is a moment old. */
        DENIES_AFTER_A_START,
        /** It will never tell: its disk is known to be empty, old or unreadable, or its node is dead and being retired. */
        GONE,
        /** It has been silent for longer than the starts of a cluster's nodes lie apart. */
        LONG_SILENT,
        /** It has been given up for now. */
        SILENT,
        /** Its answer is on the way. */
        AWAITED
    }

    private SealRule() {}

    /** Tells whether a witness has denied the entry, and nobody else is worth waiting for. That is enough by itself. */
    static boolean isWitnessed(Collection<Vote> votes) {
        return votes.contains(Vote.DENIES) && !votes.contains(Vote.AWAITED);
    }

    /** Tells whether enough copies have denied the entry that one of them may be wrong. Takes one vote for each copy. */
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
