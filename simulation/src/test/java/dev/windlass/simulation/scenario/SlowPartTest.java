package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.health.Bottleneck;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.Slowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A node whose link, disk or processor alone is slow costs the others nothing from ten seconds after that begins. */
class SlowPartTest {
    private static final int NOTICE_MILLIS = 10_000;
    private static final int CALL_GAP_MILLIS = 100;

    /** A narrow link shows only as its queue fills, and then that queue delays the coordinator and the voters too. */
    private static final int BACKING_UP_MILLIS = 5_000;

    /** With its copies, more than a narrow link carries for one node. */
    private static final int HEAVY_BATCH = 4_000;

    private final Scenario s = new Scenario(1);
    private int victim;
    private int batchRecords = 10;
    private boolean calling = true;

    enum Role {
        WORKER,
        COORDINATOR,
        METADATA_LEADER
    }

    private record Call(long startMillis, long millis) {}

    static Stream<Arguments> slownessAndRole() {
        return Stream.of(Slowness.values())
                .flatMap(slowness -> Stream.of(Role.values()).map(role -> Arguments.of(slowness, role)));
    }

    @ParameterizedTest
    @MethodSource("slownessAndRole")
    void itIsNamedLosesItsWorkStaysOutAndReturnsOnceItIsFast(Slowness slowness, Role role) {
        s.clock = ClockMode.WALL;
        s.grace = Duration.ofSeconds(5);
        s.workload = new Sums(40, 3, 2, false);
        s.run(() -> {
            victim = nodeWith(role);
            s.clients.leaveOut(Set.of(victim));
            List<Call> acknowledgements = keepCalling(this::submit);
            s.world.sleep(7_000);
            List<Call> reads = keepCalling(() -> s.clients.reader().latestResults(anyOther()));

            batchRecords = slowness == Slowness.NARROW_LINK ? HEAVY_BATCH : batchRecords;
            Runnable cure = slowness.inflictOn(s.world, machine(victim));
            s.world.sleep(NOTICE_MILLIS + (slowness == Slowness.NARROW_LINK ? BACKING_UP_MILLIS : 0));
            batchRecords = 10;
            long since = s.world.millis();
            long epoch = assertExcluded(bottleneckOf(slowness)).epoch();
            s.world.sleep(30_000);
            calling = false;

            assertThat(assertExcluded(bottleneckOf(slowness)).epoch()).isEqualTo(epoch);
            assertThat(p99From(since, acknowledgements)).isLessThanOrEqualTo(100);
            assertThat(p99From(since, reads)).isLessThanOrEqualTo(100);
            // Only the node itself can tell that it holds no request for a window, and a stopped one tells late.
            // Windows whose grace a change of coordinator or of the metadata's leader has interrupted get that time
            // back.
            long lagSince = since + (role == Role.WORKER ? 0 : s.grace.toMillis());
            assertThat(worstLagFrom(lagSince)).isLessThanOrEqualTo(slowness == Slowness.STUTTER ? 800 : 500);
            assertTurnsClientsAway();
            assertThat(warnings())
                    .as("the warnings of a slow node")
                    .singleElement()
                    .asString()
                    .contains("Node " + victim + " is far slower");

            cure.run();
            s.clients.leaveOut(Set.of());
            long curedAt = s.world.millis();
            s.clients.awaitHealth();
            assertThat(s.world.millis() - curedAt).isLessThan(30_000);
            s.await("give the node work", () -> status().nodes().get(victim).partitions() > 0);
            s.clients.verify(1);
        });
    }

    /** A failover would have to replay them from their journals, while the slow node still serves them. */
    @Test
    void partitionsWithoutAStandbyAreLoadedElsewhereFirst() {
        s.tuning = s.tuning.withStandbys(Tuning.Standbys.NONE);
        s.run(() -> {
            victim = nodeWith(Role.WORKER);
            s.submit(0, 100);
            s.clients.publish(0);
            long restores = logLines("is restored: with").size();

            Slowness.LATE_PACKETS.inflictOn(s.world, machine(victim));
            s.world.sleep(NOTICE_MILLIS);

            assertExcluded(Bottleneck.NETWORK);
            assertThat(logLines("is restored: from memory")).hasSize(s.partitions / s.nodes);
            assertThat(logLines("is restored: with")).hasSize((int) restores);
        });
    }

    /** {@link StarvationTest} has nodes that all stop now and then. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "STUTTER")
    void nobodyIsDroppedWhenAllOrMostAreSlow(Slowness slowness) {
        s.run(() -> {
            long epoch = s.clients.status().epoch();
            List<Runnable> cures = s.cluster.nodes().stream()
                    .skip(s.world.random().nextInt(3))
                    .map(node -> slowness.inflictOn(s.world, machine(node)))
                    .toList();
            for (int window = 0; window < 20; window++) {
                s.submit(window, 20);
                s.close(window);
                s.world.sleep(1_000);
            }
            cures.forEach(Runnable::run);
            s.clients.verify(1);

            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
            assertThat(warnings()).isEmpty();
        });
    }

    @Test
    void slowNodesThatComeOneAfterAnotherAreEachFoundAsQuickly() {
        s.run(() -> {
            for (int turn = 0; turn < 8; turn++) {
                victim = turn % s.nodes;
                Runnable cure = Slowness.LATE_PACKETS.inflictOn(s.world, machine(victim));
                s.world.sleep(NOTICE_MILLIS);
                assertExcluded(Bottleneck.NETWORK);
                s.world.sleep(NOTICE_MILLIS);
                cure.run();
                s.world.sleep(5_000);
            }
        });
    }

    /** The cause may follow the partitions, and would then take one node after another while no long pass ends. */
    @Test
    void aNodeThatIsFastAsSoonAsItHasNoWorkMakesTheNextBeBorneWithForLonger() {
        s.run(() -> {
            victim = 1;
            Runnable cure = Slowness.LATE_PACKETS.inflictOn(s.world, machine(victim));
            s.await("find the node slow", () -> !warnings().isEmpty());
            cure.run();
            s.clients.awaitHealth();

            victim = 2;
            Slowness.LATE_PACKETS.inflictOn(s.world, machine(victim));
            s.world.sleep(NOTICE_MILLIS);
            assertThat(warnings()).hasSize(1);
            s.world.sleep(NOTICE_MILLIS);
            assertExcluded(Bottleneck.NETWORK);
        });
    }

    @Test
    void aNarrowLinkThatFirstShowsAsSilenceKeepsItsNodeOut() {
        s.run(() -> {
            victim = nodeWith(Role.WORKER);
            s.cluster.process(victim).pause();
            Slowness.NARROW_LINK.inflictOn(s.world, machine(victim));
            s.world.sleep(4_000);
            s.cluster.process(victim).resume();
            long epoch = status().epoch();
            s.world.sleep(60_000);

            assertThat(assertExcluded(Bottleneck.NETWORK).epoch()).isEqualTo(epoch);
        });
    }

    @Test
    void aSlowNodeServesAgainWhenTooFewOthersAreLeft() {
        s.nodes = 3;
        s.run(() -> {
            victim = nodeWith(Role.WORKER);
            s.submit(0, 20);
            s.clients.publish(0);
            Slowness.SLOW_DISK.inflictOn(s.world, machine(victim));
            s.world.sleep(NOTICE_MILLIS);
            assertExcluded(Bottleneck.DISK);

            s.cluster.crash((victim + 1) % s.nodes);

            s.await("read from the slow node", () -> s.clients.reader().results(victim, 0));
        });
    }

    private ClusterStatus assertExcluded(Bottleneck bottleneck) {
        ClusterStatus status = status();
        assertThat(status.coordinator()).isNotNull().isNotEqualTo(victim);
        assertThat(status.nodes().get(victim))
                .extracting("id", "state", "partitions", "detail", "slow", "release")
                .containsExactly(
                        victim, ClusterStatus.NodeState.EXCLUDED, 0, bottleneck.inWords(), bottleneck, "simulated");
        return status;
    }

    private void assertTurnsClientsAway() {
        assertThatThrownBy(() -> askOn(victim, Engine::latestWindow)).cause().hasMessageEndingWith("ask another node");
    }

    private static Bottleneck bottleneckOf(Slowness slowness) {
        return switch (slowness) {
            case NARROW_LINK, LATE_PACKETS -> Bottleneck.NETWORK;
            case SLOW_DISK -> Bottleneck.DISK;
            case STUTTER -> Bottleneck.PROCESSOR;
        };
    }

    private int nodeWith(Role role) {
        int coordinator = s.clients.status().coordinator();
        int leader = s.cluster.site().metadataLeader();
        return switch (role) {
            case COORDINATOR -> coordinator;
            case METADATA_LEADER -> leader;
            case WORKER ->
                s.world.pick(s.cluster.nodes().stream()
                        .filter(node -> node != coordinator && node != leader)
                        .toList());
        };
    }

    private void submit() {
        long now = s.clients.watermark().now();
        long[] times = LongStream.generate(() -> now).limit(batchRecords).toArray();
        assertThat(s.clients.writer().submitAt(times).accepts(now)).isTrue();
    }

    /** Makes calls in an open loop, and returns the list to which the calls' times are added. */
    private List<Call> keepCalling(Runnable call) {
        List<Call> calls = new ArrayList<>();
        s.world.start(() -> {
            while (calling) {
                s.world.start(() -> {
                    long start = s.world.millis();
                    call.run();
                    calls.add(new Call(start, s.world.millis() - start));
                });
                s.world.sleep(CALL_GAP_MILLIS);
            }
        });
        return calls;
    }

    private static long p99From(long millis, List<Call> calls) {
        long[] sorted = calls.stream()
                .filter(call -> call.startMillis() >= millis)
                .mapToLong(Call::millis)
                .sorted()
                .toArray();
        return sorted[sorted.length * 99 / 100];
    }

    private long worstLagFrom(long millis) {
        long first = (Machine.START_MILLIS + millis - s.grace.toMillis()) / s.windowMillis;
        return LongStream.range(first, (s.clients.watermark().now() - s.grace.toMillis()) / s.windowMillis)
                .mapToObj(window -> askOn(anyOther(), engine -> engine.summary(window, Duration.ofSeconds(2))))
                .mapToLong(SlowPartTest::lagOf)
                .max()
                .orElseThrow();
    }

    private static long lagOf(WindowSummary window) {
        return window.publishedAt() - window.dueAt() - window.retryWaitMillis();
    }

    private <T> T askOn(int node, Function<Engine, T> call) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        s.cluster.process(node).start(() -> {
            try {
                answer.complete(call.apply(s.cluster.engine(node)));
            } catch (EngineException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer.join();
    }

    private ClusterStatus status() {
        return askOn(anyOther(), Engine::status);
    }

    private int anyOther() {
        return (victim + s.world.random().nextInt(1, s.nodes)) % s.nodes;
    }

    private List<String> warnings() {
        return logLines("is far slower");
    }

    private List<String> logLines(String part) {
        return s.world.runLog().linesWith(part);
    }

    private Machine machine(int node) {
        return s.cluster.site().topology().machine(node);
    }
}
