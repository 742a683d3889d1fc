package dev.windlass.engine.sets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntrySortTest {
    private static final long[] VARYING_BITS = {0, 7, 0x3f_000f_ffffL, 0xffff_ffffL, Long.MIN_VALUE | 3, -1};

    @Test
    void sortsWhicheverBitsOfKeysAndValuesVary() {
        SplittableRandom random = new SplittableRandom(1);
        EntrySort sort = new EntrySort();
        for (int round = 0; round < 400; round++) {
            long keyBits = VARYING_BITS[random.nextInt(VARYING_BITS.length)];
            long valueBits = VARYING_BITS[random.nextInt(VARYING_BITS.length)];
            int texts = random.nextInt(1, 4);
            Entries entries = new Entries();
            for (int left = random.nextInt(1 << random.nextInt(11)); left > 0; left--) {
                entries.add(
                        random.nextLong() & keyBits,
                        random.nextLong() & valueBits,
                        1,
                        1,
                        new byte[2],
                        0,
                        random.nextInt(texts));
            }

            int[] order = Arrays.copyOf(sort.orderOf(entries), entries.size());

            assertThat(Arrays.stream(order).sorted().toArray())
                    .isEqualTo(IntStream.range(0, order.length).toArray());
            assertThat(IntStream.range(1, order.length)
                            .filter(rank -> entries.compare(order[rank - 1], entries, order[rank]) > 0))
                    .isEmpty();
        }
    }
}
