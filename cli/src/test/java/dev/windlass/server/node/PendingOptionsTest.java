package dev.windlass.server.node;

import static dev.windlass.server.node.SettingsTest.options;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of a local cluster of three nodes, none of which gets ready. */
class PendingOptionsTest {
    private final List<SettingsCopy> nodes = new ArrayList<>();
    private Settings lastRun = given("--keep=50");
    private PendingOptions pending = PendingOptions.NONE;

    @BeforeEach
    void found(@TempDir Path directory) throws IOException {
        for (int node = 0; node < 3; node++) {
            nodes.add(new SettingsCopy(Files.createDirectory(directory.resolve("node-" + node))));
            nodes.getLast().write(lastRun);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void theLastValueGivenHoldsHoweverManyNodesTookAnEarlierOne(int took) throws IOException {
        run("--keep=10");
        nodes.subList(0, took).forEach(node -> node.write(lastRun));
        run("--keep=90");
        run("--grace=1s");

        assertThat(run("")).isEqualTo(given("--keep=90 --grace=1s"));
    }

    @Test
    void whatAllNodesWereGivenSinceWins() throws IOException {
        run("--keep=10");
        nodes.forEach(node -> node.write(given("--keep=90 --grace=1s")));

        assertThat(run("")).isEqualTo(given("--keep=90 --grace=1s"));
    }

    @Test
    void soDoesTheOldValueIfAllNodesWereStartedWithItSince() throws IOException {
        run("--keep=10");
        nodes.forEach(node -> node.write(given("--keep=50")));

        assertThat(run("")).isEqualTo(given("--keep=50"));
    }

    @Test
    void aDefaultThatWasNamedIsGivenToTheNodesAgain() throws IOException {
        run("--future-windows=8");

        assertThat(run("").arguments(pending.options())).containsSequence("--future-windows", "8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "{}", "{\"version\": 1}", "{\"version\": \"x\"}"})
    void aDamagedFileIsNamed(String json) {
        assertThatThrownBy(() -> PendingOptions.fromJson(json.getBytes(UTF_8), "the file"))
                .hasMessageContaining("the file is damaged");
    }

    private Settings run(String arguments) throws IOException {
        Settings before = SettingsCopy.latest(lastRun, pending, nodes);
        lastRun = options(arguments).forResuming(before, 3);
        for (SettingsCopy node : nodes) {
            node.noteNewRun();
        }
        pending = PendingOptions.fromJson(
                pending.plus(options(arguments).named(), before, lastRun, nodes).toJson(), "the file");
        return lastRun;
    }

    private static Settings given(String arguments) {
        return options(arguments).forNewCluster(3);
    }
}
