package dev.windlass.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cli.Main;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.server.node.Settings;
import dev.windlass.server.node.SettingsOptions;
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
import org.junit.jupiter.params.provider.ValueSource;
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            expire = card=2d/expire = *=1d | --grace=5s | --expire=card=2d --expire=*=1d
            expire = card=2d | --expire=*=1d | --expire=card=2d --expire=*=1d
            expire = card=2d/expire = *=3d | --expire=*=1d | --expire=card=2d --expire=*=1d
            expire = card=2d | --expire=never | --expire=never
            expire = never | --expire=*=1d | --expire=*=1d
            tag-prefix = a=a:/tag-prefix = b=b: | --tag-prefix=a=c: | --tag-prefix=a=a: --tag-prefix=b=b: --tag-prefix=a=c:
            allow-id = NA | --allow-id=null | --allow-id=NA,null
            literal-ids = true | --literal-ids | --literal-ids
            literal-ids = true | --no-literal-ids | --no-literal-ids
            """)
    void theCommandLineDropsNoRuleOfTheFileThatItDoesNotName(String lines, String given, String together)
            throws IOException {
        Path file = Files.writeString(directory.resolve("node.conf"), NODE + lines.replace('/', '\n'));
        Settings expected = settingsOf(("node --id=0 --nodes=a --data=d " + together).split(" ", -1));

        assertThat(settingsOf("node", "--config", file.toString(), given)).isEqualTo(expected);
        assertThat(settingsOf("node", given, "--config", file.toString())).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node.conf", "kubernetes.yml"})
    void theShippedFilesKeepTheDefaultSettings(String name) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("../deploy", name)).stream()
                .filter(line -> line.matches(" *[a-z-]+ = .*"))
                .toList();
        Path file = Files.write(directory.resolve("node.conf"), lines);

        assertThat(settingsOf("node", "--id=0", "--nodes=a", "--config=" + file))
                .isEqualTo(settingsOf("node", "--id=0", "--nodes=a", "--data=d"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--expire=card=365d,transfer=365d",
                "--expire=card=365d transfer=365d",
                "--expire=card,transfer=365d",
                "--expire=card =365d",
                "--expire='card'=365d",
                "--expire=card*=365d",
                "--tag-prefix=a=a:,b=b:",
                "--tag-prefix=a=a:,b:",
                "--tag-prefix=a=a: b=b:",
                "--tag-prefix=a=a: # cards"
            })
    void aListIsNotTakenForOneRule(String option) {
        assertThatThrownBy(() -> settingsOf("node", "--id=0", "--nodes=a", "--data=d", option))
                .hasMessageContainingAll(option.split("=", 2)[0], "Repeat the option");
    }

    @ParameterizedTest
    @CsvSource({
        "literal-ids = true, true",
        "literal-ids = false, false",
        "no-literal-ids = true, false",
        "no-literal-ids = false, true"
    })
    void aSwitchHasBothItsNamesAndTheCommandLineWins(String line, boolean literal) throws IOException {
        String config = "--config=" + Files.writeString(directory.resolve("node.conf"), NODE + line);

        assertThat(settingsOf("node", config).ids().literal()).isEqualTo(literal);
        assertThat(settingsOf("node", config, "--literal-ids").ids().literal()).isTrue();
        assertThat(settingsOf("node", config, "--no-literal-ids").ids().literal())
                .isFalse();
    }

    @Test
    void aKindMayHaveTheSignsOfAListAfterABackslash() {
        Settings settings = settingsOf("node", "--id=0", "--nodes=a", "--data=d", "--expire=a\\=1\\,b\\'\\|\\;\\c=1s");

        assertThat(settings.job().parameters()).containsEntry("expire", "a%3D1%2Cb%27%7C%3B%5Cc=1000");
    }

    @Test
    void aListIsNotTakenForOneParameter() {
        Settings settings =
                settingsOf("node", "--id=0", "--nodes=a", "--data=d", "--param=tag-prefixes=a=a:,link-store=off");

        assertThatThrownBy(settings.job()::load).hasMessageContaining("seems to set 'link-store' too");
    }

    private static Settings settingsOf(String... arguments) {
        CommandSpec node = Main.commandLine().parseArgs(arguments).subcommand().commandSpec();
        return ((SettingsOptions) node.mixins().get("options").userObject()).forNewCluster(1);
    }

    private CommandSpec parse(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("node.conf"), text);
        return Main.commandLine()
                .parseArgs("node", "--config", file.toString(), "--id=1")
                .subcommand()
                .commandSpec();
    }
}
