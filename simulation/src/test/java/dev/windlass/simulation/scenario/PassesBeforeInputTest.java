package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PassesBeforeInputTest {
    private static final int PARTS = 30;
    private static final long WINDOW = 2;
    private static final TableSpec DONE = new TableSpec("done", 2);

    /** A job that makes one change in many passes before a window's input, and fails if any input comes in the middle. */
    private static final class Change implements Workload, Job {
        /** The window in which each part of the change ran last. */
        final SortedMap<Long, Long> windows = new TreeMap<>();

        @Override
        public void define(Dataflow flow) {
            flow.declare(DONE, Finish.WAKE, Finish.BEFORE_INPUT);
            flow.source(Schema.of(Long.class)).window().iterateIncrementally(context -> new Loop() {
                @Override
                public void entry(Superstep step) {
                    advance(step, context);
                }

                @Override
                public void step(Superstep step) {}

                @Override
                public void finish(Finish finish) {
                    if (finish.table(DONE).get(0, 1) < PARTS) {
                        finish.passBeforeInput(WINDOW);
                    }
                }
            });
        }

        private void advance(Superstep step, LoopContext context) {
            Table done = step.table(DONE);
            int row = done.insert(0);
            if (step.isBeforeInput()) {
                assertThat(step.input()).isEmpty();
                done.set(row, 1, done.get(row, 1) + 1);
                windows.put(done.get(row, 1), context.window());
            } else {
                assertThat(done.get(row, 1) % PARTS).isZero();
            }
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

    @ParameterizedTest
    @CsvSource({"1, 0, false", "2, 0, true", "3, 50, false", "4, 50, true"})
    void theyAllComeInOneWindowBeforeItsInputThoughAllNodesCrash(long seed, int records, boolean isClosed) {
        Change change = new Change();
        Scenario s = new Scenario(seed);
        s.workload = change;
        s.run(() -> {
            s.submit(0, 1);
            s.clients.publish(0);
            if (records > 0) {
                s.submit(WINDOW, records);
                s.submit(WINDOW + 1, records);
            }
            s.close(isClosed ? WINDOW + 5 : WINDOW - 1);
            s.await("do some parts", () -> change.windows.size() >= 5);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 1_000));
            s.await("do all parts", () -> change.windows.size() >= PARTS);
            s.clients.publish(WINDOW + 10);
            s.clients.verify(1);
        });

        assertThat(change.windows.values()).hasSize(PARTS).containsOnly(WINDOW);
    }
}
