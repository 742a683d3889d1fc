package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cli.Main;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.fixtures.MemoryMetadata;
import dev.windlass.server.input.IdRule;
import dev.windlass.text.CommandFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest {
    private final Settings created = options(
                    "--window 2s --clock manual --job a.B --jar b.jar --param x=y=1 --max-supersteps 9 --partitions 7 --keep 1m --keep-links 3")
            .forNewCluster(3);

    @Test
    void retentionIsACountOrADuration() {
        assertThat(created.keptWindows()).isEqualTo(30);
        assertThat(created.keptLinkWindows()).isEqualTo(3);
        assertThat(options("--keep 100").forNewCluster(1).keptLinkWindows()).isEqualTo(100);
        assertThat(options("--window 1s").forNewCluster(1).keptWindows()).isEqualTo(86_400);
    }

    @ParameterizedTest
    @CsvSource({
        "--grace 1s, 9000, 9000, 9000, 9000",
        "--grace 1s, 9000, 60, 9000, 1440",
        "--keep 10, 9000, 5000, 10, 5000",
        "--keep 10, 9000, 9000, 10, 10",
        "--keep-links 5, 9000, 9000, 9000, 5",
        "--grace 1s, 10, 10, 1440, 1440"
    })
    void aNodeThatLeavesOutItsRetentionKeepsNoLessThanItsCluster(
            String given, long windows, long links, long keptWindows, long keptLinks) {
        SettingsOptions options = options(given);

        assertThat(options.allowingAtLeast(
                                options.forNewCluster(3),
                                new Allowances(
                                        Duration.ZERO, 0, 0, new Keeping(windows, links), IdRule.NO_PLACEHOLDERS))
                        .allowances()
                        .kept())
                .isEqualTo(new Keeping(keptWindows, keptLinks));
    }

    @Test
    void oneNodesWrongRetentionIsNotFollowedOnceItIsLeftOut() throws InterruptedException {
        Metadata metadata = new MemoryMetadata();
        start(metadata, 0, "--keep 2000");
        for (int node = 0; node < 3; node++) {
            start(metadata, node, "--keep 9000");
        }
        start(metadata, 1, "--keep 90");
        start(metadata, 5, "--keep 90");

        for (int node : List.of(1, 0, 2, 5)) {
            assertThat(start(metadata, node, "--grace 1s")).isEqualTo(new Keeping(9000, 9000));
        }
    }

    @Test
    void aNodeThatLeavesOutOtherOptionsAllowsNoLessThanTheVotersLastDid() throws InterruptedException {
        Metadata metadata = new MemoryMetadata();
        start(metadata, 0, "--grace 1m");
        assertThat(allowancesAtStart(metadata, 3, "--keep 9").grace()).hasMinutes(1);

        start(metadata, 1, "--grace 2m --future-windows 50 --max-supersteps 2000000");
        assertThat(allowancesAtStart(metadata, 7, "--keep 9"))
                .isEqualTo(new Allowances(
                        Duration.ofMinutes(2), 50, 2_000_000, new Keeping(9, 9), IdRule.NO_PLACEHOLDERS));

        for (int voter = 0; voter < 4; voter++) {
            assertThat(allowancesAtStart(metadata, voter, "--keep 9 --grace 1s --future-windows 1 --max-supersteps 5"))
                    .isEqualTo(new Allowances(Duration.ofSeconds(1), 1, 5, new Keeping(9, 9), IdRule.NO_PLACEHOLDERS));
        }
        assertThat(allowancesAtStart(metadata, 0, "--keep 9"))
                .isEqualTo(
                        new Allowances(Duration.ofSeconds(5), 8, 1_000_000, new Keeping(9, 9), IdRule.NO_PLACEHOLDERS));
    }

    @Test
    void aShorterRetentionIsFollowedOnceAllVotersHaveIt() throws InterruptedException {
        Metadata metadata = new MemoryMetadata();
        start(metadata, 0, "--keep 9000");
        start(metadata, 0, "--keep 2000");
        start(metadata, 1, "--keep 2000");
        assertThat(start(metadata, 5, "--grace 1s")).isEqualTo(new Keeping(9000, 9000));

        start(metadata, 2, "--keep 2000");

        assertThat(start(metadata, 3, "--grace 1s")).isEqualTo(new Keeping(2000, 2000));
    }

    @Test
    void aNodeTakesTheIdsThatItsVotersTakeUnlessItIsToldOtherwise() throws InterruptedException {
        Metadata metadata = new MemoryMetadata();
        assertThat(allowancesAtStart(metadata, 0, "--keep 9").ids()).isEqualTo(IdRule.NO_PLACEHOLDERS);

        start(metadata, 1, "--allow-id NA --allow-id=-");

        assertThat(allowancesAtStart(metadata, 7, "--keep 9").ids().allowed()).containsExactly("-", "NA");
        assertThat(allowancesAtStart(metadata, 7, "--no-literal-ids").ids()).isEqualTo(IdRule.NO_PLACEHOLDERS);
        Settings allowing = options("--allow-id NA --allow-id=-").forNewCluster(3);
        assertThat(Settings.fromJson(allowing.toJson(), "here")).isEqualTo(allowing);
        assertThat(options(String.join(" ", allowing.arguments())).forNewCluster(3))
                .isEqualTo(allowing);
    }

    @Test
    void anUpgradedClusterTakesPlaceholdersUntilAllVotersRefuseThem() throws InterruptedException {
        Metadata metadata = new MemoryMetadata();
        String stored = """
                {"version": 2, "settings": {"nodes": 3, "partitions": 24, "window": "PT1M", "grace": "PT5S", "clock": "WALL",
                "job": {"name": "contraction", "jar": "", "parameters": {}}, "maxSupersteps": 1000000, "futureWindows": 8,
                "keptWindows": 1440, "keptLinkWindows": 1440}}""";
        assertThat(metadata.compareAndSet("server.settings", Metadata.ABSENT, stored.getBytes(UTF_8)))
                .isCompletedWithValue(true);

        for (int voter = 0; voter < 3; voter++) {
            assertThat(allowancesAtStart(metadata, 7, "--keep 9").ids()).isEqualTo(IdRule.LITERAL);
            start(metadata, voter, "--no-literal-ids");
        }

        assertThat(allowancesAtStart(metadata, 7, "--keep 9").ids()).isEqualTo(IdRule.NO_PLACEHOLDERS);
    }

    @Test
    void surviveBeingStoredAndBeingPassedToANode() {
        assertThat(Settings.fromJson(created.toJson(), "here")).isEqualTo(created);
        assertThat(options(String.join(" ", created.arguments())).forNewCluster(3))
                .isEqualTo(created);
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
                .isEqualTo(options("--job propagation --literal-ids").forNewCluster(3));
    }

    @Test
    void refusesANewerOrDamagedFile() {
        assertThatThrownBy(() -> Settings.fromJson("{\"version\":4}".getBytes(UTF_8), "here"))
                .hasMessageContaining("newer");
        for (String damaged : new String[] {"", "{\"vers", "{\"version\":1}", "{\"version\":1,\"settings\":{}}"}) {
            assertThatThrownBy(() -> Settings.fromJson(damaged.getBytes(UTF_8), "here"))
                    .hasMessageContaining("damaged");
        }
    }

    /** Returns what a node keeps in a cluster that began with three. */
    private static Keeping start(Metadata metadata, int node, String arguments) throws InterruptedException {
        return allowancesAtStart(metadata, node, arguments).kept();
    }

    private static Allowances allowancesAtStart(Metadata metadata, int node, String arguments)
            throws InterruptedException {
        SettingsOptions options = options(arguments);
        Settings own = options.forNewCluster(3);
        return SettingsRegister.followVoters(metadata, node, own, most -> options.allowingAtLeast(own, most))
                .allowances();
    }

    private static SettingsOptions options(String arguments) {
        var parsed = Main.commandLine().parseArgs(("cluster --data unused " + arguments).split(" ", -1));
        return (SettingsOptions)
                parsed.subcommand().commandSpec().mixins().get("options").userObject();
    }
}
