package dev.windlass.components.contraction.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.state.CarriedState;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowMergesTest {
    private static final int ACCOUNTS = 2_000_000;

    /** A list of all changed rows would take four bytes for each. */
    @Test
    void aPageTakesLessHeapThanAListOfAllChangedRows() {
        JobPlan job = JobPlan.of(new Contraction(), Map.of());
        try (Arena arena = Arena.ofShared();
                CarriedState state = new CarriedState(
                        job, 0, 1, new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena), Folder.NONE)) {
            for (int window = 0; window < 2; window++) {
                state.enter(window, 0);
                Table accounts = state.table(Forest.ACCOUNTS);
                for (int account = 0; account < ACCOUNTS; account++) {
                    accounts.set(accounts.insert(account), 1, 0);
                }
            }
            Rows request = new Rows(1);
            request.add(Keys.address(0, ACCOUNTS / 2));
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            long before = threads.getCurrentThreadAllocatedBytes();

            Rows page = state.answer(WindowMerges.CHANGED_ROOTS, request, 1);

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4L * ACCOUNTS);
            assertThat(page.size()).isEqualTo(LabelQueries.PAGE_ROWS);
            assertThat(page.get(0, 0)).isEqualTo(ACCOUNTS / 2);
        }
    }
}
