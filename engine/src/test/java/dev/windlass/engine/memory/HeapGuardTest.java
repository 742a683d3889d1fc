package dev.windlass.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapGuardTest {
    private static final long HEAP = 1_000_000;

    @Test
    void callsGiveWayToWhatALoopHoldsBeyondItsAccount() {
        MemoryAccount account = new MemoryAccount(HEAP, 1, new Holding(HEAP * 80 / 100));
        Reservation loops = account.openGauge(Use.PASSES);
        var _ = account.guard().orElseThrow().admit(loops, 1, () -> true, IllegalStateException::new);

        try (Reservation reads = account.open(Use.READS);
                Reservation batches = account.open(Use.BATCHES)) {
            assertThat(reads.tryResize(HEAP * 8 / 100)).isTrue();
            assertThat(batches.tryResize(HEAP * 8 / 100)).isFalse();
            assertThat(batches.tryResize(Use.BATCHES.ownBytes(HEAP))).isTrue();
            var granted = batches.growWhenFree(HEAP * 8 / 100);

            loops.close();

            assertThat(granted).isDone();
        }
    }

    private record Holding(long usedBytes) implements Heap {
        @Override
        public long maxBytes() {
            return HEAP;
        }

        @Override
        public long olderBytes() {
            return usedBytes;
        }

        @Override
        public void collect() {}
    }
}
