package dev.windlass.server.node;

import static dev.windlass.server.node.SettingsTest.options;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.Requester;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.fixtures.MemoryMetadata;
import dev.windlass.server.backup.Description;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class NodeSettingsTest {
    private static final Path OLD_BACKUP = Path.of("src/test/resources/backups/releases/0.5.0/backup.json");

    private final Metadata metadata = new Coordinated();
    private final AtomicInteger renewals = new AtomicInteger();
    private final Map<Integer, NodeSettings> running = new ConcurrentHashMap<>();
    private Set<Integer> members = Set.of(0, 1, 2);

    @ParameterizedTest
    @CsvSource({
        "--expire=*=90d, --expire=*=2m, --expire=*=90d, --expire *=2m",
        "--expire=*=2m, --expire=*=90d, --expire=*=90d, --expire *=90d",
        "--expire=*=2m, --expire=never, '', --expire never",
        "'', --expire=*=2m, '', --expire *=2m",
        "--expire=a=9d --expire=*=1d, --expire=b=1h --expire=*=2d, --expire=a=9d --expire=b=1d --expire=*=2d, --expire b=1h",
        "--expire=a=9d, --expire=*=1d, --expire=a=9d, --expire *=1d",
        "'', --forget-unlinked, '', --forget-unlinked",
        "--forget-unlinked, --no-forget-unlinked, '', --no-forget-unlinked",
        "--keep=9000, --keep=90, --keep=9000, --keep 90",
        "--keep-links=5, --keep-links=9, --keep-links=9, --keep-links 9",
        "--grace=1m, --grace=0s, --grace=1m, --grace 0",
        "--future-windows=9, --future-windows=1, --future-windows=9, --future-windows 1",
        "--max-supersteps=99, --max-supersteps=5, --max-supersteps=99, --max-supersteps 5",
        "--allow-id=NA, --no-literal-ids, --allow-id=NA, no --allow-id",
        "'', --literal-ids, '', --literal-ids"
    })
    void aChangeNeedsAllNodesAndRemovesNothingUntilThen(String before, String after, String between, String shown)
            throws InterruptedException {
        startAll(before);
        assertInForce(before);

        start(0, after);
        start(1, after);
        start(2, "");
        assertInForce(between);
        assertThat(running.get(2).differences())
                .anySatisfy(each -> assertThat(each).contains("nodes 0, 1 started with", shown, "waits for node 2"));

        start(2, after);
        assertInForce(after);
        startAll("");
        assertInForce(after);
        assertThat(running.get(0).differences()).isEmpty();
    }

    @Test
    void aSlipOnEachNodeInTurnLeavesNoTrace() throws InterruptedException {
        startAll("--expire=*=90d");
        for (int node : members) {
            start(node, "--expire=*=2m --keep=9000");
            start(node, "");
        }

        assertInForce("--expire=*=90d");
    }

    @Test
    void aSlipOnTheNodeThatFoundsTheClusterRemovesNothing() throws InterruptedException {
        start(0, "--expire=*=2m --keep=1 --grace=0s");
        start(1, "");
        start(2, "");

        assertInForce("");
    }

    @Test
    void aSlipOnTheNodeThatFoundsTheClusterLetsNoPlaceholderIn() throws InterruptedException {
        start(0, "--literal-ids");
        start(1, "");
        assertInForce("");

        start(2, "");
        assertInForce("");
        assertThat(running.get(2).differences()).anyMatch(each -> each.contains("node 0 started with --literal-ids"));
    }

    @Test
    void theFirstLinksGoByTheRuleForIdsOfAllNodesThatHaveStarted() throws InterruptedException {
        start(0, "--allow-id=NA");
        start(1, "--allow-id=NA");
        assertInForce("--allow-id=NA");

        assertThat(start(2, "--allow-id=NA").ids().allowed()).containsExactly("NA");
    }

    @Test
    void aChangeThatWasTakenBackWhileItsNodesWereDownIsNotStored() throws InterruptedException {
        startAll("--expire=*=90d");
        start(0, "--expire=*=2m");
        start(1, "--expire=*=2m");
        running.clear();

        start(2, "--expire=*=2m");
        start(0, "");
        start(1, "");

        assertInForce("--expire=*=90d");
    }

    @Test
    void rawLinksStaySetApartAfterKeepHasHadTheSameValue() throws InterruptedException {
        startAll("--keep-links=60");
        startAll("--keep=60");
        startAll("--keep=5000");

        assertInForce("--keep=5000 --keep-links=60");
    }

    @Test
    void aRestoreWhoseCallerHasGivenUpChangesNothing() throws Exception {
        startAll("--grace=1m");
        startAll("");
        Description backup = Description.fromJson(Files.readAllBytes(OLD_BACKUP));
        Requester gone = () -> {
            throw new IllegalStateException("given up");
        };

        assertThatThrownBy(() -> ScopedValue.where(Requester.CURRENT, gone).call(() -> {
                    running.get(0).restore(backup);
                    return true;
                }))
                .hasMessage("given up");
        assertInForce("--grace=1m");
    }

    @Test
    void aChangeDoesNotWaitForANodeThatHasLeft() throws InterruptedException {
        startAll("");
        start(0, "--keep=9");
        start(1, "--keep=9");
        members = Set.of(0, 1);

        assertInForce("--keep=9");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--window=2s --clock=manual --partitions=5 --tag-prefix=a=a: --link-store=off",
                "--job=bfs --param=source=7"
            })
    void whatIsLeftOutStaysButForTheWaitForRetries(String given) throws InterruptedException {
        startAll(given + " --max-retry-wait=0s");
        startAll("");

        assertInForce(given);
    }

    @Test
    void theLinkStoreIsTurnedOnOnlyWhileNoEngineRuns() throws Exception {
        startAll("--link-store=off");
        String on = "--link-store=on --expire=*=1d";
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int node : members) {
                Future<?> started = threads.submit(() -> start(node, on));
                while (!started.isDone()) {
                    renewals.incrementAndGet();
                    Thread.sleep(10);
                }
                started.get();
                assertInForce("--link-store=off");
            }
            assertThat(running.get(0).differences())
                    .anyMatch(each -> each.contains("--link-store on. The change needs all nodes stopped"));

            for (Future<?> started : members.stream()
                    .map(node -> threads.submit(() -> start(node, on)))
                    .toList()) {
                started.get();
            }
        }

        assertInForce(on);
        assertThatThrownBy(() -> start(0, "--link-store=off")).hasMessageContaining("--link-store on, which cannot");
    }

    @Test
    void anUpgradeKeepsWhatTheVotersLastHadAndRevivesNoExpiry() throws InterruptedException {
        storeAsOfRelease050("server.settings", "--expire=*=2m --keep=9000 --tag-prefix=a=a:");
        for (int voter : members) {
            storeAsOfRelease050("server.settings-of-voter-" + voter, "--expire=*=2m --literal-ids --keep=1" + voter);
        }

        start(0, "--expire=*=2m");
        assertInForce("--keep=12 --literal-ids --tag-prefix=a=a:");

        startAll("--expire=*=90d");
        assertInForce("--keep=12 --literal-ids --tag-prefix=a=a: --expire=*=90d");
    }

    @Test
    void whatRelease050ChangesAfterATrialOnOneNodeCountsAtTheUpgrade() throws InterruptedException {
        storeAsOfRelease050("server.settings", "--keep=3");
        start(0, "--keep=3");
        for (int voter : members) {
            storeAsOfRelease050("server.settings-of-voter-" + voter, "");
        }

        startAll("");

        assertInForce("");
    }

    @Test
    void aParameterOfANodesFirstStartOutlastsARestartDuringTheUpgrade() throws InterruptedException {
        storeAsOfRelease050("server.settings", "--expire=*=90d");
        start(0, "--expire=*=90d");
        start(0, "");
        start(1, "--expire=*=90d");
        start(2, "--expire=*=90d");

        assertInForce("--expire=*=90d");
    }

    @Test
    void anUpgradeLastsWhileANodeHasGoneBackAfterATrial() throws InterruptedException {
        storeAsOfRelease050("server.settings", "");
        start(0, "");
        running.clear();
        start(1, "");
        start(2, "");
        refreshAll();
        assertThat(storedRecord().isUpgrading()).isTrue();

        start(0, "");
        refreshAll();
        assertThat(storedRecord().isUpgrading()).isFalse();
    }

    @Test
    void aBackupBeforeAllNodesHaveStartedAfterRelease050HasThisNodesParameters() throws InterruptedException {
        storeAsOfRelease050("server.settings", "--expire=*=90d");

        assertThat(start(0, "--expire=*=90d").parametersToSave())
                .isNotEmpty()
                .isEqualTo(options("--expire=*=90d").forNewCluster(3).job().parameters());
    }

    @Test
    void butItHasNoExpiryThatIsShorterThanAnothers() throws InterruptedException {
        storeAsOfRelease050("server.settings", "--expire=*=90d");
        start(0, "--expire=*=90d --expire-every=2h");

        assertThat(start(1, "--expire=*=2m --expire-every=2h").parametersToSave())
                .isEqualTo(options("--expire=*=90d --expire-every=2h")
                        .forNewCluster(3)
                        .job()
                        .parameters());
    }

    @Test
    void anUpgradeKeepsTheParametersThatCameFromABackupUntilTheyAreChanged(@TempDir Path backup) throws Exception {
        String forBackup = forBackupThatExpires(backup);
        storeAsOfRelease050("server.settings", "--expire=*=90d");

        for (int node : List.of(0, 1, 0, 2)) {
            start(node, forBackup);
        }
        assertInForce("--expire=*=90d");

        startAll(forBackup + " --expire=never");
        running.clear();
        startAll(forBackup);
        assertInForce("--expire=never");
    }

    @Test
    void thoseOnWhichTheUpgradedNodesDifferOutlastARestart(@TempDir Path backup) throws Exception {
        String forBackup = forBackupThatExpires(backup);
        storeAsOfRelease050("server.settings", "--expire=*=90d");
        start(0, forBackup);
        start(1, forBackup);
        start(2, "");
        refreshAll();
        refreshAll();
        assertThat(storedRecord().isUpgrading()).isFalse();

        start(0, forBackup);
        start(2, "--expire=*=90d");

        assertInForce("--expire=*=90d");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlipIsTakenBackThoughTheBackupHasTheSameValue(boolean isUpgraded, @TempDir Path backup) throws Exception {
        String forBackup = forBackupThatExpires(backup);
        if (isUpgraded) {
            storeAsOfRelease050("server.settings", "--expire=*=90d");
        }
        startAll(isUpgraded ? forBackup : "--expire=*=90d");
        refreshAll();
        startAll(forBackup + " --expire=never");
        refreshAll();
        startAll(forBackup);

        for (int node : members) {
            start(node, forBackup + " --expire=*=90d");
            start(node, forBackup);
        }

        assertInForce("--expire=never");
        assertThat(running.get(0).differences()).isEmpty();
    }

    @Test
    void aProposalNeedNotSayWhetherItIsOfTheUpgrade() {
        Settings stored = options("").forNewCluster(3);
        SettingsRecord record =
                SettingsRecord.of(stored, null).after(0, options("--keep=9").forNewCluster(3), false, members);
        String json = new String(record.toJson(), UTF_8).replace(",\"ofUpgrade\":false", "");

        assertThat(json).doesNotContain("ofUpgrade");
        assertThat(SettingsRecord.fromJson(json.getBytes(UTF_8))).isEqualTo(record);
    }

    private static String forBackupThatExpires(Path backup) throws IOException {
        Map<String, String> parameters =
                options("--expire=*=90d").forNewCluster(3).job().parameters();
        Files.writeString(
                backup.resolve("backup.json"),
                Files.readString(OLD_BACKUP)
                        .replaceFirst("\\{ }", JsonMapper.shared().writeValueAsString(parameters)));
        return "--for-backup=" + backup;
    }

    private void storeAsOfRelease050(String key, String given) {
        String json = new String(options(given).forNewCluster(3).toJson(), UTF_8).replaceFirst("\\d+", "3");
        assertThat(metadata.compareAndSet(key, Metadata.ABSENT, json.getBytes(UTF_8)))
                .isCompletedWithValue(true);
    }

    private SettingsRecord storedRecord() {
        return SettingsRecord.fromJson(
                metadata.read(SettingsRecord.KEY).join().orElseThrow().value());
    }

    private void assertInForce(String given) throws InterruptedException {
        refreshAll();
        for (int node : List.of(0, 1, 2)) {
            if (running.containsKey(node)) {
                running.get(node).refresh();
                assertThat(running.get(node).inForce()).isEqualTo(options(given).forNewCluster(3));
            }
        }
    }

    private void startAll(String given) throws InterruptedException {
        for (int node : members) {
            start(node, given);
        }
        refreshAll();
    }

    /** Does what the thread of each running node does in every period. */
    private void refreshAll() throws InterruptedException {
        for (NodeSettings each : running.values()) {
            each.refresh();
        }
    }

    private NodeSettings start(int node, String given) throws InterruptedException {
        NodeSettings settings = new NodeSettings(metadata, node, options(given), () -> members);
        settings.enter();
        running.put(node, settings);
        return settings;
    }

    /** Metadata with a control record whose version the test moves, as a running coordinator does. */
    private final class Coordinated implements Metadata {
        private final Metadata values = new MemoryMetadata();

        @Override
        public CompletableFuture<Integer> version(String key) {
            return CompletableFuture.completedFuture(renewals.get());
        }

        @Override
        public CompletableFuture<Optional<Versioned>> read(String key) {
            return values.read(key);
        }

        @Override
        public CompletableFuture<Boolean> compareAndSet(String key, int expectedVersion, byte[] value) {
            return values.compareAndSet(key, expectedVersion, value);
        }

        @Override
        public CompletableFuture<Void> delete(String key) {
            return values.delete(key);
        }
    }
}
