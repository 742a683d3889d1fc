package dev.windlass.server.input;

import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A filter, such as the deny-list, that keeps some well-formed rows of a batch out. Their verdict is
 * {@code denied}, or {@code invalid} if they have a flaw.
 */
public interface Screen<O extends Screen.Outcome> {
    Screen<Outcome> NONE = (_, _, _) -> new NothingDenied();

    /** What a screen made of a batch. */
    interface Outcome {
        /** Returns the rows that are kept out. */
        BitSet denied();

        /** Returns what is wrong with a row that is kept out, if anything is. */
        default Optional<String> flawOf(Rows rows, int row) {
            return Optional.empty();
        }

        /** Returns the counts of denied rows by cause, for a sender that asks why they were denied. */
        List<?> counts();

        /** Returns what is stored with the verdict, so that a retry gets the same outcome. */
        byte[] note();

        /** Returns the {@linkplain Submission#screening edition} of the rules that were applied. */
        default int edition() {
            return 0;
        }

        /** Returns the rows that are not denied. */
        Rows allowed(Rows rows);
    }

    O apply(Rows rows, String key, BatchArrival arrival) throws InterruptedException;

    /** Like {@link #apply}, but returns nothing instead of waiting. */
    default Optional<O> applyAtOnce(Rows rows) {
        return Optional.empty();
    }

    /** Returns the outcome that holds. The verdict may be that of an earlier request with the same key. */
    default O settle(O outcome, Rows rows, Verdict verdict) {
        return outcome;
    }

    /** The outcome that lets everything through. */
    record NothingDenied(BitSet denied, List<?> counts, byte[] note) implements Outcome {
        NothingDenied() {
            this(new BitSet(), List.of(), new byte[0]);
        }

        @Override
        public Rows allowed(Rows rows) {
            return rows;
        }
    }
}
