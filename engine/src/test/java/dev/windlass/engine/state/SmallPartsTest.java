package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A partition with retractions has dozens of small tables. */
class SmallPartsTest {
    private static final int TABLES = 20;
    private static final byte[] NO_TEXT = {};
    private static final List<TableSpec> SPECS = IntStream.range(0, TABLES)
            .mapToObj(table -> new TableSpec("table-" + table, 2))
            .toList();
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.copyOf(SPECS));

    @Test
    void rowsThatAreRolledBackGiveTheirPagesBack() {
        try (Arena arena = Arena.ofConfined()) {
            PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena);
            PagedRows rows = new PagedRows(pool, 2, null);
            for (int key = 0; key < 50_000; key++) {
                rows.add(key, NO_TEXT, 0, 0);
            }
            rows.truncate(5_000);

            // One more holds the scrap in which they began.
            assertThat(pool.usedBytes() / pool.pageBytes()).isEqualTo(2 + 1);
            assertThat(rows.key(4_999)).isEqualTo(4_999);
        }
    }

    @Test
    void theirRowsTextsAndOldValuesSharePages() {
        try (Arena arena = Arena.ofConfined()) {
            PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena);
            try (var state = new CarriedState(JOB, 0, 1, pool, new MemoryFolder())) {
                IntStream.range(0, 3).forEach(window -> write(state, window, 10));

                // Each table has six scraps, and a page has sixteen.
                assertThat(pool.usedBytes() / pool.pageBytes()).isEqualTo(Math.ceilDiv(6 * TABLES, 16));
            }
            assertThat(pool.usedBytes()).isZero();
        }
    }

    @Test
    void theyKeepAllWindowsAsTheyGrowAreRolledBackAndSpill() {
        try (Arena arena = Arena.ofConfined()) {
            PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena);
            try (var state = new CarriedState(JOB, 0, 1, pool, new MemoryFolder())) {
                for (int window = 0; window < 14; window++) {
                    if (window % 3 == 2) {
                        write(state, window, 2 << window);
                        state.rollBackTo(Version.endOf(window - 1));
                    }
                    write(state, window, 1 << window);
                    boolean spills = window % 2 == 0;
                    while (spills) {
                        spills = state.spill(window);
                    }
                }
                IntStream.range(0, 14).forEach(window -> check(state, window, 1 << window));
            }
            assertThat(pool.usedBytes()).isZero();
        }
    }

    /** Rows, texts and old values all move to whole pages in the second window. */
    @Test
    void aQueryReadsItsWindowWhileTheyMove() {
        PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, Arena.ofAuto());
        try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
            for (int round = 0; round < 30; round++) {
                try (var state = new CarriedState(JOB, 0, 1, pool, new MemoryFolder())) {
                    write(state, 0, 250);
                    write(state, 1, 10);
                    CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> write(state, 2, 1_100), threads);
                    do {
                        check(state, 0, 250);
                    } while (!writer.isDone());
                    writer.join();
                }
            }
        }
    }

    private static void write(CarriedState state, int window, int keys) {
        synchronized (state) {
            state.enter(window, 0);
            for (TableSpec spec : SPECS) {
                Table table = state.table(spec);
                for (int key = 0; key < keys; key++) {
                    byte[] text = textOf(key);
                    table.set(table.insert(key, text, 0, text.length), 1, key + window);
                }
            }
        }
    }

    private static void check(CarriedState state, int window, int keys) {
        Query query = new Query("check", Routing.BY_KEY, (request, view) -> {
            for (TableSpec spec : SPECS) {
                TableView table = view.table(spec);
                assertThat(table.size()).isEqualTo(keys);
                assertThat(IntStream.range(0, keys)
                                .filter(key -> table.get(key, 1) != key + window
                                        || !Arrays.equals(table.copyBytes(key), textOf(key))))
                        .as("the wrong rows of window %d", window)
                        .isEmpty();
            }
            return request;
        });
        state.answer(query, new Rows(1), window);
    }

    private static byte[] textOf(int key) {
        return ("card:" + key).getBytes(UTF_8);
    }

    @Test
    void theirIndexesSharePagesAndGiveThemBack() {
        try (Arena arena = Arena.ofConfined()) {
            PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena).newAccount();
            List<PagedRows> tables = Stream.generate(() -> new PagedRows(pool, 2, null))
                    .limit(TABLES)
                    .toList();
            List<KeyIndex> indexes = tables.stream()
                    .map(rows -> new KeyIndex(pool, rows, 0, new ReentrantLock()))
                    .toList();
            for (int round = 0; round < 2; round++) {
                for (int key = 0; key < 300 * TABLES; key++) {
                    assertThat(indexes.get(key % TABLES).insert(key, NO_TEXT, 0, 0))
                            .isEqualTo(key / TABLES);
                }
            }
            // Each table has a page of rows, the scrap in which those began, and one for its index.
            assertThat(pool.usedBytes() / pool.pageBytes()).isEqualTo(TABLES + Math.ceilDiv(2 * TABLES, 16));

            indexes.forEach(KeyIndex::close);
            tables.forEach(PagedRows::close);
            assertThat(pool.usedBytes()).isZero();
        }
    }
}
