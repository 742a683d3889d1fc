package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.protocol.Orders.Basis;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
    private final AtomicLong nextSequence = new AtomicLong(11);
    private final Precedence precedence = new Precedence(3, nextSequence::get);

    @Test
    void anOrderIsRefusedIfItsSubjectHasChangedSinceItsNodeHeardFromTheCoordinator() {
        precedence.admit("a", new Basis(3, 10));

        assertOvertaken("a", new Basis(3, 10));
        assertOvertaken("b", new Basis(2, 500));
        precedence.admit("b", new Basis(3, 1));
        precedence.admit("a", new Basis(3, 11));
        precedence.admit("a", new Basis(0, 0));
    }

    @Test
    void aSubjectThatIsForgottenCountsAsChanged() {
        for (int subject = 0; subject < 5_000; subject++) {
            precedence.admit("s" + subject, new Basis(3, nextSequence.getAndIncrement()));
        }

        assertOvertaken("s0", new Basis(3, 11));
    }

    private void assertOvertaken(String subject, Basis basis) {
        assertThatThrownBy(() -> precedence.admit(subject, basis)).hasMessageContaining("Another call");
    }
}
