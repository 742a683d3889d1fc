package dev.windlass.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks every kept window of a partition against plain copies, through writes, rollbacks and forgetting. */
class CarriedStateTest {
    private static final TableSpec TABLE = new TableSpec("table", 2);
    private static final ArchiveSpec ARCHIVE = new ArchiveSpec("archive", 1);
    private static final int KEYS = 600;

    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE, ARCHIVE));

    private record Contents(Map<Long, Long> table, List<Long> archive) {
        Contents copy() {
            return new Contents(new HashMap<>(table), new ArrayList<>(archive));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyKeptWindowReadsAsItWasLeft(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CarriedState state = newState();
        TreeMap<Long, Contents> expected = new TreeMap<>(Map.of(-1L, new Contents(Map.of(), List.of())));
        TreeMap<Long, WindowChanges> log = new TreeMap<>();
        long floor = -1;
        for (int round = 0; round < 120; round++) {
            long window = expected.lastKey() + 1 + random.nextInt(2);
            expected.put(
                    window, write(state, window, expected.lastEntry().getValue().copy(), random));
            log.put(window, state.changes());
            if (random.nextInt(4) == 0) {
                long target = Math.max(floor, window - 1 - random.nextInt(3));
                state.rollBackTo(Version.endOf(target));
                expected.tailMap(target, false).clear();
                log.tailMap(target, false).clear();
                expected.put(target, expected.lastEntry().getValue());
            } else if (random.nextInt(3) == 0) {
                floor = Math.max(floor, window - random.nextInt(12));
                state.forgetBefore(floor);
            }

            CarriedState restored = newState();
            state.rowsOf(floor, 7).forEach(page -> restored.apply(page.get(), 0));
            log.tailMap(floor, false).values().forEach(changes -> restored.apply(changes, 0));
            for (long kept = floor + 1; kept <= expected.lastKey(); kept++) {
                assertThat(read(state, kept))
                        .isEqualTo(expected.floorEntry(kept).getValue());
                assertThat(read(restored, kept))
                        .isEqualTo(expected.floorEntry(kept).getValue());
            }
        }
        long forgotten = floor;
        assertThatThrownBy(() -> read(state, forgotten)).hasMessageContaining("no longer kept");
    }

    /** Changes that are half applied must not be applied again, nor read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStateThatIsRefusedAnyOfItsPagesCountsAsDamagedAndLeaksNone(boolean indexedLater) {
        CarriedState owner = newState();
        SplittableRandom random = new SplittableRandom(1);
        List<WindowChanges> log = new ArrayList<>();
        for (int window = 0; window < 20; window++) {
            write(owner, window, new Contents(new HashMap<>(), new ArrayList<>()), random);
            log.add(owner.changes());
        }
        JobPlan job = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE, new TableSpec("other", 1), ARCHIVE));

        boolean refused = true;
        for (int pages = 0; refused; pages++) {
            PagePool pool = poolOf(pages);
            List<CarriedState> made = new ArrayList<>();
            try {
                made.add(new CarriedState(job, 0, 1, pool, Folder.NONE));
                if (indexedLater) {
                    made.getFirst().deferIndexes();
                }
                log.forEach(changes -> made.getFirst().apply(changes, 0));
                made.getFirst().buildIndexes();
                refused = false;
            } catch (EngineException refusal) {
                assertThat(refusal.reason()).isEqualTo(EngineException.Reason.UNAVAILABLE);
                assertThat(refusal).hasMessageContaining("The disk is full");
                made.forEach(state ->
                        assertThatThrownBy(() -> state.apply(log.getLast(), 0)).hasMessageContaining("damaged"));
            }
            made.forEach(CarriedState::close);
            assertThat(pool.usedBytes()).as("with %d pages", pages).isZero();
            assertThat(refused || pages > 10).isTrue();
        }
    }

    private static PagePool poolOf(int pages) {
        AtomicBoolean full = new AtomicBoolean();
        PagePool all = new PagePool(256, Long.MAX_VALUE, (bytes, alignment) -> {
            if (full.get()) {
                throw new UncheckedIOException(new IOException("The disk is full"));
            }
            return Arena.ofAuto().allocate(bytes, alignment);
        });
        while (all.reservedBytes() < 256L * pages) {
            all.reserveMore();
        }
        while (all.reservedBytes() - all.usedBytes() > 256L * pages) {
            var _ = all.take();
        }
        full.set(true);
        return all.newAccount();
    }

    private static Contents write(CarriedState state, long window, Contents contents, SplittableRandom random) {
        state.enter(window, 0);
        Table table = state.table(TABLE);
        for (int writes = random.nextInt(3) * random.nextInt(20); writes > 0; writes--) {
            long key = random.nextInt(KEYS);
            long value = random.nextLong();
            table.set(table.insert(key), 1, value);
            contents.table().put(key, value);
        }
        Rows added = new Rows(1);
        random.longs(random.nextInt(8) == 0 ? 300 : random.nextInt(2)).forEach(value -> {
            added.add(value);
            contents.archive().add(value);
        });
        state.archive(ARCHIVE).append(added);
        return contents;
    }

    private static Contents read(CarriedState state, long window) {
        Contents contents = new Contents(new HashMap<>(), new ArrayList<>());
        Query query = new Query("all", Routing.BY_KEY, (request, view) -> {
            TableView table = view.table(TABLE);
            for (long key = 0; key < KEYS; key++) {
                if (table.find(key) != KeyedRows.ABSENT) {
                    contents.table().put(key, table.get(table.find(key), 1));
                }
            }
            Rows archived = view.archive(ARCHIVE).read(0, view.archive(ARCHIVE).size());
            IntStream.range(0, archived.size())
                    .forEach(row -> contents.archive().add(archived.get(row, 0)));
            return request;
        });
        state.answer(query, new Rows(1), window);
        return contents;
    }

    private static CarriedState newState() {
        return new CarriedState(JOB, 0, 1, new PagePool(256, Long.MAX_VALUE, Arena.ofAuto()), Folder.NONE);
    }
}
