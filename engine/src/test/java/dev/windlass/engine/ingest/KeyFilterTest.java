package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    private static final int KEYS = 20_000;

    private final PagePool pool = new PagePool(256, Long.MAX_VALUE, Arena.ofAuto());

    @Test
    void aCopyHasAllKeysOfOnePartitionAndFewOthers() {
        try (KeyFilter filter = new KeyFilter(pool, KeyFilter.bytesFor(KEYS));
                KeyFilter copy = new KeyFilter(pool, filter.bytes())) {
            hashes("added-", KEYS).forEach(filter::add);
            for (int offset = 0; offset < filter.bytes(); offset += 999) {
                copy.setPiece(offset, filter.getPiece(offset, 999));
            }

            assertThat(hashes("added-", KEYS).allMatch(copy::mayHold)).isTrue();
            assertThat(hashes("other-", 300_000).filter(copy::mayHold).count()).isLessThan(40);
        }
        assertThat(pool.usedBytes()).isZero();
    }

    /** If these bits change, stored filters deny keys that their runs hold. */
    @Test
    void theBitsAreThoseThatAreStored() {
        try (KeyFilter filter = new KeyFilter(pool, KeyFilter.bytesFor(4))) {
            filter.add(Decision.hashOf("é-first"));

            assertThat(HexFormat.of().formatHex(filter.getPiece(0, 99))).isEqualTo("50208080030000002040001000109000");
        }
    }

    private static LongStream hashes(String prefix, int count) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> prefix + number)
                .filter(key -> Submit.partitionOf(key, 8) == 3)
                .limit(count)
                .mapToLong(Decision::hashOf);
    }
}
