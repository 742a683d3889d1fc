package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.LabelBatch;
import dev.windlass.components.read.Labels;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.calls.GatheredRead;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node gets a batch of 20 lookups of four ids every few milliseconds. */
class BatchedLookupsTest {
    private static final int ACCOUNTS = 2_000;
    private static final int LOOKUPS = 20;
    private static final int IDS = 4;

    private final Scenario s = new Scenario(Long.getLong("windlass.seed", 1));
    private final List<Batch> batches = new ArrayList<>();
    private long shown;

    @Test
    void aLookupTakesLessThanTwoMessages() {
        run(() -> {
            int[] frames = {0};
            s.meter().set((operation, _) -> {
                frames[0] += operation == Operation.CONTROL_FRAME ? 1 : 0;
                return false;
            });

            lookUpFor(100, 1, -1);

            assertThat((double) frames[0] / (batches.size() * LOOKUPS)).isLessThan(2);
            assertThat(check()).isZero();
        });
    }

    /** A message takes 2 ms, and every node gets a batch in each millisecond. Without gaps each sends over 14,000 a second. */
    @Test
    void aSlowNetworkGetsFewerMessages() {
        run(() -> {
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(2_000));
            lookUpFor(100, 1, -1);
            int[] frames = {0};
            s.meter().set((operation, _) -> {
                frames[0] += operation == Operation.CONTROL_FRAME ? 1 : 0;
                return false;
            });

            lookUpFor(200, 1, -1);

            assertThat(frames[0] / s.nodes * 5)
                    .as("messages a second from each node")
                    .isLessThan(13_000);
            assertThat(check()).isZero();
        });
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "7, true", "7, false"})
    void noneFailsOrWaitsLongWhileANodeFailsAndWindowsArePublished(int victim, boolean isKilled) {
        run(() -> {
            s.submit(1, ACCOUNTS / 2);
            s.clients.leaveOut(Set.of(victim));
            s.world.after(60_000, isKilled ? () -> s.cluster.crash(victim) : s.cluster.process(victim)::pause);
            s.world.after(4_000_000, isKilled ? () -> s.cluster.start(victim) : s.cluster.process(victim)::resume);
            s.world.after(20_000, () -> s.world.start(() -> s.close(1)));

            lookUpFor(300, 8, victim);
            lookUpFor(4_000, 100, victim);

            assertThat(check()).isZero();
            assertThat(batches).anyMatch(batch -> batch.window == 0).anyMatch(batch -> batch.window == 1);
            assertThat(batches).allMatch(batch -> batch.millis < 50);
        });
    }

    /** The node pauses for 30 ms at a time, as in a long garbage collection, which is too short to count as unwell. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void aNodeThatKeepsPausingDelaysNoBatchByItsPause(int victim) {
        run(() -> {
            for (int pause = 0; pause < 4; pause++) {
                s.world.after(20_000 + pause * 100_000, s.cluster.process(victim)::pause);
                s.world.after(50_000 + pause * 100_000, s.cluster.process(victim)::resume);
            }

            lookUpFor(400, 4, victim);

            assertThat(check()).isZero();
            assertThat(batches).allMatch(batch -> batch.millis < 15);
        });
    }

    /** Each message from or to the slow node takes about 15 ms. */
    @Test
    void aSlowNodeIsPassedOver() {
        run(() -> {
            s.cluster.site().topology().machine(7).setSlowdown(60);

            lookUpFor(400, 4, 7);

            assertThat(check()).isZero();
            assertThat(batches).allMatch(batch -> batch.millis < 15);
        });
    }

    /** All nodes become slow at once, as when they get their full load just after their start. Each message then takes about 100 ms. */
    @Test
    void aClusterThatIsSlowForAllRefusesNoBatch() {
        run(() -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.site().topology().machine(node).setSlowdown(400));

            lookUpFor(2_000, 20, -1);
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.site().topology().machine(node).setSlowdown(1));

            assertThat(check()).isZero();
            assertThat(batches).anyMatch(batch -> batch.millis > 400);
        });
    }

    /** Each message takes about 180 ms, so by chance many batches end long before one that began earlier. */
    @Test
    void aBatchThatIsOvertakenOnAClusterThatIsSlowForAllIsNotRefused() {
        run(() -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.site().topology().machine(node).setSlowdown(650));

            lookUpFor(2_000, 20, -1);
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.site().topology().machine(node).setSlowdown(1));

            assertThat(check()).isZero();
        });
    }

    /** So many rows reach each node at once that it hands the reading of its tables to other threads. */
    @Test
    void theLargestBatchesFromAllNodesAtOnceAreExact() {
        run(() -> {
            AccountIds ids = new AccountIds();
            LongStream.range(0, 2L * ACCOUNTS).forEach(number -> ids.add(number % ACCOUNTS));
            List<LabelBatch> answers = new ArrayList<>();
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.process(node).start(() -> {
                        var _ = ComponentsJob.CONTRACTION
                                .reader(s.cluster.engine(node).open(0))
                                .lookupBatch(ids)
                                .thenAccept(answers::add);
                    }));
            s.await("end the lookups", () -> answers.size() == s.nodes);

            Labels right = lookUpAll(0);
            for (LabelBatch answer : answers) {
                Labels found = answer.found().labels();
                for (int index = 0; index < ids.size(); index++) {
                    assertThat(found.sizes()[index]).isEqualTo(right.sizes()[index % ACCOUNTS]);
                    assertThat(found.labels().get(index))
                            .isEqualTo(right.labels().get(index % ACCOUNTS));
                }
            }
        });
    }

    @Test
    void aPartitionWithoutAnyCopyFailsOnlyTheLookupsThatNeedIt() {
        s.tuning = s.tuning.withStandbys(Tuning.Standbys.NONE);
        run(() -> {
            s.cluster.process(7).pause();
            s.world.after(4_000_000, s.cluster.process(7)::resume);

            lookUpFor(100, 10, 7);

            assertThat(check()).isBetween(1L, 9L * batches.size() * LOOKUPS / 10);
            assertThat(batches).allMatch(batch -> batch.millis < 1_500);
        });
    }

    @Test
    void aNodeThatIsCutOffRefusesItsBatches() {
        run(() -> {
            List<Integer> others =
                    s.cluster.nodes().stream().filter(node -> node != 7).toList();
            s.cluster.site().topology().cut(List.of(7), others);
            IntStream.range(0, 80).forEach(_ -> {
                batches.add(new Batch(7));
                s.world.sleep(10);
            });

            assertThat(batches.subList(1, 75)).allMatch(batch -> batch.outcome.isCompletedExceptionally());
            s.cluster.site().topology().mend(List.of(7), others);
        });
    }

    private void run(Runnable script) {
        s.nodes = 12;
        s.partitions = 2 * s.nodes;
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            s.submit(0, ACCOUNTS / 3);
            s.clients.publish(0);
            s.world.sleep(5_000);
            script.run();
        });
    }

    private void lookUpFor(int millis, int millisApart, int notAt) {
        for (int turn = 0; turn < millis / millisApart; turn++) {
            IntStream.range(0, s.nodes).filter(node -> node != notAt).forEach(node -> batches.add(new Batch(node)));
            s.world.sleep(millisApart);
        }
    }

    /** Compares all answers with those of one large lookup, and returns how many lookups have failed. */
    private long check() {
        s.await("end the lookups", () -> batches.stream().allMatch(batch -> batch.outcome.isDone()));
        s.world.sleep(8_000);
        Map<Long, Labels> all = new HashMap<>();
        long failed = 0;
        for (Batch batch : batches) {
            LabelBatch answer = batch.outcome.join();
            assertThat(batch.window).isGreaterThanOrEqualTo(batch.shownAtClose);
            Labels right = all.computeIfAbsent(batch.window, this::lookUpAll);
            Labels found = answer.found().labels();
            for (int index = 0; index < LOOKUPS * IDS; index++) {
                int account = (int) batch.ids.get(index).key();
                if (answer.failureIn(index, index + 1) == null) {
                    assertThat(found.sizes()[index]).isEqualTo(right.sizes()[account]);
                    assertThat(found.labels().get(index))
                            .isEqualTo(right.labels().get(account));
                }
                failed += index % IDS == 0 && answer.failureIn(index, index + IDS) != null ? 1 : 0;
            }
        }
        return failed;
    }

    private Labels lookUpAll(long window) {
        AccountIds ids = new AccountIds();
        LongStream.range(0, ACCOUNTS).forEach(ids::add);
        CompletableFuture<Labels> found = new CompletableFuture<>();
        s.cluster
                .process(1)
                .start(() -> found.complete(ComponentsJob.CONTRACTION
                        .reader(s.cluster.engine(1).open(window))
                        .lookup(ids)));
        s.await("look up all accounts", found::isDone);
        return found.join();
    }

    /**
     * One batch of lookups. A lookup could have joined it until it was closed, so its window must be no earlier than any that had
     * been shown by then.
     */
    private final class Batch implements GatheredRead<Map.Entry<Long, LabelBatch>> {
        final AccountIds ids = new AccountIds();
        final CompletableFuture<LabelBatch> outcome;
        long shownAtClose = -1;
        long window;
        long millis;

        Batch(int node) {
            IntStream.range(0, LOOKUPS * IDS)
                    .forEach(_ -> ids.add(s.world.random().nextInt(ACCOUNTS)));
            long start = s.world.millis();
            CompletableFuture<Void> onNode = new CompletableFuture<>();
            outcome = onNode.thenCompose(_ -> s.cluster.engine(node).readGathered(this))
                    .thenApply(found -> {
                        window = found.getKey();
                        shown = Math.max(shown, window);
                        millis = s.world.millis() - start;
                        return found.getValue();
                    });
            s.cluster.process(node).start(() -> onNode.complete(null));
        }

        @Override
        public int close() {
            shownAtClose = shownAtClose < 0 ? shown : shownAtClose;
            return LOOKUPS;
        }

        @Override
        public CompletableFuture<Map.Entry<Long, LabelBatch>> read(PublishedWindow published) {
            return ComponentsJob.CONTRACTION
                    .reader(published)
                    .lookupBatch(ids)
                    .thenApply(found -> Map.entry(published.window(), found));
        }
    }
}
