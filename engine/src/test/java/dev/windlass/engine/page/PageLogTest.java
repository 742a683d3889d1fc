package dev.windlass.engine.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.state.MemoryFolder;
import java.lang.foreign.Arena;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PageLogTest {
    private static final int PAGE_BYTES = 1 << 16;
    private static final int KEPT_PAGES = 40;

    private final MemoryFolder folder = new MemoryFolder(2 << 20);

    @Test
    void theFilesOfAShortLogTakeLittleMoreThanItKeeps() {
        byte[] page = new byte[PAGE_BYTES];
        try (var log = new PageLog(new PagePool(PAGE_BYTES, Long.MAX_VALUE, Arena.ofAuto()), folder, "log", _ -> {})) {
            for (long number = 0; number < 1_100; number++) {
                Arrays.fill(page, (byte) number);
                log.append(page, PAGE_BYTES);
                assertThat(log.spill()).isTrue();
                long first = Math.max(0, number - KEPT_PAGES);
                log.dropBefore(first * PAGE_BYTES);

                assertThat(log.getBytes(first * PAGE_BYTES, 1)).containsExactly((byte) first);
                assertThat(folder.names().stream().mapToLong(this::sizeOf).sum())
                        .isLessThan(2L * KEPT_PAGES * PAGE_BYTES);
            }
        }
    }

    @Test
    void aLogWhoseBytesAreAllDroppedKeepsNoMemoryAndGoesOn() {
        PagePool pool = new PagePool(PAGE_BYTES, Long.MAX_VALUE, Arena.ofAuto());
        try (var log = new PageLog(pool, folder, "log", _ -> {})) {
            log.append(new long[PAGE_BYTES / Long.BYTES * 3 / 2]);
            assertThat(log.spill()).isTrue();
            assertThat(log.getLong(0)).isZero();
            long end = log.end();

            log.dropBefore(end);
            assertThat(pool.usedBytes()).isZero();

            log.append(new long[] {7});
            log.truncate(end);
            log.dropBefore(end);
            log.append(new long[] {8});
            assertThat(log.getLong(end / Long.BYTES)).isEqualTo(8);
        }
        assertThat(pool.usedBytes()).isZero();
    }

    private long sizeOf(String name) {
        try (Folder.File file = folder.open(name)) {
            return file.size();
        }
    }
}
