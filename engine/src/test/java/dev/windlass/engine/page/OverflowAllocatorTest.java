package dev.windlass.engine.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverflowAllocatorTest {
    private static final int PAGE_BYTES = 256;
    private static final long CAPACITY_BYTES = 64 * PAGE_BYTES;

    private long memoryBytes;
    private long scratchBytes;

    @Test
    void aPoolThatIsAskedForMoreThanItsCapacityTakesScratchSpace() {
        SegmentAllocator scratch = (bytes, alignment) -> {
            scratchBytes += bytes;
            return Arena.ofAuto().allocate(bytes, alignment);
        };
        SegmentAllocator memory = (bytes, alignment) -> {
            memoryBytes += bytes;
            return Arena.ofAuto().allocate(bytes, alignment);
        };
        PagePool pool =
                new PagePool(PAGE_BYTES, CAPACITY_BYTES, new OverflowAllocator(memory, CAPACITY_BYTES, scratch));

        IntStream.range(0, 256).forEach(_ -> pool.take());

        assertThat(memoryBytes).isEqualTo(CAPACITY_BYTES);
        assertThat(scratchBytes).isEqualTo(3 * CAPACITY_BYTES);
    }
}
