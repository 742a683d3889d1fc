package dev.windlass.simulation.platform;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.windlass.engine.platform.Scratch;
import dev.windlass.simulation.world.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** One process's scratch space, outside the heap. */
public final class SimScratch implements Scratch {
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
        private MemorySegment contents = MemorySegment.NULL;
        private long end;

        @Override
        public long append(byte[] bytes, int length) {
            if (meter.admits(Operation.SCRATCH_ALLOCATE, process)
                    && process.machine().isDiskFull()) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            if (end + length > contents.byteSize()) {
                contents = Arena.ofAuto().allocate(2 * (end + length)).copyFrom(contents);
            }
            MemorySegment.copy(bytes, 0, contents, JAVA_BYTE, end, length);
            bytesInUse += length;
            end += length;
            return end - length;
        }

        @Override
        public byte[] read(long position, int length) {
            byte[] bytes = contents.asSlice(position, length).toArray(JAVA_BYTE);
            if (process.machine().damagesScratchRead()) {
                bytes[length - 1] ^= 1;
            }
            return bytes;
        }

        @Override
        public void close() {
            bytesInUse -= end;
            contents = MemorySegment.NULL;
            end = 0;
        }
    }
}
