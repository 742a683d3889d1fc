package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.protocol.Orders.Basis;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OvertakenOrdersTest {
    private final AtomicLong nextSequence = new AtomicLong(11);
    private final OvertakenOrders overtaken = new OvertakenOrders(3, nextSequence::get);

    @Test
    void anOrderIsRefusedIfItsSubjectHasChangedSinceItsNodeHeardFromTheCoordinator() {
        overtaken.admit("a", new Basis(3, 10));

        assertOvertaken("a", new Basis(3, 10));
        assertOvertaken("b", new Basis(2, 500));
        overtaken.admit("b", new Basis(3, 1));
        overtaken.admit("a", new Basis(3, 11));
        overtaken.admit("a", new Basis(0, 0));
    }

    @Test
    void aSubjectThatIsForgottenCountsAsChanged() {
        for (int subject = 0; subject < 5_000; subject++) {
            overtaken.admit("s" + subject, new Basis(3, nextSequence.getAndIncrement()));
        }

        assertOvertaken("s0", new Basis(3, 11));
    }

    private void assertOvertaken(String subject, Basis basis) {
        assertThatThrownBy(() -> overtaken.admit(subject, basis)).hasMessageContaining("Another call");
    }
}
