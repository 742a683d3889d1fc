package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.simulation.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PassesWithoutInputTest {
    private static final int CHORES = 30;
    private static final long FIRST_WINDOW_OF_CHORES = 3;
    private static final TableSpec DONE = new TableSpec("done", 2);

    /** After its first input it has chores, one for each pass, from a later window on. */
    private static final class Chores implements Workload, Job {
        /** The window of each chore, by its latest run. */
        final SortedMap<Long, Long> windows = new TreeMap<>();

        long count = CHORES;

        @Override
        public void define(Dataflow flow) {
            flow.declare(DONE, Finish.WAKE);
            flow.source(Schema.of(Long.class)).window().iterateIncrementally(context -> new Loop() {
                @Override
                public void entry(Superstep step) {}

                @Override
                public void step(Superstep step) {}

                @Override
                public void finish(Finish finish) {
                    Table done = finish.table(DONE);
                    int row = done.insert(0);
                    if (context.window() >= FIRST_WINDOW_OF_CHORES) {
                        done.set(row, 1, done.get(row, 1) + 1);
                        windows.put(done.get(row, 1), context.window());
                    }
                    if (done.get(row, 1) < count) {
                        finish.wakeAt(FIRST_WINDOW_OF_CHORES);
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

    private final Chores chores = new Chores();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void workGoesOnInAnOpenWindowAndAfterARestartUntilItIsDone(long seed) {
        Scenario s = scenario(seed);
        s.run(() -> {
            s.submit(0, 1);
            s.clients.publish(FIRST_WINDOW_OF_CHORES - 1);
            s.await("do some chores", () -> chores.windows.size() >= 5);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 1_000));
            s.await("do all chores", () -> chores.windows.size() >= CHORES);
            s.clients.publish(1_000);
            s.clients.verify(1);
        });
        assertThat(chores.windows.values()).hasSize(CHORES).containsOnly(FIRST_WINDOW_OF_CHORES);
    }

    @Test
    void emptyWindowsThatHaveClosedGetOnePassEach() {
        Scenario s = scenario(1);
        s.run(() -> {
            s.submit(0, 1);
            s.clients.publish(1_000_000);
            s.clients.verify(1);
        });
        assertThat(chores.windows.values())
                .containsExactlyElementsOf(LongStream.range(FIRST_WINDOW_OF_CHORES, FIRST_WINDOW_OF_CHORES + CHORES)
                        .boxed()
                        .toList());
    }

    @Test
    void workWithoutEndDoesNotHoldUpALongRunOfEmptyWindows() {
        chores.count = Long.MAX_VALUE;
        Scenario s = scenario(1);
        s.run(() -> {
            s.submit(0, 1);
            s.clients.publish(1_000_000);
        });

        assertThat(chores.windows.values()).contains(1_000_000L);
    }

    private Scenario scenario(long seed) {
        Scenario s = new Scenario(seed);
        s.workload = chores;
        return s;
    }
}
