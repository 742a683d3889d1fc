package dev.windlass.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks a table with two values, packed or not, against plain copies of each pass. */
class VersionedTableTest {
    private static final TableSpec PLAIN = new TableSpec("table", 3);
    private static final TableSpec PACKED = PLAIN.packedBy(_ -> new SmallValues());
    private static final int PASSES = 3;
    private static final int KEPT_WINDOWS = 5;

    private final PagePool pool = new PagePool(256, Long.MAX_VALUE, Arena.ofAuto());

    private record Row(long key, long first, long second) {}

    /** The rows after a pass, by slot, and the slots that it has written. */
    private record Pass(List<Row> rows, Set<Integer> written) {}

    @ParameterizedTest
    @CsvSource({"true,1", "true,2", "true,3", "true,4", "false,5", "false,6"})
    void everyKeptWindowHasItsValuesAndItsChangedSlots(boolean packed, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CarriedState state = newState(packed ? PACKED : PLAIN);
        // Nothing that is stored depends on the packing.
        CarriedState standby = newState(packed ? PLAIN : PACKED);
        List<Pass> passes = new ArrayList<>(List.of(new Pass(List.of(), Set.of())));
        for (int window = 0; window < 60; window++) {
            for (int pass = 0; pass < PASSES; pass++) {
                if (random.nextInt(3) == 0) {
                    write(state, window, pass, passes.getLast(), random);
                    state.rollBackTo(pass == 0 ? Version.endOf(window - 1) : Version.afterPass(window, pass - 1));
                }
                passes.add(write(state, window, pass, passes.getLast(), random));
                standby.apply(state.changes(), pass);
            }
            state.forgetBefore(window - KEPT_WINDOWS);
            boolean spills = random.nextBoolean();
            while (spills) {
                spills = state.spill(window);
            }
            for (int kept = Math.max(0, window - KEPT_WINDOWS + 1); kept <= window; kept++) {
                assertWindow(state, kept, passes.subList(kept * PASSES, (kept + 1) * PASSES + 1));
                assertWindow(standby, kept, passes.subList(kept * PASSES, (kept + 1) * PASSES + 1));
            }
        }
    }

    @Test
    void aRowThatFitsTakesEightBytesLessAndCellsAreUsedAgain() {
        int rows = 10_000;
        long plainBytes = bytesAfterWriting(PLAIN, rows, 1);

        assertThat(plainBytes - bytesAfterWriting(PACKED, rows, 1)).isBetween(7L * rows, 9L * rows);
        assertThat(bytesAfterWriting(PACKED, rows, -1) - plainBytes).isBetween(7L * rows, 9L * rows);
    }

    /** Each write frees a cell, which the next one gives to another row. */
    @Test
    void aReadBesideAWriteNeverGetsAnotherRowsCell() {
        CarriedState state = newState(PACKED);
        AtomicLong published = new AtomicLong();
        writeToCells(state, 0);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (long window = 1; window < 2_000; window++) {
                writeToCells(state, window);
                published.set(window);
            }
        });
        do {
            long window = published.get();

            List<Row> rows = state.read(window, view -> rowsOf(view.table(PACKED)));

            assertThat(rows).isEqualTo(rowsInCells(window));
        } while (!writer.isDone());
        writer.join();
    }

    private static void writeToCells(CarriedState state, long window) {
        synchronized (state) {
            state.enter(window, 0);
            Table table = state.table(PACKED);
            rowsInCells(window).forEach(row -> table.setPair(table.insert(row.key()), 1, row.first(), row.second()));
        }
    }

    private static List<Row> rowsInCells(long window) {
        return LongStream.range(0, 40)
                .mapToObj(key -> new Row(key, ~key, window))
                .toList();
    }

    private long bytesAfterWriting(TableSpec spec, int rows, long sign) {
        try (CarriedState state = newState(spec)) {
            state.enter(0, 0);
            Table table = state.table(spec);
            for (int write = 1; write <= 5 * rows; write++) {
                table.setPair(table.insert(write % rows), 1, sign * write, write);
            }
            return pool.usedBytes();
        }
    }

    private static Pass write(CarriedState state, int window, int pass, Pass before, SplittableRandom random) {
        state.enter(window, pass);
        Table table = state.table(PLAIN);
        Pass after = new Pass(new ArrayList<>(before.rows()), new HashSet<>());
        Rows keys = new Rows(1);
        random.longs(random.nextLong(3) * random.nextInt(150), 0, 20L * (window + 1))
                .forEach(keys::add);
        int[] slots = table.insertKeysOf(keys);
        table.prefetch(slots, 0, slots.length);
        for (int index = 0; index < slots.length; index++) {
            int slot = slots[index];
            if (slot == after.rows().size()) {
                after.rows().add(new Row(keys.get(index, 0), 0, 0));
            }
            assertThat(after.rows().get(slot).key()).isEqualTo(keys.get(index, 0));
            if (random.nextBoolean()) {
                after.rows().set(slot, change(table, slot, after.rows().get(slot), random));
                after.written().add(slot);
            }
        }
        return after;
    }

    private static Row change(Table table, int slot, Row old, SplittableRandom random) {
        long value = random.nextInt(4) == 0 ? random.nextLong() : random.nextInt(1_000);
        int field = random.nextInt(3);
        if (field == 0) {
            table.setPair(slot, 1, value, value / 2);
            return new Row(old.key(), value, value / 2);
        }
        table.set(slot, field, value);
        return new Row(old.key(), field == 1 ? value : old.first(), field == 2 ? value : old.second());
    }

    /** The first of the passes is the last one before the window. */
    private static void assertWindow(CarriedState state, int window, List<Pass> passes) {
        List<Integer> changed = passes.stream()
                .skip(1)
                .flatMap(pass -> pass.written().stream())
                .filter(slot -> slot < passes.getFirst().rows().size())
                .distinct()
                .sorted()
                .toList();

        List<Row> rows = state.read(window, view -> rowsOf(view.table(PLAIN)));
        int[] slots = state.read(window, view -> view.changedSlots(PLAIN));

        assertThat(rows).isEqualTo(passes.getLast().rows());
        assertThat(IntStream.of(slots).sorted().boxed().toList()).isEqualTo(changed);
        for (int from = 0; from < slots.length; from += 37) {
            int start = from;
            int end = Math.min(slots.length, from + 50);
            int[] page = state.read(window, view -> view.changedSlots(PLAIN, start, end));
            assertThat(page).isEqualTo(Arrays.copyOfRange(slots, start, end));
        }
    }

    private static List<Row> rowsOf(TableView table) {
        return IntStream.range(0, table.size())
                .map(slot -> table.find(table.get(slot, 0)))
                .mapToObj(slot -> new Row(table.get(slot, 0), table.get(slot, 1), table.get(slot, 2)))
                .toList();
    }

    private CarriedState newState(TableSpec spec) {
        JobPlan job = new JobPlan(Schema.of(Long.class), List.of(), List.of(spec));
        return new CarriedState(job, 0, 1, pool, new MemoryFolder());
    }
}
