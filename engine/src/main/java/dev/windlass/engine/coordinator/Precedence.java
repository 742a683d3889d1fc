package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.Orders;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/** Refuses an {@linkplain Orders order} that has been on its way while another changed the same thing. One exists for each term. */
final class Precedence {
    private static final int REMEMBERED_SUBJECTS = 1_024;

    private final long term;
    private final LongSupplier nextSequence;

    /** The first directive after each subject's last change, earliest first. */
    private final LinkedHashMap<String, Long> changedBefore = new LinkedHashMap<>();

    private long forgottenBefore;

    Precedence(long term, LongSupplier nextSequence) {
        this.term = term;
        this.nextSequence = nextSequence;
    }

    /** The caller must make its change before it waits for anything. */
    void admit(String subject, Orders.Basis basis) {
        boolean isConditional = basis.term() != 0;
        if (isConditional
                && (basis.term() != term || basis.sequence() < changedBefore.getOrDefault(subject, forgottenBefore))) {
            throw new EngineException(
                    EngineException.Reason.OVERTAKEN, "Another call may have changed " + subject + " meanwhile");
        }
        changedBefore.putLast(subject, nextSequence.getAsLong());
        if (changedBefore.size() > REMEMBERED_SUBJECTS) {
            forgottenBefore = changedBefore.pollFirstEntry().getValue();
        }
    }
}
