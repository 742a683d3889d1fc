package dev.windlass.components.contraction.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Keys;
import dev.windlass.api.RowPacking;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeightPackingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 24, 400, 1_024})
    void aFloodedRowOfALargeTreeFitsAtTheLargestSize(int partitions) {
        HeightPacking packing = new HeightPacking(partitions);
        long place =
                65_600L << HeightParts.ADDRESS_BITS | HeightParts.shorten(Keys.address(partitions - 1, 50_000_000));

        long packed = packing.pack(1_023, place);

        assertThat(packed).isNotNegative();
        assertThat(List.of(packing.first(packed), packing.second(packed))).containsExactly(1_023L, place);
        assertThat(packing.pack(0, 0)).isZero();
    }

    @Test
    void anyOtherRowIsRefusedOrComesBackWhole() {
        Random random = new Random(1);
        for (int count = 0; count < 100_000; count++) {
            HeightPacking packing = new HeightPacking(1 + random.nextInt(1 << random.nextInt(17)));
            long tree = random.nextLong() >>> random.nextInt(Long.SIZE);
            long place = random.nextLong() >>> random.nextInt(Long.SIZE);

            long packed = packing.pack(tree, place);

            assertThat(packed == RowPacking.NO_FIT
                            || (packed >= 0 && packing.first(packed) == tree && packing.second(packed) == place))
                    .isTrue();
        }
    }
}
