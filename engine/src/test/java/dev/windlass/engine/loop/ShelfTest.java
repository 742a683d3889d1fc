package dev.windlass.engine.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ShelfTest {
    private byte[] space = {};

    private final Scratch scratch = () -> new Scratch.Region() {
        @Override
        public long append(byte[] bytes, int length) {
            space = Arrays.copyOf(bytes, length);
            return 0;
        }

        @Override
        public byte[] read(long position, int length) {
            return space.clone();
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
            for (int position = 0; position < messages.packed().limit(); position++) {
                flipABit(position);
                assertThatThrownBy(() -> shelf.get(ticket)).isInstanceOf(UncheckedIOException.class);
                flipABit(position);
            }
            assertThat(shelf.get(ticket).get(0, 1)).isEqualTo(8);
        }
    }

    private void flipABit(int position) {
        space[position] ^= 1;
    }
}
