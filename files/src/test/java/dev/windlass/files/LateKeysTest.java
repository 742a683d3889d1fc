package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateKeysTest {
    @ParameterizedTest
    @CsvSource({"note, type", "type, kind"})
    void aKindThatTheFirstRowsLackStopsTheFileUntilItIsNamed(String early, String late) throws IOException {
        String lines = line(early).repeat(2_500) + line(late).repeat(10);

        assertThatThrownBy(() -> Reading.timed(lines)).hasMessageContaining("line 2501 has the key '" + late);
        assertThat(Reading.timed(lines, "--kind", late).links())
                .filteredOn(link -> link.endsWith("card"))
                .hasSize(10);
        assertThat(Reading.timed(lines, "--kind", "none").links()).noneMatch(link -> link.endsWith("card"));
    }

    @Test
    void aKeyThatCouldNotHaveBeenChosenIsIgnored() throws IOException {
        assertThat(Reading.timed(line("kind").repeat(2_500) + line("type")).links())
                .hasSize(2_501);
    }

    @Test
    void aNamedKeyMustAppearSomewhere() {
        assertThatThrownBy(() -> Reading.timed(line("note"), "--kind", "type")).hasMessageContaining("is not a column");
    }

    private static String line(String key) {
        return "{\"src\": \"a\", \"dst\": \"b\", \"time\": 5, \"" + key + "\": \"card\"}\n";
    }
}
