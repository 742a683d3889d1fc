package dev.windlass.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 8, 63, 64, 65, 128, 1_000})
    void packedRowsComeBackWhicheverBitsVary(int size) {
        SplittableRandom random = new SplittableRandom(size);
        for (int round = 0; round < 200; round++) {
            Rows rows = randomRows(random, size, round % 3 == 0);
            ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(rows.maxPackedBytes()))
                    .order(round % 2 == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);

            rows.writePackedTo(buffer);
            Rows read = Rows.readFrom(buffer.flip());
            assertThat(buffer.hasRemaining()).isFalse();
            RowView view = Rows.viewOf(buffer.rewind());

            assertThat(contents(read)).isEqualTo(contents(rows));
            assertThat(contents(view)).isEqualTo(contents(rows));
        }
    }

    @Test
    void aFlaggedAddressTakesTwentySevenBitsAndAConstantNone() {
        SplittableRandom random = new SplittableRandom(1);
        Rows rows = new Rows(2);
        for (int row = 0; row < 10_000; row++) {
            rows.add(7, Keys.address(random.nextInt(40), random.nextInt(1_000_000)) | random.nextLong(2) << 63);
        }

        assertThat(rows.packed().limit()).isBetween(33_750, 33_850);
    }

    @Test
    void aFewRowsTakeOnlyTheirBytesThatAreNotZero() {
        Rows rows = new Rows(3);
        rows.add(0, 0x1234, 5L << 56 | 7);

        assertThat(rows.packed().limit()).isEqualTo(4 + 1 + 3 + 3);
        assertThat(new Rows(3).packed().limit()).isEqualTo(4);
    }

    @Test
    void aCommonValueTakesOneBit() {
        Rows rows = new Rows(1);
        for (int row = 0; row < 8_000; row++) {
            rows.add(Keys.mix(row % 10 == 0 ? row + 2 : 1));
        }

        assertThat(rows.packed().limit()).isBetween(1_000 + 6_400, 7_450);
    }

    @Test
    void aTextKeyTakesOnlyItsText() {
        Rows rows = new Rows(1);
        for (int row = 0; row < 1_000; row++) {
            byte[] text = ("card:" + (10_000 + row)).getBytes(UTF_8);
            rows.add(Keys.hash(text, 0, text.length));
            rows.appendBytes(text, 0, text.length);
        }

        assertThat(rows.packed().limit()).isBetween(10_000, 10_030);
        assertThat(contents(Rows.viewOf(rows.packed()))).isEqualTo(contents(rows));
    }

    /** The release of that name packed the same rows into each file. */
    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "d7ed311"})
    void rowsThatEarlierReleasesPackedAreRead(String release) throws IOException {
        Rows rows = new Rows(3);
        for (int row = 0; row < 130; row++) {
            rows.add(Keys.address(row % 5, 1_000 * row) | (long) row << 63, row % 2 == 0 ? row : Keys.mix(1) + row, 7);
            rows.appendBytes(new byte[] {(byte) row}, 0, row % 2);
        }

        try (InputStream stored = requireNonNull(RowsTest.class.getResourceAsStream("/rows-" + release + ".bin"))) {
            ByteBuffer packed = ByteBuffer.wrap(stored.readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
            assertThat(contents(Rows.viewOf(packed))).isEqualTo(contents(rows));
        }
    }

    private static Rows randomRows(SplittableRandom random, int size, boolean withBytes) {
        long[] masks = {0, -1, 1L << random.nextInt(64), -1L >>> random.nextInt(64), -1L << random.nextInt(64), 0};
        masks[5] = Keys.address(-1 >>> random.nextInt(32), -1 >>> random.nextInt(32));
        // The last field has a kind in its top bits now and then.
        masks[5] = random.nextBoolean() ? masks[5] : masks[5] >>> 8 | 3L << 62;
        long shared = random.nextLong() >>> random.nextInt(16);
        double repeats = random.nextBoolean() ? 0 : random.nextDouble();
        Rows rows = new Rows(masks.length);
        for (int row = 0; row < size; row++) {
            rows.add();
            for (int field = 0; field < masks.length; field++) {
                long earlier = row < 2 ? shared : rows.get(row - 1 - random.nextInt(2), field);
                long drawn = shared ^ (random.nextLong() & masks[field]);
                rows.set(row, field, random.nextDouble() < repeats ? earlier + random.nextInt(3) / 2 : drawn);
            }
            rows.appendBytes(new byte[] {(byte) row, 2}, 0, withBytes ? random.nextInt(3) : 0);
        }
        return rows;
    }

    private static long[] contents(RowView rows) {
        LongStream.Builder contents = LongStream.builder();
        for (int row = 0; row < rows.size(); row++) {
            for (int field = 0; field < rows.width(); field++) {
                contents.add(rows.get(row, field));
            }
            contents.add(Keys.hash(rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row)));
        }
        return contents.build().toArray();
    }
}
