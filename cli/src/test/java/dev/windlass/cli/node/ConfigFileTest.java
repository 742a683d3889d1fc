package dev.windlass.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cli.Main;
import dev.windlass.cluster.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

class ConfigFileTest {
    private static final String NODE = "# A comment\nid = 0\nnodes = a, b:7500\ndata = /var/lib/w \n";

    @TempDir
    private Path directory;

    @Test
    void givesValuesToTheOptionsThatTheCommandLineLeavesOut() throws IOException {
        CommandSpec node = parse(NODE + "window = 2s\nunprotected = true");

        assertThat(node.findOption("id").<Integer>getValue()).isEqualTo(1);
        assertThat(node.findOption("nodes").<List<NodeAddress>>getValue())
                .containsExactly(new NodeAddress("a", 7400), new NodeAddress("b", 7500));
        assertThat(node.findOption("data").<Path>getValue()).isEqualTo(Path.of("/var/lib/w"));
        assertThat(node.findOption("window").<Duration>getValue()).hasSeconds(2);
        assertThat(node.findOption("unprotected").<Boolean>getValue()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "windw = 2s, windw",
        "window = soon, soon",
        "credentials =, no value",
        "config = other, no setting",
        "data = /other, more than once"
    })
    void refusesAMistake(String line, String cause) {
        assertThatThrownBy(() -> parse(NODE + line))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void everyLineOfARepeatedOptionCounts() throws IOException {
        CommandSpec node = parse(NODE + "param = a=1,2\nparam = b=3\nhttp-host = x\nhttp-host = y");

        assertThat(node.findOption("param").<Map<String, String>>getValue()).isEqualTo(Map.of("a", "1,2", "b", "3"));
        assertThat(node.findOption("http-host").<List<String>>getValue()).containsExactly("x", "y");
    }

    @Test
    void aParameterOnTheCommandLineReplacesOnlyItsNamesake() throws IOException {
        Path file = Files.writeString(directory.resolve("node.conf"), NODE + "param = a=1\nparam = b=1\nparam = c=1");

        CommandSpec node = Main.commandLine()
                .parseArgs("node", "--param", "a=2", "--config=" + file, "--param", "b=2")
                .subcommand()
                .commandSpec();

        assertThat(node.findOption("param").<Map<String, String>>getValue())
                .isEqualTo(Map.of("a", "2", "b", "2", "c", "1"));
    }

    private CommandSpec parse(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("node.conf"), text);
        return Main.commandLine()
                .parseArgs("node", "--config", file.toString(), "--id=1")
                .subcommand()
                .commandSpec();
    }
}
