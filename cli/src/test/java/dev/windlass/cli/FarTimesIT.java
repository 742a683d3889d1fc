package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A time in the wrong unit closes no window, and a file that really is about the future can still be sent. */
class FarTimesIT {
    private static final long MICROSECONDS = 1_700_000_000_000_000L;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void microsecondsMoveTheWatermarkByNoWayIn() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            cluster.send(0, "k", "1,2,5");
            cluster.ask(0, node -> node.watermark(MICROSECONDS)).problem(400, "milliseconds");
            cluster.ask(0, node -> node.post("/v1/holds/feed?ttl=1m&time=" + MICROSECONDS, ""))
                    .problem(400, "milliseconds");
            assertThat(ingest(cluster, "3,4," + MICROSECONDS).out()).contains("0 accepted", "1 future");

            assertThat(cluster.get(0, "/v1/status")
                            .json()
                            .get("first_open_window")
                            .asLong())
                    .isZero();

            CommandRun far = ingest(cluster, "5,6,4102444800000\n6,7,7258118400000");
            assertThat(far.out()).contains("2 accepted");
            assertThat(far.exitCode()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneRowFromAFastClockLeavesThePresentOpen(boolean keepOpen) throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            String rows = rowsAtHours(-2, -1, 8);
            CommandRun history = keepOpen ? ingest(cluster, rows, "--keep-open") : ingest(cluster, rows);
            assertThat(history.out()).contains("2 accepted", "1 future");

            assertThat(run(cluster, "go-live").exitCode()).isZero();
            assertThat(ingest(cluster, rowsAtHours(0)).out()).contains("1 accepted");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFewRowsThatLieAheadWaitForTheirTimeIfMoreFollows(boolean allAhead) throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            String rows = rowsAtHours(allAhead ? 1 : -1, 2, 3);
            assertThat(ingest(cluster, rows, "--keep-open").out()).contains("3 accepted");

            assertThat(run(cluster, "go-live").exitCode()).isZero();
            assertThat(ingest(cluster, rowsAtHours(0)).out()).contains("1 accepted");
        }
    }

    @Test
    void aReplayMayPassThePresentAndThenCannotGoLive() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            CommandRun replay = ingest(cluster, rowsAtHours(-1, 1, 2));
            assertThat(replay.out()).contains("3 accepted");
            assertThat(replay.err()).contains("is published: 4 accounts");

            CommandRun live = run(cluster, "go-live");
            assertThat(live.exitCode()).isOne();
            assertThat(live.err()).contains("would be late");
            assertThat(run(cluster, "status").out()).contains("manual");
        }
    }

    @Test
    void goLiveWaitsForAWatermarkThatIsLessThanAMinuteAhead() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual", "--window", "1s")) {
            long ahead = System.currentTimeMillis() + 40_000;
            assertThat(run(cluster, "watermark", Long.toString(ahead)).exitCode())
                    .isZero();

            assertThat(run(cluster, "go-live").exitCode()).isZero();
            assertThat(System.currentTimeMillis()).isGreaterThan(ahead - 1_000);
            assertThat(run(cluster, "status").out()).contains("wall");
        }
    }

    @Test
    void goLiveEndsOnlyOnceHistoryIsPublished() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            var _ = ingest(cluster, rowsAtHours(IntStream.range(-3_000, 0).toArray()), "--keep-open");

            assertThat(run(cluster, "go-live").exitCode()).isZero();

            assertThat(cluster.get(0, "/v1/accounts/-1").json().get("size").asInt())
                    .isEqualTo(3_001);
        }
    }

    @Test
    void goLiveDoesNotWaitForAHoldAndTheStatusSaysHowFarBehindItKeepsTheCluster() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            var _ = ingest(cluster, rowsAtHours(-73), "--keep-open");
            long held = System.currentTimeMillis() - Duration.ofDays(3).toMillis();
            cluster.ask(0, node -> node.post("/v1/holds/feed?ttl=5m&time=" + held, ""))
                    .text();

            CommandRun live = run(cluster, "go-live");

            assertThat(live.exitCode()).isZero();
            assertThat(live.err()).contains("'feed'");
            assertThat(cluster.get(0, "/v1/accounts/-73").json().get("size").asInt())
                    .isEqualTo(2);
            assertThat(cluster.get(0, "/v1/status").json().get("behind_ms").asLong())
                    .isBetween(
                            Duration.ofHours(71).toMillis(),
                            Duration.ofHours(73).toMillis());
            assertThat(run(cluster, "status").out()).containsPattern("behind +3d");
        }
    }

    private static String rowsAtHours(int... hours) {
        long now = System.currentTimeMillis();
        return Arrays.stream(hours)
                .mapToObj(hour -> "100," + hour + "," + (now + hour * 3_600_000L))
                .collect(Collectors.joining("\n"));
    }

    private CommandRun ingest(RunningCluster cluster, String rows, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("links.csv"), "src,dst,time\n" + rows + "\n");
        return run(
                cluster,
                Stream.concat(Stream.of("ingest", file.toString(), "--time-unit", "ms"), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static CommandRun run(RunningCluster cluster, String... arguments) {
        return CommandRun.of(
                Stream.concat(Stream.of(arguments), Stream.of("--url", "http://127.0.0.1:" + cluster.port()))
                        .toArray(String[]::new));
    }
}
