package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    /** Otherwise the launcher would go without its cache, and say nothing. */
    @Test
    void theStandInSatisfiesEveryCommand() throws IOException {
        assertThat(Rehearsal.run()).isTrue();
    }
}
