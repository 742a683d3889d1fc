package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BatchRoomTest {
    private static final BatchRoom SMALL_HEAP = new BatchRoom(100, 1_000);

    @Test
    void smallWindowsTogetherFillAWholePass() {
        assertThat(SMALL_HEAP.lastWindowOf(windows(20, 20, 20, 20, 20, 20, 20))).isEqualTo(50);
        assertThat(SMALL_HEAP.lastWindowOf(windows(20, 20, 20))).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aWindowThatNeedsSeveralPassesEndsItsBatch() {
        assertThat(SMALL_HEAP.lastWindowOf(windows(500, 1))).isZero();
        assertThat(SMALL_HEAP.lastWindowOf(windows(25, 500, 1))).isEqualTo(10);
    }

    /** Other nodes may have input in the windows between, so the end must be a window that is sure to be listed. */
    @Test
    void aWindowThatWouldOverfillTheBatchWaitsForTheNext() {
        assertThat(SMALL_HEAP.lastWindowOf(windows(20, 20, 500))).isEqualTo(10);
    }

    @Test
    void aLargeHeapDoesNotLetABatchGrowWithoutLimit() {
        assertThat(new BatchRoom(1_000, 50).lastWindowOf(windows(20, 20, 20, 20)))
                .isEqualTo(20);
    }

    /** Gives the sizes to windows 0, 10, 20 and so on. */
    private static SortedMap<Long, Long> windows(long... sizes) {
        SortedMap<Long, Long> windows = new TreeMap<>();
        for (long size : sizes) {
            windows.put(10L * windows.size(), size);
        }
        return windows;
    }
}
