package dev.windlass.engine.loop;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class ShelfTest {
    private final MemorySegment space = Arena.ofAuto().allocate(1 << 20, Long.BYTES);

    private final Scratch scratch = () -> new Scratch.Region() {
        @Override
        public MemorySegment allocate(int bytes) {
            return space.asSlice(0, bytes);
        }

        @Override
        public void close() {}
    };

    @Test
    void noByteThatTheDiskChangesReachesALoop() {
        Rows messages = new Rows(2);
        messages.add(7, 8);
        try (Shelf shelf = new Shelf(scratch)) {
            var ticket = shelf.put(messages);
            for (long position = 0; position < messages.packedBytes(); position++) {
                flipABit(position);
                assertThatThrownBy(() -> shelf.get(ticket)).isInstanceOf(UncheckedIOException.class);
                flipABit(position);
            }
            assertThat(shelf.get(ticket).get(0, 1)).isEqualTo(8);
        }
    }

    private void flipABit(long position) {
        space.set(JAVA_BYTE, position, (byte) (space.get(JAVA_BYTE, position) ^ 1));
    }
}
