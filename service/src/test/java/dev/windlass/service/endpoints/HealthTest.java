package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HealthTest extends ServedInMemory {
    @Test
    void aNodeThatServesSaysNothingElse() {
        assertThat(node.get("/health").json()).isEmpty();
    }

    @Test
    void aNodeThatIsStartingGivesNoReasonAndIsToBeLeftRunning() throws IOException {
        var _ = serve(ComponentsJob.DEFAULT);

        assertThat(node.get("/health").problem(503, "does not serve").toString())
                .doesNotContain("starting");
        assertThat(node.get("/live").json()).isEmpty();
        assertThat(node.get("/replicated").status()).isEqualTo(503);
    }
}
