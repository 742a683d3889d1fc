package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.api.RowPacking;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PagedRowsTest {
    private static final int WIDTH = 3;
    private static final int[] BATCH_SIZES = {0, 1, 511, 512, 513, 3_000, 7};

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"false, 128", "true, 128", "false, 65536", "true, 65536"})
    void batchesReadBackWholeAcrossPagesAndOverDroppedRows(boolean packed, int pageBytes) {
        PagePool pool = new PagePool(pageBytes, Long.MAX_VALUE, Arena.ofAuto());
        Rows expected = new Rows(WIDTH);
        try (PagedRows rows = new PagedRows(pool, WIDTH, packed ? new SmallValues() : null)) {
            for (int size : BATCH_SIZES) {
                rows.addAll(batchOf(size, true));
                rows.truncate(expected.size());
                Rows batch = batchOf(size, size % 2 == 1);
                rows.addAll(batch);
                expected.addRange(batch, 0, size);
            }

            assertThat(rows.size()).isEqualTo(expected.size());
            for (int slot = 0; slot < expected.size(); slot++) {
                assertThat(rows.hasKey(
                                slot,
                                expected.get(slot, 0),
                                expected.bytes(),
                                expected.bytesOffset(slot),
                                expected.bytesLength(slot)))
                        .isTrue();
                assertThat(rows.get(slot, 1)).isEqualTo(expected.get(slot, 1));
                assertThat(rows.get(slot, 2)).isEqualTo(expected.get(slot, 2));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numberedRowsHaveTheirSlotsAsKeys(boolean packed) {
        RowPacking packing = packed ? new SmallValues() : null;
        PagePool pool = new PagePool(128, Long.MAX_VALUE, Arena.ofAuto());
        try (PagedRows rows = new PagedRows(pool, WIDTH, packing, /* isNumbered= */ true);
                PagedRows copy = new PagedRows(pool, WIDTH, packing, /* isNumbered= */ true)) {
            RowNumbers index = new RowNumbers(rows);
            Rows values = batchOf(1_100, false);
            for (int slot = 0; slot < values.size(); slot++) {
                assertThat(rows.get(index.insert(slot, TableKeys.NO_BYTES, 0, 0), 1))
                        .isZero();
                rows.setValues(slot, values, slot);
            }
            Rows copied = rows.copy(0, rows.size());
            copy.addAll(copied);

            for (int slot = 0; slot < values.size(); slot++) {
                assertThat(new long[] {copied.get(slot, 0), copy.get(slot, 0), copy.get(slot, 1), copy.get(slot, 2)})
                        .containsExactly(slot, slot, values.get(slot, 1), values.get(slot, 2));
            }
            assertThatIllegalArgumentException().isThrownBy(() -> index.insert(1_101, TableKeys.NO_BYTES, 0, 0));
        }
    }

    /** Only some of the values fit a packing, and only some of the keys have text. */
    private Rows batchOf(int size, boolean withText) {
        Rows batch = new Rows(WIDTH);
        for (int row = 0; row < size; row++) {
            batch.add(random.nextLong(), random.nextBoolean() ? random.nextLong() : row, random.nextInt(100));
            if (withText && random.nextBoolean()) {
                byte[] text = ("account-" + random.nextInt()).getBytes(UTF_8);
                batch.appendBytes(text, 0, text.length);
            }
        }
        return batch;
    }
}
