package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.Random;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyIndexTest {
    @Test
    void anEmptyTableTakesNoPage() {
        PagePool pool = new PagePool(256, Long.MAX_VALUE, Arena.ofAuto());
        KeyIndex index = new KeyIndex(pool, new PagedRows(pool, 1, null), 0, new ReentrantLock());

        index.build();
        index.catchUp();
        index.truncate(0);

        assertThat(index.insertKeysOf(new Rows(1))).isEmpty();
        assertThat(index.find(7, TableKeys.NO_BYTES, 0, 0, 0, Vacancies.View.NONE))
                .isEqualTo(KeyedRows.ABSENT);
        assertThat(pool.usedBytes()).isZero();
    }

    /** Texts share their long parts, so some lines overflow far. The largest case has slots of over 16 bits. */
    @ParameterizedTest
    @CsvSource({"64, 30, 1", "256, 300, 40", "4096, 300, 3", "65536, 9000, 1"})
    void agreesWithRowsInTheHeapThroughGrowthRollBacksAndRestores(int pageBytes, int batchRows, int textsPerKey) {
        Random random = new Random(pageBytes);
        PagePool pool = new PagePool(pageBytes, Long.MAX_VALUE, Arena.ofAuto());
        PagedRows rows = new PagedRows(pool, 3, null);
        KeyIndex index = new KeyIndex(pool, rows, 0, new ReentrantLock());
        KeyedRows model = new KeyedRows(1);

        for (int round = 0; round < 60; round++) {
            Rows keys = someKeys(random, random.nextInt(batchRows), 40 * batchRows / textsPerKey, textsPerKey);
            int before = model.size();
            assertThat(index.insertKeysOf(keys)).isEqualTo(model.insertKeysOf(keys));
            if (round % 7 == 3) {
                Rows all = rows.copy(0, rows.size());
                rows = new PagedRows(pool, 3, null);
                rows.addAll(all);
                index = new KeyIndex(pool, rows, round, new ReentrantLock());
                index.build();
            }
            if (round % 3 == 0) {
                model.truncate(random.nextInt(before, model.size() + 1));
                index.truncate(model.size());
            }
            assertFinds(index, model, keys);
        }
        assertFinds(index, model, model.rows());
    }

    private static Rows someKeys(Random random, int count, int longParts, int textsPerKey) {
        Rows keys = new Rows(1);
        for (int key = 0; key < count; key++) {
            int number = random.nextInt(textsPerKey);
            byte[] text = (number == 0 ? "" : "x".repeat(number / 2) + number).getBytes(UTF_8);
            keys.add(random.nextInt(longParts));
            keys.appendBytes(text, 0, text.length);
        }
        return keys;
    }

    private static void assertFinds(KeyIndex index, KeyedRows model, Rows keys) {
        assertThat(IntStream.range(0, keys.size()).filter(row -> {
                    int offset = keys.bytesOffset(row);
                    int length = keys.bytesLength(row);
                    return index.find(keys.get(row, 0), keys.bytes(), offset, length, model.size(), Vacancies.View.NONE)
                            != model.find(keys.get(row, 0), keys.bytes(), offset, length);
                }))
                .isEmpty();
    }
}
