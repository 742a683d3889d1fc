package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Superstep;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.Engine;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.Topology.Port;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a closed window waits for where messages are slow, so that a pass is mostly waiting. */
class BusyHostsTest {
    /**
     * Has the supersteps of the components job under a stream of removals. Every second window first changes what earlier ones left,
     * input then takes some supersteps, and a search goes on for as long as there is time to spare.
     */
    private static final class LinksAndRemovals implements Workload, Job {
        private static final int SUPERSTEPS_OF_CHANGE = 8;
        private static final int SUPERSTEPS_OF_INPUT = 7;
        private static final Aggregate HAS_INPUT = Aggregate.sum("has-input");

        private final boolean removes;

        LinksAndRemovals(boolean removes) {
            this.removes = removes;
        }

        @Override
        public void define(Dataflow flow) {
            flow.declare(Finish.WAKE, HAS_INPUT);
            flow.source(Schema.of(Long.class)).window().iterateIncrementally(context -> new Loop() {
                private final int changing =
                        removes && context.pass() == 0 && context.window() % 2 == 0 ? SUPERSTEPS_OF_CHANGE : 0;

                @Override
                public void entry(Superstep step) {
                    goOn(step, !step.input().isEmpty());
                }

                @Override
                public void step(Superstep step) {
                    goOn(step, step.aggregated(HAS_INPUT) > 0);
                }

                private void goOn(Superstep step, boolean hasInput) {
                    step.contribute(HAS_INPUT, hasInput ? 1 : 0);
                    if (step.number() + 1 < changing + (hasInput ? SUPERSTEPS_OF_INPUT : 0)
                            || (removes
                                    && !step.headroom().isClosed()
                                    && step.headroom().spareSupersteps() > 0)) {
                        step.voteToContinue();
                    }
                }

                @Override
                public void finish(Finish finish) {
                    if (removes) {
                        finish.wakeAt(context.window());
                    }
                }
            });
        }

        @Override
        public JobPlan plan() {
            return JobPlan.of(this, Map.of());
        }

        @Override
        public void addRecord(Rows batch, long time, RandomGenerator random) {
            batch.add(time);
        }

        @Override
        public List<String> read(PublishedWindow window) {
            return List.of();
        }

        @Override
        public Workload.Model newModel() {
            return new Workload.Model() {
                @Override
                public void apply(long window, Rows records) {}

                @Override
                public List<String> facts() {
                    return List.of();
                }
            };
        }
    }

    private final Scenario s = new Scenario(1);

    /** Messages get ever slower, until a window is published too late for a whole pass over the next. */
    @Test
    void aFirstPassLeavesItsInputRatherThanRunIntoTheClose() {
        underTraffic(new LinksAndRemovals(/* removes= */ true), () -> {
            delayAll(20);
            s.world.sleep(15_000);
            int[] delay = {20};
            Map<Long, Long> hopsLeftAtStart = new TreeMap<>();
            Set<Long> withInput = new HashSet<>();
            s.probe.superstep = (place, step) -> {
                if (place.pass() == 0 && step.number() == 0 && millisLeftOf(place.window()) > 0) {
                    hopsLeftAtStart.putIfAbsent(place.window(), millisLeftOf(place.window()) / delay[0]);
                    if (!step.input().isEmpty()) {
                        withInput.add(place.window());
                    }
                }
            };
            for (; delay[0] <= 40; delay[0]++) {
                delayAll(delay[0]);
                s.world.sleep(2_000);
            }

            assertThat(withInput).isNotEmpty().allMatch(window -> hopsLeftAtStart.get(window) >= 8);
            assertThat(hopsLeftAtStart.values()).filteredOn(hops -> hops < 8).hasSizeGreaterThan(2);
        });
    }

    /** A last pass that has a whole window's input sends so much that its first three supersteps take half a second. */
    @Test
    void waitingThatGrowsWithTheInputIsNoReasonToLeaveItAllToTheLastPass() {
        underTraffic(new LinksAndRemovals(/* removes= */ true), () -> {
            boolean[] isAlwaysLarge = {true};
            Set<Long> withEarlyInput = new HashSet<>();
            s.probe.superstep = (place, step) -> {
                boolean isOpen = millisLeftOf(place.window()) > 0;
                if (isOpen && step.number() == 0 && !step.input().isEmpty()) {
                    withEarlyInput.add(place.window());
                }
                boolean isLarge = !isOpen && (isAlwaysLarge[0] || !withEarlyInput.contains(place.window()));
                s.cluster.process(0).machine().setSendDelayMicros(isLarge && step.number() < 3 ? 160_000 : 10_000);
            };
            delayAll(10);
            s.world.sleep(20_000);
            isAlwaysLarge[0] = false;
            withEarlyInput.clear();
            s.world.sleep(20_000);

            assertThat(withEarlyInput).hasSizeGreaterThan(15);
        });
    }

    /** In every third window a pass takes over 300 ms, and in the others a tenth of that. */
    @Test
    void aQuickPassIsNoReasonToStartTheNextNearTheClose() {
        underTraffic(new LinksAndRemovals(/* removes= */ false), () -> {
            s.world.start(() -> {
                while (true) {
                    long now = s.clients.watermark().now();
                    delayAll((now + 500) / s.windowMillis % 3 == 0 ? 35 : 3);
                    s.world.sleep(10);
                }
            });
            s.world.sleep(10_000);
            List<Long> millisLeft = new ArrayList<>();
            s.probe.superstep = (place, step) -> {
                if (place.partition() == 0 && step.number() == 0) {
                    millisLeft.add(millisLeftOf(place.window()));
                }
            };
            s.world.sleep(20_000);

            assertThat(millisLeft).hasSizeGreaterThanOrEqualTo(19).noneMatch(left -> left > 0 && left < 250);
        });
    }

    /** A sender without marks has records under way at each close, so a pass that began with the decision would miss some. */
    @Test
    void afterStragglersTheLastPassWaitsForTheCloseButNotForReports() {
        underTraffic(new LinksAndRemovals(/* removes= */ false), () -> {
            delayAll(15);
            for (int sender = 0; sender < 4; sender++) {
                Writer plain = s.clients.newWriter();
                s.world.start(() -> {
                    while (true) {
                        plain.submitAt(s.clients.watermark().now() - s.windowMillis / 2);
                        s.world.sleep(1);
                    }
                });
            }
            s.world.sleep(10_000);
            Map<Long, List<Long>> startsByWindow = new TreeMap<>();
            s.probe.superstep = (place, step) -> {
                if (place.partition() == 0 && step.number() == 0 && millisLeftOf(place.window()) <= 0) {
                    startsByWindow
                            .computeIfAbsent(place.window(), _ -> new ArrayList<>())
                            .add(s.clients.watermark().now());
                }
            };
            s.world.sleep(10_000);
            s.probe.superstep = (_, _) -> {};

            assertThat(startsByWindow.values()).hasSizeGreaterThan(8).allMatch(starts -> starts.size() == 1);
            // Storing the close takes four hops, and the news of it one. Reports and an order would add two at least.
            double meanMillis = startsByWindow.entrySet().stream()
                    .mapToLong(each -> each.getValue().getFirst() - closedAt(each.getKey()))
                    .average()
                    .orElseThrow();
            assertThat(meanMillis).isLessThan(7 * 15);
        });
    }

    @Test
    void aMemberWithoutPartitionsNeedNotHearOfAClose() {
        s.partitions = 2;
        s.run(() -> {
            s.submit(0, 10);
            ClusterStatus status = s.clients.status();
            int idle = IntStream.range(0, s.nodes)
                    .filter(node -> status.nodes().get(node).partitions() == 0 && node != status.coordinator())
                    .max()
                    .orElseThrow();
            s.cluster.site().topology().cutPort(Port.ENGINE, s.cluster.nodes(), List.of(idle));
            Engine coordinator = s.cluster.engine(status.coordinator());
            s.world.start(() -> coordinator.advanceWatermark(s.windowMillis));
            s.world.sleep(300);

            assertThat(coordinator.summary(0, Duration.ZERO).records()).isEqualTo(10);
        });
    }

    private long closedAt(long window) {
        return s.cluster.engine(0).summary(window, Duration.ofSeconds(5)).closedAt();
    }

    private long millisLeftOf(long window) {
        return s.cluster.settings().startOf(window + 1) - s.clients.watermark().now();
    }

    private void delayAll(int millis) {
        s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(1_000L * millis));
    }

    private void underTraffic(Workload job, Runnable script) {
        s.partitions = s.nodes;
        s.clock = ClockMode.WALL;
        s.grace = Duration.ZERO;
        s.maxRetryWait = Duration.ZERO;
        s.tuning = s.tuning.withPassRecordsPerNode(4);
        s.workload = job;
        s.run(() -> {
            s.world.start(this::keepWriting);
            script.run();
        });
    }

    /** Sends one batch after another, and its mark as soon as the last batch of a window has its verdict. */
    private void keepWriting() {
        Writer client = s.clients.newWriter();
        long marked = 0;
        while (true) {
            long now = s.clients.watermark().now();
            if (now / s.windowMillis > marked / s.windowMillis) {
                var _ = client.mark("a", now, WriterTerms.lasting(Duration.ofSeconds(10)));
                marked = now;
            }
            client.submitAt(now);
            s.world.sleep(Math.clamp(s.windowMillis - s.clients.watermark().now() % s.windowMillis, 1, 20));
        }
    }
}
