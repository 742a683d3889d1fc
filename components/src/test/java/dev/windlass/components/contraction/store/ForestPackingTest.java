package dev.windlass.components.contraction.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Keys;
import dev.windlass.api.RowPacking;
import dev.windlass.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits of a packed row, which no graph in a test is large enough to reach. */
class ForestPackingTest {
    @ParameterizedTest
    @CsvSource({"1, 30", "2, 30", "3, 29", "200, 26", "1024, 25", "1025, 25", "65536, 22"})
    void anAttachedAccountFitsUpToTheBitsThatThePartitionsLeave(int partitions, int rowBits) {
        RowPacking packing = new ForestPacking(partitions);
        int last = (1 << rowBits) - 1;
        long parent = Keys.address(partitions - 1, last);

        assertFits(packing, 0, Forest.attachedState(0, 0));
        assertFits(packing, parent, Forest.attachedState(last, 0));
        assertFits(packing, parent, Forest.attachedState(last, 1));
        assertThat(packing.pack(parent + 1, Forest.attachedState(last, 1))).isEqualTo(RowPacking.NO_FIT);
        assertThat(packing.pack(parent, Forest.attachedState(last + 1L, 1))).isEqualTo(RowPacking.NO_FIT);
    }

    @Test
    void aRootThatIsItsOwnLabelFitsUpToHalfOfTheLargestSize() {
        long state = Forest.state(Forest.OWN_LABEL, (1L << 33) - 1, (1 << 28) - 2);

        assertFits(new ForestPacking(200), 0, state);
        assertThat(Forest.sizeIn(state)).isEqualTo(1L << 33);
        assertThat(new ForestPacking(200).pack(0, Forest.state(Forest.OWN_LABEL, 1L << 33, 0)))
                .isEqualTo(RowPacking.NO_FIT);
    }

    @Test
    void anAccountThatHasMovedOrIsGoneFits() {
        RowPacking packing = new ForestPacking(200);
        int lastNode = (1 << 29) - 1;

        for (int node : new int[] {0, Nodes.FIRST_EXTRA, lastNode}) {
            assertFits(packing, node, Nodes.forwardingTo(0));
            assertFits(packing, ~node, Nodes.forwardingTo(1 << 28));
            assertFits(packing, ~node, Nodes.DEAD);
        }
        assertThat(packing.pack(lastNode + 1L, Nodes.DEAD)).isEqualTo(RowPacking.NO_FIT);
    }

    /** Release 0.3.0 had no budget of rows, so it may have accepted the links that need this one. */
    @Test
    @KnownBug(fails = "at most 2^28 accounts or groups in a partition")
    void aRootCanReferToARowPastTheLimitOfItsPartition() {
        int row = 1 << 28;

        assertThat(Forest.reference(Forest.state(Forest.OWN_LABEL, 1, row))).isEqualTo(row);
    }

    @Test
    void neitherALabelNorTheFormerRingOfAnOldHookIsLost() {
        RowPacking packing = new ForestPacking(200);

        assertThat(packing.pack(0, Forest.state(Forest.INTEGER_LABEL, 1, 0))).isEqualTo(RowPacking.NO_FIT);
        assertThat(packing.pack(0, Forest.state(Forest.TEXT_LABEL, 1, 0))).isEqualTo(RowPacking.NO_FIT);
        assertThat(packing.pack(0, Forest.state(Forest.ATTACHED, 5, 1))).isEqualTo(RowPacking.NO_FIT);
    }

    private static void assertFits(RowPacking packing, long value, long state) {
        long packed = packing.pack(value, state);
        assertThat(packed).isNotNegative();
        assertThat(packing.first(packed)).isEqualTo(value);
        assertThat(packing.second(packed)).isEqualTo(state);
    }
}
