package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputShelfTest {
    /**
     * A scan for a retraction may still refer to rows on a shelf when their partition is handed over. It must then read them from
     * the journal instead.
     */
    @Test
    void rowsOfAClosedShelfCountAsFreed() {
        InputShelf shelf = new InputShelf(HeapRegion::new);
        Rows rows = new Rows(1);
        rows.add(7);
        InputShelf.Place place = shelf.put(rows);
        assertThat(place.get().get(0, 0)).isEqualTo(7);

        shelf.close();

        assertThatExceptionOfType(UncheckedIOException.class).isThrownBy(place::get);
    }

    private static final class HeapRegion implements Scratch.Region {
        private final List<byte[]> pieces = new ArrayList<>();

        @Override
        public long append(byte[] bytes, int length) {
            pieces.add(Arrays.copyOf(bytes, length));
            return pieces.size() - 1L;
        }

        @Override
        public byte[] read(long position, int length) {
            return pieces.get((int) position);
        }

        @Override
        public void close() {
            pieces.clear();
        }
    }
}
