package dev.windlass.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A partition with retractions has dozens of small tables. */
class SmallPartsTest {
    private static final int TABLES = 20;
    private static final byte[] NO_TEXT = {};

    @Test
    void rowsThatAreRolledBackGiveTheirPagesBack() {
        try (Arena arena = Arena.ofConfined()) {
            PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena);
            PagedRows rows = new PagedRows(pool, 2, null);
            for (int key = 0; key < 50_000; key++) {
                rows.add(key, NO_TEXT, 0, 0);
            }
            rows.truncate(5_000);

            assertThat(pool.usedBytes() / pool.pageBytes()).isEqualTo(2);
            assertThat(rows.key(4_999)).isEqualTo(4_999);
        }
    }

    @Test
    void theirIndexesSharePagesAndGiveThemBack() {
        try (Arena arena = Arena.ofConfined()) {
            PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena).newAccount();
            List<PagedRows> tables = Stream.generate(() -> new PagedRows(pool, 2, null))
                    .limit(TABLES)
                    .toList();
            List<KeyIndex> indexes = tables.stream()
                    .map(rows -> new KeyIndex(pool, rows, 0, new ReentrantLock()))
                    .toList();
            for (int round = 0; round < 2; round++) {
                for (int key = 0; key < 300 * TABLES; key++) {
                    assertThat(indexes.get(key % TABLES).insert(key, NO_TEXT, 0, 0))
                            .isEqualTo(key / TABLES);
                }
            }
            assertThat(pool.usedBytes() / pool.pageBytes()).isEqualTo(TABLES + 2);

            indexes.forEach(KeyIndex::close);
            tables.forEach(PagedRows::close);
            assertThat(pool.usedBytes()).isZero();
        }
    }
}
