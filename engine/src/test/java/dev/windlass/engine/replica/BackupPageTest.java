package dev.windlass.engine.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.engine.backup.Page;
import dev.windlass.engine.backup.Pager;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.state.CarriedState;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BackupPageTest {
    /** The sections before it are the table's older rows and its new ones. */
    private static final long CHANGED_ROWS = 2L << Integer.SIZE;

    private static final long NEW_ROWS = 1L << Integer.SIZE;
    private static final int FEW = 200_000;
    private static final int MANY = 2_000_000;

    private final NodeContext node = new Bench().node;

    /** A list of all changed rows would take four bytes for each. */
    @Test
    void theHeapThatAPageTakesDoesNotFollowTheNumberOfChangedRows() {
        long ofFew = bytesForAPageOf(FEW);

        assertThat(bytesForAPageOf(MANY) - ofFew).isLessThan(2L * (MANY - FEW));
    }

    @Test
    void pagesOfBackupsAndOfCheckpointsHaveFewerRowsIfThoseAreLong() {
        JobPlan job = node.catalog().job();
        ArchiveSpec archive = new ArchiveSpec("texts", 1);
        TableSpec table = job.declared(TableSpec.class).getFirst();
        try (Arena arena = Arena.ofShared();
                CarriedState state = new CarriedState(
                        new JobPlan(Schema.of(Long.class), List.of(), List.of(table, archive)),
                        0,
                        1,
                        new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena),
                        Folder.NONE)) {
            Rows rows = new Rows(1);
            byte[] text = new byte[10_000];
            Random random = new Random(1);
            for (int key = 0; key < 2_100; key++) {
                random.nextBytes(text);
                rows.add(key);
                rows.appendBytes(text, 0, text.length);
            }
            state.enter(0, 0);
            var _ = state.table(table).insertKeysOf(rows);
            state.archive(archive).append(rows);
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            long before = threads.getCurrentThreadAllocatedBytes();

            var _ = Pager.read(node, state, 0, NEW_ROWS);

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(40 << 20);
            List<Long> pageBytes = state.rowsOf(0, 32_768).stream()
                    .map(page -> page.get().bytes())
                    .toList();
            assertThat(pageBytes).allMatch(bytes -> bytes < 5 << 20);
            assertThat(pageBytes.stream().mapToLong(Long::longValue).sum())
                    .isGreaterThan(2L * rows.size() * text.length);
        }
    }

    private long bytesForAPageOf(int rows) {
        JobPlan job = node.catalog().job();
        try (Arena arena = Arena.ofShared();
                CarriedState state = new CarriedState(
                        job, 0, 1, new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena), Folder.NONE)) {
            for (int window = 0; window < 2; window++) {
                state.enter(window, 0);
                Table table = state.table(job.declared(TableSpec.class).getFirst());
                for (int key = 0; key < rows; key++) {
                    table.set(table.insert(key), 1, window);
                }
            }
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            long before = threads.getCurrentThreadAllocatedBytes();

            Page page = Pager.read(node, state, 1, CHANGED_ROWS);

            long bytes = threads.getCurrentThreadAllocatedBytes() - before;
            assertThat(page.rows().tables().getFirst().updated().size()).isBetween(1, FEW - 1);
            return bytes;
        }
    }
}
