package dev.windlass.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    @Test
    void eachFaultFiresItsAlertsAndNoOthers() throws Exception {
        Process promtool = promtool("test", "rules", "src/test/resources/alerts-test.yml");
        String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

        assertThat(promtool.waitFor()).as(output).isZero();
    }

    private static Process promtool(String... arguments) {
        ProcessBuilder command = new ProcessBuilder(arguments).redirectErrorStream(true);
        command.command().addFirst("promtool");
        try {
            return command.start();
        } catch (IOException _) {
            return abort("This needs promtool, of the package 'prometheus', on the PATH");
        }
    }
}
