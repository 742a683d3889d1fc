package dev.windlass.engine.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Schema;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Kept;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.protocol.Voters;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LatestWindowTest {
    private final SilentNetwork network = new SilentNetwork();
    private volatile CompletableFuture<Void> start = new CompletableFuture<>();

    /** The only voter has not read the control record, and so answers no question. */
    @Test
    void whoeverWaitsForTheStartOfARoundGoesOnWhenThatIsGivenUp() {
        LatestWindow latest = onNode(0, 1);

        CompletableFuture<Publication> queued;
        // The lock keeps the first round from being given up before the second is queued.
        synchronized (latest) {
            var _ = latest.find();
            start = new CompletableFuture<>();
            queued = latest.find();
            assertThat(start).isNotDone();
        }

        assertThatThrownBy(queued::join).hasMessageContaining("Too few voters");
        assertThat(start).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void readersWhoKeepTryingInAnOutageCostEachVoterAtMost500QuestionsASecond() {
        int nodes = 200;
        LatestWindow latest = onNode(nodes - 1, nodes);

        long startNanos = System.nanoTime();
        for (int attempt = 0; attempt < 4; attempt++) {
            assertThatThrownBy(latest.find()::join).hasMessageContaining("Too few voters");
        }
        long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();

        long shareOfOneNode = 1 + millis * 500 / 1_000 / nodes;
        assertThat(network.framesToFirstVoter.get()).isPositive().isLessThanOrEqualTo(shareOfOneNode);
    }

    /** On that thread it would hold up the fibers, and could wait for a lock that a fiber is next to get. */
    @Test
    void aRoundThatWasPutOffDoesNotStartOnTheThreadOfTheFibers() {
        LatestWindow latest = onNode(0, 1);
        latest.noteStored(new Publication(0, 1, Voters.of(1), Kept.ALL));
        Set<String> threads = ConcurrentHashMap.newKeySet();
        while (threads.size() < 2) {
            start = new CompletableFuture<>();
            // Two reads that come during a round share the next, and the one after that is put off.
            CompletableFuture<?> crowd = start.thenCompose(_ -> CompletableFuture.allOf(latest.find(), latest.find()));
            latest.find().join();
            crowd.join();
            start = new CompletableFuture<>();
            var _ = start.thenRun(() -> threads.add(Thread.currentThread().getName()));
            threads.add(Thread.currentThread().getName());
            latest.find().join();
        }

        assertThat(threads).doesNotContain("fibers");
    }

    private LatestWindow onNode(int node, int nodes) {
        Platform platform = new Platform(
                new UUID(0, 0),
                "tested",
                new ThreadScheduler(1),
                network,
                null,
                null,
                null,
                null,
                MemoryAccount.unlimited(),
                null,
                () -> Lineup.of(nodes));
        EngineSettings settings = EngineSettings.of(nodes, Duration.ofMinutes(1), Duration.ZERO, ClockMode.MANUAL);
        JobPlan job = new JobPlan(Schema.of(Long.class), List.of(), List.of());
        return new LatestWindow(
                NodeContext.create(node, settings, Tuning.defaults(), job, platform), () -> start.complete(null));
    }

    private static final class SilentNetwork implements Network {
        final AtomicLong framesToFirstVoter = new AtomicLong();

        @Override
        public void send(int node, Lane lane, byte[] frame) {
            if (node == 0) {
                framesToFirstVoter.incrementAndGet();
            }
        }

        @Override
        public void runAmongFrames(long delayNanos, Runnable task) {
            CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS).execute(task);
        }

        @Override
        public void listen(Receiver receiver) {}

        @Override
        public void watchCrashes(IntConsumer watcher) {}

        @Override
        public CompletableFuture<PortState> tryClientPort(int node) {
            return CompletableFuture.completedFuture(PortState.SILENT);
        }
    }
}
