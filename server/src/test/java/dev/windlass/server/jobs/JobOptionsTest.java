package dev.windlass.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class JobOptionsTest {
    private static final JobSpec STORED = new JobSpec("job", "", new TreeMap<>(Map.of("factor", "2", "offset", "5")));

    @Test
    void aParameterReplacesOnlyItsNamesake() {
        assertThat(resumedWith("--param", "offset=7")).isEqualTo(Map.of("factor", "2", "offset", "7"));
    }

    @Test
    void aNameAloneDropsAStoredParameter() {
        assertThat(resumedWith("--param", "offset")).isEqualTo(Map.of("factor", "2"));
        assertThatThrownBy(() -> resumedWith("--param", "other")).hasMessageContaining("needs a value");
    }

    private static Map<String, String> resumedWith(String... arguments) {
        return CommandLine.populateCommand(new JobOptions(), arguments)
                .over(STORED, "job")
                .parameters();
    }
}
