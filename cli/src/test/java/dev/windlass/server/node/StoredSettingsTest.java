package dev.windlass.server.node;

import static dev.windlass.server.node.SettingsTest.options;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Keeping;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.fixtures.MemoryMetadata;
import dev.windlass.server.input.IdRule;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of a stored setting when the nodes start with other options. */
class StoredSettingsTest {
    private final Map<Integer, NodeSettings> running = new HashMap<>();
    private final Metadata metadata = new MemoryMetadata();

    @Test
    void aClusterWithVersion2TakesPlaceholdersUntilAllNodesRefuseThem() throws InterruptedException {
        String stored = """
                {"version": 2, "settings": {"nodes": 3, "partitions": 24, "window": "PT1M", "grace": "PT5S", "clock": "WALL",
                "job": {"name": "contraction", "jar": "", "parameters": {}}, "maxSupersteps": 1000000, "futureWindows": 8,
                "keptWindows": 1440, "keptLinkWindows": 1440}}""";
        assertThat(metadata.compareAndSet("server.settings", Metadata.ABSENT, stored.getBytes(UTF_8)))
                .isCompletedWithValue(true);
        assertThat(startAll("--keep 9").ids()).isEqualTo(IdRule.LITERAL);

        assertLiteralUntilAllRefuse();
    }

    @Test
    void aClusterWithVersion4TakesReformattedIdsUntilAllNodesRefuseThem() throws InterruptedException {
        String stored = """
                {"version": 4, "settings": {"nodes": 3, "partitions": 24, "window": "PT1M", "grace": "PT5S", "clock": "WALL",
                "maxRetryWait": "PT90S", "job": {"name": "contraction", "jar": "", "parameters": {}}, "maxSupersteps": 1000000,
                "futureWindows": 8, "keptWindows": 1440, "keptLinkWindows": 1440, "keepsLinksApart": false,
                "ids": {"literal": false, "allowed": []}}}""";
        assertThat(metadata.compareAndSet("server.settings", Metadata.ABSENT, stored.getBytes(UTF_8)))
                .isCompletedWithValue(true);

        assertThat(startAll("--no-literal-ids").ids()).isEqualTo(IdRule.NO_PLACEHOLDERS);
        assertThat(start(0, "--strict-ids").ids()).isEqualTo(IdRule.NO_PLACEHOLDERS);
        assertThat(startAll("--strict-ids").ids()).isEqualTo(IdRule.STRICT);
        assertThat(startAll("").ids()).isEqualTo(IdRule.STRICT);
    }

    @Test
    void aNewClusterIsStrict() throws InterruptedException {
        assertThat(startAll("").ids()).isEqualTo(IdRule.STRICT);
    }

    @Test
    void noLiteralIdsEndsAStoredLiteralIds() throws InterruptedException {
        startAll("--literal-ids --no-strict-ids");
        assertThat(startAll("").ids()).isEqualTo(IdRule.LITERAL);

        assertLiteralUntilAllRefuse();
    }

    @ParameterizedTest
    @CsvSource({
        "--keep 9000 --keep-links 5000, --keep 10, 10, 5000",
        "--keep 9000 --keep-links 60, --keep 9999, 9999, 60",
        "--keep 9000, --keep 10, 10, 10",
        "--keep 9000, --keep-links 5, 9000, 5"
    })
    void rawLinksFollowKeepUnlessTheyWereSetApart(String before, String after, long windows, long links)
            throws InterruptedException {
        startAll(before);

        assertThat(startAll(after).allowances().kept()).isEqualTo(new Keeping(windows, links));
    }

    private void assertLiteralUntilAllRefuse() throws InterruptedException {
        assertThat(start(0, "--no-literal-ids").ids()).isEqualTo(IdRule.LITERAL);
        assertThat(start(1, "--no-literal-ids").ids()).isEqualTo(IdRule.LITERAL);
        assertThat(start(2, "--no-literal-ids").ids()).isEqualTo(IdRule.NO_PLACEHOLDERS);
        assertThat(startAll("").ids()).isEqualTo(IdRule.NO_PLACEHOLDERS);
    }

    private Settings startAll(String given) throws InterruptedException {
        start(0, given);
        start(1, given);
        return start(2, given);
    }

    /** Returns what is then in force on that node. */
    private Settings start(int node, String given) throws InterruptedException {
        NodeSettings settings = new NodeSettings(metadata, node, options(given), () -> Set.of(0, 1, 2));
        settings.enter();
        running.put(node, settings);
        for (NodeSettings each : running.values()) {
            each.refresh();
        }
        settings.refresh();
        return settings.inForce();
    }
}
