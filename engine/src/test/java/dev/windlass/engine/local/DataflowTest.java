package dev.windlass.engine.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Finish;
import dev.windlass.api.Format;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs every operator of the dataflow API. */
class DataflowTest {
    private record Pair(long key, long value) {}

    private static final Format<Pair> PAIRS = new Format<>() {
        @Override
        public int width() {
            return 2;
        }

        @Override
        public Pair read(RowView rows, int row) {
            return new Pair(rows.get(row, 0), rows.get(row, 1));
        }

        @Override
        public void write(Pair pair, Rows out) {
            out.add(pair.key(), pair.value());
        }
    };

    private static final TableSpec SUMS = new TableSpec("sums", 2);
    private static final Query SUM = new Query("sum", Routing.BY_KEY, (request, state) -> {
        TableView sums = state.table(SUMS);
        int slot = sums.find(request.get(0, 0));
        Rows answer = new Rows(1);
        answer.add(slot == KeyedRows.ABSENT ? -1 : sums.get(slot, 1));
        return answer;
    });

    /** Sums the positive values by their last digit, which is right only if keyBy has brought each digit together. */
    private static final Job SUM_BY_DIGIT = flow -> {
        flow.declare(SUM);
        flow.source(PAIRS)
                .filter(input -> input.value() > 0)
                .map(PAIRS, input -> new Pair(input.value() % 10, input.value()))
                .keyBy(Pair::key)
                .window()
                .iterate(PAIRS, context -> new LocalSum(context.keyedRows("sums", 2)))
                .sink(SUMS);
    };

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChainOfOperatorsGivesEachWindowItsOwnResult(boolean restore) {
        var options = LocalRunner.Options.defaults().withRestoreAtEverySuperstep(restore);
        try (LocalRunner runner = new LocalRunner(JobPlan.of(SUM_BY_DIGIT, Map.of()), options)) {
            runner.run(3, List.of(batch(1, 11, -21), batch(21, 2), batch(12)));
            runner.run(5, List.of(batch(31)));

            assertThat(List.of(sum(runner, 2, 1), sum(runner, 3, 1), sum(runner, 4, 1), sum(runner, 5, 1)))
                    .containsExactly(-1L, 33L, 33L, 31L);
            assertThat(sum(runner, 5, 2)).isEqualTo(14);
        }
    }

    @Test
    void aLoopThatNeverEndsFailsAndChangesNothing() {
        Job endless = flow -> {
            flow.declare(SUM, SUMS);
            flow.source(PAIRS).window().iterate(_ -> new Loop() {
                @Override
                public void entry(Superstep step) {
                    step.table(SUMS).insert(1);
                    step.voteToContinue();
                }

                @Override
                public void step(Superstep step) {
                    step.voteToContinue();
                }
            });
        };
        try (LocalRunner runner = new LocalRunner(
                JobPlan.of(endless, Map.of()), LocalRunner.Options.defaults().withMaxSupersteps(50))) {
            assertThatThrownBy(() -> runner.run(7, List.of(batch(1))))
                    .hasMessageContaining("Window 7 has not converged in superstep 49");
            assertThat(sum(runner, 7, 1)).isEqualTo(-1);
        }
    }

    private record LocalSum(KeyedRows sums) implements Loop {
        @Override
        public void prepare(Rows batch) {
            for (int row = 0; row < batch.size(); row++) {
                int slot = sums.insertKeyOf(batch, row);
                sums.set(slot, 1, sums.get(slot, 1) + batch.get(row, 1));
            }
        }

        @Override
        public void entry(Superstep step) {}

        @Override
        public void step(Superstep step) {}

        @Override
        public void finish(Finish finish) {
            finish.emit(sums.rows());
        }
    }

    private static Rows batch(long... values) {
        Rows rows = new Rows(2);
        Arrays.stream(values).forEach(value -> rows.add(0, value));
        return rows;
    }

    private static long sum(LocalRunner runner, long window, long key) {
        Rows request = new Rows(1);
        request.add(key);
        return runner.open(window).ask(SUM, request).getFirst().get(0, 0);
    }

    @Test
    void aLoopIsNotRestoredWithoutItsCache() {
        Job caching = flow -> {
            flow.declare(SUM, SUMS);
            flow.source(PAIRS).window().iterate(_ -> new Loop() {
                @Override
                public void entry(Superstep step) {
                    step.cache(StringBuilder.class, StringBuilder::new).append("kept");
                    step.voteToContinue();
                }

                @Override
                public void step(Superstep step) {
                    int length =
                            step.cache(StringBuilder.class, StringBuilder::new).length();
                    step.table(SUMS).set(step.table(SUMS).insert(1), 1, length);
                }
            });
        };
        var options = LocalRunner.Options.defaults().withRestoreAtEverySuperstep(true);
        try (LocalRunner runner = new LocalRunner(JobPlan.of(caching, Map.of()), options)) {
            runner.run(0, List.of(batch(1)));

            assertThat(sum(runner, 0, 1)).isEqualTo(4);
        }
    }
}
