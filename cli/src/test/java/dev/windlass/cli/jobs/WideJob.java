package dev.windlass.cli.jobs;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.Stream;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Adds rows that pack into nearly nothing, or with {@code noise} not at all, to each of its {@code tables}. With the parameter {@code seconds}, they go to its loop state, and the loop runs for that long. */
public final class WideJob implements Job {
    private static final int WIDTH = 32;
    private static final int ROWS_PER_MEBIBYTE = (1 << 20) / (WIDTH * Long.BYTES);

    public record Order(long mebibytes) {}

    @Override
    public void define(Dataflow flow) {
        int supersteps = 100 * flow.parameter("seconds", Integer::parseInt).orElse(0);
        boolean isNoisy = flow.parameter("noise", Boolean::parseBoolean).orElse(false);
        List<TableSpec> tables = IntStream.range(
                        0, flow.parameter("tables", Integer::parseInt).orElse(1))
                .mapToObj(number -> new TableSpec("wide-" + number, WIDTH))
                .toList();
        tables.forEach(flow::declare);
        Stream<Order> orders = flow.source(Order.class);
        orders.window().iterate(context -> new Loop() {
            @Override
            public void entry(Superstep step) {
                for (Rows batch : step.input()) {
                    long rows = orders.format().read(batch, 0).mebibytes() * ROWS_PER_MEBIBYTE;
                    if (supersteps > 0) {
                        Rows held = context.rows("held", WIDTH);
                        held.reserve((int) rows);
                        LongStream.range(0, rows).forEach(held::add);
                        continue;
                    }
                    for (TableSpec spec : tables) {
                        Table table = step.table(spec);
                        LongStream.range(0, rows).forEach(_ -> {
                            int slot = table.insert(table.size());
                            for (int field = 1; isNoisy && field < WIDTH; field++) {
                                table.set(slot, field, Keys.mix((long) slot * WIDTH + field));
                            }
                        });
                    }
                }
                step(step);
            }

            @Override
            public void step(Superstep step) {
                if (step.number() < supersteps) {
                    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                    step.voteToContinue();
                }
            }
        });
    }
}
