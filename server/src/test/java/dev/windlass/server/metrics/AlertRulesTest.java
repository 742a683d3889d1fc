package dev.windlass.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Programs;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    @Test
    void eachFaultFiresItsAlertsAndNoOthers() throws Exception {
        Process promtool = new ProcessBuilder(
                        Programs.require("promtool").toString(), "test", "rules", "src/test/resources/alerts-test.yml")
                .redirectErrorStream(true)
                .start();
        String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

        assertThat(promtool.waitFor()).as(output).isZero();
    }
}
