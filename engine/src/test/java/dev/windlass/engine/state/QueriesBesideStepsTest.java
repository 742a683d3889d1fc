package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.JobPlan;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.RepeatedTest;

/**
 * Real threads read published windows while later ones are written, rolled back, spilled and forgotten. The simulation cannot show
 * this, since a step takes no time there. Tiny pages make every structure grow all the time.
 */
class QueriesBesideStepsTest {
    private static final TableSpec TABLE = new TableSpec("table", 2);
    private static final ArchiveSpec ARCHIVE = new ArchiveSpec("archive", 1);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE, ARCHIVE));
    private static final int WINDOWS = 300;
    private static final int KEPT_WINDOWS = 4;
    private static final int NEW_KEYS = 100;

    /** Every window writes its number to these, and to its own new keys. */
    private static final int BUSY_KEYS = 16;

    private final CarriedState state =
            new CarriedState(JOB, 0, 1, new PagePool(256, Long.MAX_VALUE, Arena.ofAuto()), new MemoryFolder());
    private volatile long published;

    @RepeatedTest(2)
    void everyReadIsOfExactlyItsWindow() {
        write(0, 0, 0);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(this::writeAll, threads);
            CompletableFuture<Integer> brief = CompletableFuture.supplyAsync(() -> readUntil(writer, true), threads);

            assertThat(readUntil(writer, false) + brief.join()).isPositive();
            writer.join();
        }
    }

    private void writeAll() {
        for (long window = 1; window < WINDOWS; window++) {
            if (window % 3 == 0) {
                write(window, 0, -1);
                state.rollBackTo(Version.endOf(window - 1));
            }
            write(window, 0, -2);
            write(window, 1, window);
            published = window;
            state.forgetBefore(window - KEPT_WINDOWS);
            boolean spills = window % 2 == 0;
            while (spills) {
                spills = state.spill(window);
            }
        }
    }

    private void write(long window, int pass, long value) {
        synchronized (state) {
            state.enter(window, pass);
            Table table = state.table(TABLE);
            Rows archived = new Rows(1);
            for (long key = window * NEW_KEYS; key < (window + 1) * NEW_KEYS; key++) {
                table.set(table.insert(key, textOf(key), 0, textOf(key).length), 1, value);
                long busy = key % BUSY_KEYS;
                table.set(table.insert(busy, textOf(busy), 0, textOf(busy).length), 1, value);
                archived.add(key);
            }
            if (pass == 0 && window > 0) {
                state.archive(ARCHIVE).append(archived);
            }
        }
    }

    private int readUntil(CompletableFuture<Void> writer, boolean atOnce) {
        SplittableRandom random = new SplittableRandom(1);
        int reads = 0;
        do {
            long window = Math.max(0, published - (random.nextInt(4) == 0 ? 1 : 0));
            Query query = new Query("check", Routing.BY_KEY, (request, view) -> {
                checkTable(view.table(TABLE), window, random);
                if (!atOnce) {
                    checkArchive(view, window);
                }
                return request;
            });
            try {
                if (atOnce) {
                    reads += state.answerAtOnce(query, new Rows(1), window).isPresent() ? 1 : 0;
                } else {
                    state.answer(query, new Rows(1), window);
                    reads++;
                }
            } catch (EngineException e) {
                assertThat(e.reason()).as(e.getMessage()).isEqualTo(EngineException.Reason.NO_LONGER_KEPT);
            }
        } while (!writer.isDone());
        return reads;
    }

    /** Keys near the window's last are those whose neighbours are being written. */
    private static void checkTable(TableView table, long window, SplittableRandom random) {
        long end = (window + 1) * NEW_KEYS;
        assertThat(table.size()).isEqualTo(end);
        table.prefetchKeys(new long[] {-1, 0, end - 1, end, end + NEW_KEYS}, 5);
        table.prefetchSlots(new long[] {-1, 0, end - 1, end, Integer.MAX_VALUE}, 5);
        for (int probe = 0; probe < 50; probe++) {
            long key = probe % 2 == 0 ? random.nextInt(BUSY_KEYS) : Math.max(0, end + random.nextInt(-3, NEW_KEYS / 2));
            int slot = table.find(key, textOf(key), 0, textOf(key).length);
            if (key >= end) {
                assertThat(slot).isEqualTo(KeyedRows.ABSENT);
            } else {
                assertThat(table.get(slot, 1)).isEqualTo(window);
                assertThat(table.copyBytes(slot)).isEqualTo(textOf(key));
            }
        }
    }

    private static void checkArchive(PartitionView view, long window) {
        ArchiveView archive = view.archive(ARCHIVE);
        assertThat(archive.size()).isEqualTo(window * NEW_KEYS);
        if (window > 0) {
            assertThat(archive.read(archive.size() - 1, archive.size()).get(0, 0))
                    .isEqualTo((window + 1) * NEW_KEYS - 1);
        }
    }

    /** Each window begins with a text and ends without one. */
    private static byte[] textOf(long key) {
        return key % NEW_KEYS < NEW_KEYS / 2 ? ("card:" + key).getBytes(UTF_8) : new byte[0];
    }
}
