package dev.windlass.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 127, 128, 129, 1_000})
    void packedRowsComeBackWhicheverBitsVary(int size) {
        SplittableRandom random = new SplittableRandom(size);
        for (int round = 0; round < 200; round++) {
            Rows rows = randomRows(random, size, round % 3 == 0);
            ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(rows.packedBytes()))
                    .order(round % 2 == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);

            assertThat(rows.packedBytes()).isLessThanOrEqualTo(rows.maxPackedBytes());
            rows.writePackedTo(buffer);
            assertThat(buffer.hasRemaining()).isFalse();
            Rows read = Rows.readFrom(buffer.flip());

            assertThat(buffer.hasRemaining()).isFalse();
            assertThat(plain(read)).isEqualTo(plain(rows));
        }
    }

    @Test
    void aFlaggedAddressTakesThirtyBitsAndAConstantNone() {
        SplittableRandom random = new SplittableRandom(1);
        Rows rows = new Rows(2);
        for (int row = 0; row < 10_000; row++) {
            rows.add(Keys.address(random.nextInt(40), random.nextInt(1_000_000)) | random.nextLong(2) << 63, 7);
        }

        assertThat(rows.packedBytes()).isBetween(37_500L, 37_600L);
    }

    @Test
    void twoInterleavedCountersTakeLittleMoreThanTwoBytesEach() {
        Rows rows = new Rows(1);
        for (int row = 0; row < 10_000; row++) {
            rows.add(row % 2 == 0 ? Keys.address(3, row) : Keys.mix(1) + row);
        }

        assertThat(rows.packedBytes()).isBetween(20_000L, 21_000L);
    }

    private static Rows randomRows(SplittableRandom random, int size, boolean withBytes) {
        long[] masks = {0, -1, 1L << random.nextInt(64), -1L >>> random.nextInt(64), -1L << random.nextInt(64), 0};
        masks[5] = Keys.address(-1 >>> random.nextInt(32), -1 >>> random.nextInt(32));
        long shared = random.nextLong();
        double repeats = random.nextBoolean() ? 0 : random.nextDouble();
        Rows rows = new Rows(masks.length);
        for (int row = 0; row < size; row++) {
            rows.add();
            for (int field = 0; field < masks.length; field++) {
                long earlier = row < 2 ? shared : rows.get(row - 1 - random.nextInt(2), field);
                long drawn = shared ^ (random.nextLong() & masks[field]);
                rows.set(row, field, random.nextDouble() < repeats ? earlier + random.nextInt(3) : drawn);
            }
            rows.appendBytes(new byte[] {(byte) row, 2}, 0, withBytes ? random.nextInt(3) : 0);
        }
        return rows;
    }

    private static byte[] plain(Rows rows) {
        ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(rows.encodedBytes()));
        rows.writeTo(buffer);
        return buffer.array();
    }
}
