package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command does what was typed whatever its environment, and its exit status is true. */
class ExitStatusIT {
    private static final Path SHELL = Path.of("/bin/sh");

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void argumentsAreUtf8WhereTheLocaleIsMissing(String locale) throws IOException {
        assertThat(withPrefix(locale, "\\303\\251").output()).isEqualTo("account,label\n2,2\n\u00e91,2\n");
    }

    @Test
    void anArgumentThatIsNoTextIsRefused() throws IOException {
        assertThat(withPrefix("C", "\\351").failure()).contains("not text in the locale's encoding");
    }

    @Test
    void runningOutOfHeapIsAFailureAndNotAResultWithRefusedRows() throws IOException {
        Files.writeString(directory.resolve("long.csv"), "1,2\n3," + "x".repeat(15_000_000));

        Launch run = Launch.startWith(
                Map.of("WINDLASS_JAVA_OPTS", "-Xmx16m"), Launch.LAUNCHER, directory, "components", "long.csv");

        assertThat(run.failure()).contains("OutOfMemoryError");
        assertThat(run.process().exitValue()).isEqualTo(1);
        assertThat(directory).isDirectoryNotContaining("glob:**/hs_err*");
    }

    /** The shell makes the bytes, since this JVM would encode them by its own locale. */
    private Launch withPrefix(String locale, String octalBytes) throws IOException {
        String script = "echo 1,2 | \"$0\" components - --src-prefix \"$(printf \"$1\")\"";
        return Launch.startWith(Map.of("LC_ALL", locale), SHELL, directory, "-c", script, Launch.LAUNCHER, octalBytes);
    }
}
