package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SubmitTest {
    /** Stored verdicts and the Java client depend on this hash. The client's {@code KeyOwnersTest} has the same cases. */
    @Test
    void aKeysPartitionNeverChanges() {
        assertThat(List.of("a", "first", "12345678", "batch-2026-03-04/000017"))
                .map(key -> Submit.partitionOf(key, 1_000))
                .containsExactly(470, 46, 330, 988);
    }
}
