package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Scratch;
import dev.windlass.simulation.world.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** One process's scratch space, outside the heap. Closing a region scribbles on it, so that a later use shows. */
public final class SimScratch implements Scratch {
    private static final byte SCRIBBLE = (byte) 0xa5;

    private final Meter meter;
    private final NodeProcess process;
    private long bytesInUse;

    public SimScratch(Meter meter, NodeProcess process) {
        this.meter = meter;
        this.process = process;
    }

    public long bytesInUse() {
        return bytesInUse;
    }

    @Override
    public Region open() {
        return new SimRegion();
    }

    private final class SimRegion implements Region {
        private final List<MemorySegment> segments = new ArrayList<>();

        @Override
        public MemorySegment allocate(int bytes) {
            if (meter.admits(Operation.SCRATCH_ALLOCATE, process)
                    && process.machine().isDiskFull()) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            segments.add(Arena.ofAuto().allocate(bytes, Long.BYTES));
            bytesInUse += bytes;
            return segments.getLast();
        }

        @Override
        public void close() {
            segments.forEach(segment -> bytesInUse -= segment.fill(SCRIBBLE).byteSize());
            segments.clear();
        }
    }
}
