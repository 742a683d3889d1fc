package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.simulation.check.NamedWriter;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.scenario.NeverLateTest.Failure;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Slowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A named writer neither lapses nor is late, whatever fails and for however long. These are the faults and seeds of the plain
 * senders' tests, and those that defeat them. There is no grace and no wait for retries, so only the marks keep a window open.
 */
class WritersOutlastFaultsTest {
    private static final String PLAIN = "dev.windlass.simulation.scenario.";
    private static final List<Failure> MENDABLE =
            List.of(Failure.CRASH, Failure.PAUSE, Failure.POWER_CUT, Failure.CUT_OFF_FROM_PEERS);

    private final List<NamedWriter> writers = new ArrayList<>();
    private final List<CompletableFuture<Void>> senders = new ArrayList<>();
    private Scenario s = scenario(1);

    /** The default lets the slowest client get a mark past one silent node. Where it may meet several, a test raises it. */
    private Duration timeout = WriterTerms.DEFAULT_TIMEOUT;

    @ParameterizedTest
    @MethodSource(PLAIN + "NeverLateTest#failuresAndTimes")
    void aFailureForGood(Failure failure, int beforeEndMillis, boolean ofCoordinator) {
        s.windowMillis = 5_000;
        run(() -> {
            failLater(victim(ofCoordinator), failure, millisUntilSecondEnd() - beforeEndMillis, 0);
            writeFor(20_000);
        });
    }

    @ParameterizedTest
    @MethodSource(PLAIN + "NeverLateTest#failuresAndReturns")
    void aFailureAndAReturn(Failure failure, int beforeEndMillis, boolean ofCoordinator, int awayMillis) {
        s.windowMillis = 5_000;
        run(() -> {
            long afterMillis = millisUntilSecondEnd() - beforeEndMillis;
            failLater(victim(ofCoordinator), failure, afterMillis, awayMillis);
            writeFor(afterMillis + awayMillis + 5_000);
        });
    }

    @ParameterizedTest
    @MethodSource(PLAIN + "NeverLateTest#failuresAndSeeds")
    void aFailureOfAnyLengthAtAnyTime(Failure failure, int seed) {
        s = scenario(seed);
        run(() -> {
            failLater(victim(seed % 2 == 0), failure, draw(9_000), 100 + draw(11_900));
            writeFor(25_000);
        });
    }

    /** One node fails for long. Others, up to a majority, fail briefly meanwhile. */
    @ParameterizedTest
    @MethodSource(PLAIN + "ClientsPartTest#seeds")
    void overlappingFailures(int seed) {
        s = scenario(seed);
        s.windowMillis = s.world.pick(List.of(1_000, 2_000, 10_000));
        timeout = Duration.ofSeconds(30);
        run(() -> {
            int first = s.cluster.anyNode();
            failLater(first, s.world.pick(MENDABLE), draw(10_000), 10_000 + draw(30_000));
            long burstAt = draw(30_000);
            for (int other = draw(4); other > 0; other--) {
                long at = s.world.chance(0.7) ? burstAt + draw(3_000) : draw(45_000);
                failLater((first + other) % s.nodes, s.world.pick(MENDABLE), at, 100 + draw(9_000));
            }
            writeFor(45_000);
        });
    }

    @ParameterizedTest
    @CsvSource({"POWER_CUT,6000,4200,5", "POWER_CUT,6000,4200,12", "CRASH,2000,500,30", "CRASH,4000,1200,30"})
    void oneFailureAfterAnother(Failure failure, long periodMillis, int downMillis, int failures) {
        timeout = Duration.ofSeconds(30);
        run(() -> {
            for (int turn = 0; turn < failures; turn++) {
                failLater(turn % s.nodes, failure, turn * periodMillis, downMillis);
            }
            writeFor(failures * periodMillis);
        });
    }

    /** It lasts far longer than the time-out, and than the bound for plain senders. */
    @ParameterizedTest
    @CsvSource({"CRASH,5", "POWER_CUT,5", "PAUSE,5", "CRASH,3", "PAUSE,3", "CUT_OFF_FROM_PEERS,3"})
    void anOutageOfFiveMinutes(Failure failure, int nodes) {
        run(() -> {
            for (int node = 0; node < nodes; node++) {
                failLater(node, failure, 2_500, 300_000);
            }
            writeFor(5_000);
            s.world.sleep(300_000);
            writeFor(10_000);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aSlowNode(Slowness slowness) {
        run(() -> {
            var _ = slowness.inflictOn(s.world, s.cluster.process(3).machine());
            writeFor(30_000);
        });
    }

    @ParameterizedTest
    @MethodSource(PLAIN + "DelayedBatchesTest#seeds")
    void aBrokenLinkBetweenTwoWorkers(int seed) {
        s = scenario(seed);
        run(() -> {
            s.world.after(2_000_000, () -> s.cluster.site().topology().cut(List.of(2, 3), List.of(2, 3)));
            writeFor(30_000);
        });
    }

    @ParameterizedTest
    @MethodSource(PLAIN + "DelayedBatchesTest#seeds")
    void aShortageOfDiskThatOutlastsTheBound(int seed) {
        s = scenario(seed);
        run(() -> {
            s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, 20_000));
            writeFor(5_000);
            s.world.sleep(100_000);
            assertThat(s.clients.status().blockedBy()).contains("short of disk");
            s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, 1 << 30));
        });
    }

    /** The batches name no time to hold, so it is the mark that gets the oldest ones their room. */
    @ParameterizedTest
    @MethodSource(PLAIN + "DelayedBatchesTest#seedsAndSharesRefusedUnread")
    void anOutageThatQueuesMoreThanFitsInMemory(int seed, double unread) {
        s = scenario(seed);
        s.nodes = 3;
        s.partitions = 6;
        s.windowMillis = 2_000;
        s.memoryBytes = (256 << 20) / 100;
        run(() -> {
            s.cluster.nodes().forEach(node -> failLater(node, Failure.CRASH, 5_000, 20_000));
            Writer client = s.clients.newSlowestWriter();
            client.refuseUnread(unread);
            send(writers.getFirst(), () -> client, 83, 250, 40_000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void slowUploadsThatBreakOff(int breaks) {
        run(() -> send(
                writers.getFirst(),
                () -> {
                    Writer client = s.clients.newSlowestWriter();
                    client.uploadFor(3_000);
                    client.haveUploadsBreak(breaks);
                    return client;
                },
                700,
                1,
                10_000));
    }

    @Test
    void aNodeThatWasRetiredLongAgo() {
        s.nodes = 6;
        run(() -> {
            s.cluster.process(5).kill();
            s.cluster.site().setLineup(new Lineup(s.nodes, Set.of(), Set.of(5), false), 0);
            writeFor(40_000);
        });
    }

    /** The jump lasts long enough to be followed. */
    @Test
    void clocksThatAllJumpAhead() {
        run(() -> {
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setClockErrorMillis(5_000));
            writeFor(20_000);
        });
    }

    /** Nothing tells this from a stop of two days, so windows would close by those clocks. */
    @Test
    void clocksThatStayAheadAfterAStart() {
        s.nodes = 3;
        run(() -> {
            for (Duration error : List.of(Duration.ofDays(2), Duration.ZERO)) {
                for (int node : s.cluster.nodes()) {
                    s.crash(s.cluster.process(node), 100);
                    s.cluster.process(node).machine().setClockErrorMillis(error.toMillis());
                }
                s.world.sleep(80_000);
                writeFor(10_000);
            }
        });
    }

    private static Scenario scenario(long seed) {
        Scenario scenario = new Scenario(seed);
        scenario.clock = ClockMode.WALL;
        scenario.grace = Duration.ZERO;
        scenario.maxRetryWait = Duration.ZERO;
        scenario.workload = new Sums(40, 1, 2, false);
        return scenario;
    }

    private void run(Runnable script) {
        s.run(() -> {
            writers.add(s.clients
                    .newNamedWriter("quick", timeout, s.clients.newWriter())
                    .start());
            writers.add(s.clients
                    .newNamedWriter("slow", timeout, s.clients.newSlowestWriter())
                    .start());
            script.run();

            s.clients.expect("get all verdicts", () -> senders.forEach(CompletableFuture::join));
            s.clients.verify(1);
            s.clients.expect("end the writers", () -> writers.forEach(NamedWriter::end));
            assertThat(writers).extracting(NamedWriter::lateRecords).as("late").containsOnly(0);
            assertThat(writers).extracting(NamedWriter::lapses).as("lapses").containsOnly(0);
        });
    }

    /** Each batch has a new client, which may meet any failed node for the first time. */
    private void writeFor(long millis) {
        var quick = s.world.fork(() -> send(writers.getFirst(), s.clients::newWriter, 450, 1, millis));
        send(writers.getLast(), s.clients::newSlowestWriter, 1_100, 1, millis);
        quick.join();
    }

    private void send(NamedWriter writer, Supplier<Writer> client, int everyMillis, int records, long forMillis) {
        for (long sent = 0; sent < forMillis; sent += everyMillis) {
            senders.add(s.world.fork(() -> {
                long[] times = new long[records];
                Arrays.fill(times, s.clients.watermark().now());
                writer.submitAt(client.get(), times);
            }));
            s.world.sleep(everyMillis);
        }
    }

    private int victim(boolean coordinator) {
        return coordinator ? s.clients.status().coordinator() : s.nodes - 2;
    }

    private long millisUntilSecondEnd() {
        long now = s.clients.watermark().now();
        return s.cluster.settings().startOf(s.cluster.settings().windowOf(now) + 2) - now;
    }

    /** A length of 0 stands for ever. */
    private void failLater(int node, Failure failure, long afterMillis, long forMillis) {
        s.world.after(afterMillis * 1_000, () -> {
            s.world.logFault(failure + " on node " + node + " for " + forMillis + " ms");
            failure.strike.accept(s, node);
        });
        if (forMillis > 0) {
            s.world.after((afterMillis + forMillis) * 1_000, () -> failure.undo(s, node));
        }
    }

    private int draw(int bound) {
        return s.world.random().nextInt(bound);
    }
}
