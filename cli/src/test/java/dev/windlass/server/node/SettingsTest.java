package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cli.Main;
import dev.windlass.text.CommandFailure;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest {
    private final Settings created = options(
                    "--window 2s --clock manual --job a.B --jar b.jar --param x=y=1 --max-supersteps 9 --partitions 7 --keep 1m --keep-links 3 --allow-id NA --allow-id=-")
            .forNewCluster(3);

    @Test
    void retentionIsACountOrADuration() {
        assertThat(created.keptWindows()).isEqualTo(30);
        assertThat(created.keptLinkWindows()).isEqualTo(3);
        assertThat(options("--keep 100").forNewCluster(1).keptLinkWindows()).isEqualTo(100);
        assertThat(options("--window 1s").forNewCluster(1).keptWindows()).isEqualTo(86_400);
    }

    @Test
    void partitionsFollowTheCoresThatANewClustersLoopsCanUse() {
        assertThat(options("--window 1s").forNewCluster(3, 2).partitions()).isEqualTo(24);
        assertThat(options("--window 1s").forNewCluster(3, 24).partitions()).isEqualTo(72);
        assertThat(options("--window 1s").forNewCluster(200, 24).partitions()).isEqualTo(2_000);
        assertThat(options("--partitions 5").forNewCluster(3, 24).partitions()).isEqualTo(5);
        assertThat(MemoryBudget.loopCores(24, 8L << 30)).isEqualTo(24);
        assertThat(MemoryBudget.loopCores(24, 1L << 30)).isEqualTo(8);
    }

    @Test
    void aClusterKeepsItsPartitionsOnOtherCores() {
        Settings large = options("--window 1s").forNewCluster(3, 24);

        assertThat(options("--window 1s").forNode(large, 3).partitions()).isEqualTo(72);
    }

    @Test
    void surviveBeingStoredAndBeingPassedToANode() {
        assertThat(Settings.fromJson(created.toJson(), "here")).isEqualTo(created);
        assertThat(options(String.join(" ", created.arguments(Set.of()))).forNewCluster(3))
                .isEqualTo(created);
    }

    @Test
    void noClusterWaitsForARestoreThatItCouldNotTake() {
        assertThatThrownBy(() -> options("--await-restore").forNewCluster(1)).hasMessageContaining("--clock manual");
        assertThatThrownBy(() -> options("--await-restore").forFounding(1)).hasMessageContaining("--clock manual");
    }

    @Test
    void resumingKeepsWhatIsLeftOut() {
        assertThat(options("--window 2000ms").forResuming(created, 3)).isEqualTo(created);
        assertThat(options("--grace 9s").forResuming(created, 3).grace()).isEqualTo(Duration.ofSeconds(9));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--window 3s", "--clock wall", "--partitions 8"})
    void resumingRefusesAChangeToWhatIsFixed(String change) {
        assertThatThrownBy(() -> options(change).forResuming(created, 3))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContainingAll(change.split(" ", -1));
    }

    @Test
    void refusesAnotherNumberOfNodes() {
        assertThatThrownBy(() -> options("--window 2s").forResuming(created, 4)).hasMessageContaining("--nodes 3");
    }

    @Test
    void readsVersion1() {
        String stored = """
                {"version": 1, "settings": {"nodes": 3, "partitions": 24, "window": "PT1M", "grace": "PT5S", "clock": "WALL",
                "job": "PROPAGATION", "futureWindows": 8, "keptWindows": 1440, "keptLinkWindows": 1440}}""";
        assertThat(Settings.fromJson(stored.getBytes(UTF_8), "here"))
                .isEqualTo(options("--job propagation --literal-ids --no-strict-ids")
                        .forNewCluster(3));
    }

    @Test
    void refusesANewerOrDamagedFile() {
        assertThatThrownBy(() -> Settings.fromJson("{\"version\":6}".getBytes(UTF_8), "here"))
                .hasMessageContaining("newer");
        for (String damaged : new String[] {"", "{\"vers", "{\"version\":1}", "{\"version\":1,\"settings\":{}}"}) {
            assertThatThrownBy(() -> Settings.fromJson(damaged.getBytes(UTF_8), "here"))
                    .hasMessageContaining("damaged");
        }
    }

    @Test
    void allowingAnIdRefusesNoOther() {
        Settings literal = options("--literal-ids").forNewCluster(3);

        assertThat(options("--allow-id NA").forResuming(literal, 3).ids().literal())
                .isTrue();
    }

    static SettingsOptions options(String arguments) {
        var parsed = Main.commandLine()
                .parseArgs(("cluster --data unused " + arguments).strip().split(" ", -1));
        return (SettingsOptions)
                parsed.subcommand().commandSpec().mixins().get("options").userObject();
    }
}
