package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.Orders;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/** Refuses an {@linkplain Orders order} that has been on its way while another changed the same thing. One exists for each term. */
final class OvertakenOrders {
    private static final int REMEMBERED_SUBJECTS = 1_024;

    private final long term;
    private final LongSupplier nextSequence;

    /**
     * For each subject of orders, the sequence number of the first directive after its last change. The earliest comes
     * first.
     */
    private final LinkedHashMap<String, Long> changedBefore = new LinkedHashMap<>();

    private long forgottenBefore;

    OvertakenOrders(long term, LongSupplier nextSequence) {
        this.term = term;
        this.nextSequence = nextSequence;
    }

    /**
     * Throws if the order is out of date, and otherwise notes that its subject changes. The caller must make the change
     * before it waits for anything.
     */
    void admit(String subject, Orders.Basis basis) {
        require(subject, basis, changedBefore(subject));
        noteChange(subject);
    }

    /** Returns the first directive after a subject's last change, or a later one. */
    long changedBefore(String subject) {
        return changedBefore.getOrDefault(subject, forgottenBefore);
    }

    /**
     * Throws unless the node that sent the order had heard this coordinator's directive {@code sequence}, or a later
     * one.
     */
    void require(String subject, Orders.Basis basis, long sequence) {
        boolean isConditional = basis.term() != 0;
        if (isConditional && (basis.term() != term || basis.sequence() < sequence)) {
            throw new EngineException(
                    EngineException.Reason.OVERTAKEN, "Another call may have changed " + subject + " meanwhile");
        }
    }

    void noteChange(String subject) {
        changedBefore.putLast(subject, nextSequence.getAsLong());
        if (changedBefore.size() > REMEMBERED_SUBJECTS) {
            forgottenBefore = changedBefore.pollFirstEntry().getValue();
        }
    }
}
