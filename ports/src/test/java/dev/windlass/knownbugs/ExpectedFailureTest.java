package dev.windlass.knownbugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    private final AssertionError failure = new AssertionError("[links counted] expected 1 but was 2");

    @Test
    void theNamedFailureAborts() {
        assertThatThrownBy(() -> ExpectedFailure.expect("links counted", this::fail))
                .isInstanceOf(TestAbortedException.class)
                .hasCause(failure);
    }

    @Test
    void anotherFailureStands() {
        assertThatThrownBy(() -> ExpectedFailure.expect("late links", this::fail))
                .isSameAs(failure);
    }

    @Test
    void aPassFails() {
        assertThatThrownBy(() -> ExpectedFailure.expect("links counted", () -> "passed"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove the annotation");
    }

    private String fail() {
        throw failure;
    }
}
