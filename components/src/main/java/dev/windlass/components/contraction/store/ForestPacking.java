package dev.windlass.components.contraction.store;

import dev.windlass.api.Keys;
import dev.windlass.api.RowPacking;

/**
 * Packs the value and the state of most rows of the {@link Forest} into one long:
 *
 * <ul>
 *   <li>A root that is its own label has no value, so the long is its state.
 *   <li>An attached account has two flags, its parent's partition and slot, and the row of its hook. The last two share the bits that
 *       the partition leaves.
 *   <li>A {@linkplain Nodes forwarding} has a flag, its value and its row. The state of a root of over 2^33 accounts would have that
 *       flag's bit too, so such a root is not packed.
 * </ul>
 */
final class ForestPacking implements RowPacking {
    private static final long ATTACHED = 1L << 62;
    private static final int WAS_RING_SHIFT = 61;
    private static final long FORWARDING = 1L << 61;
    private static final int FLAG_BITS = 3;
    private static final int FORWARDED_ROW_BITS = 31;

    private final int rowBits;
    private final long rowMask;
    private final long partitionMask;

    ForestPacking(int partitions) {
        int partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(partitions - 1);
        rowBits = (WAS_RING_SHIFT - partitionBits) / 2;
        rowMask = (1L << rowBits) - 1;
        partitionMask = (1L << partitionBits) - 1;
    }

    @Override
    public long pack(long value, long state) {
        if (Forest.isRoot(state)) {
            return value == 0 && Forest.kind(state) == Forest.OWN_LABEL && state < FORWARDING ? state : NO_FIT;
        }
        if (Nodes.isForwarding(state)) {
            long packed = FORWARDING
                    | (value << FORWARDED_ROW_BITS & (FORWARDING - 1))
                    | (Forest.hookIn(state) & Integer.MAX_VALUE);
            return first(packed) == value && second(packed) == state ? packed : NO_FIT;
        }
        long packed = ATTACHED
                | (Forest.wasRing(state) ? 1L : 0) << WAS_RING_SHIFT
                | (Keys.addressPartition(value) & partitionMask) << (2 * rowBits)
                | (value & rowMask) << rowBits
                | (Forest.hookIn(state) & rowMask);
        return first(packed) == value && second(packed) == state ? packed : NO_FIT;
    }

    @Override
    public long first(long packed) {
        if (isForwarding(packed)) {
            // Shifting left drops the flags, and the signed shift right restores a negative value.
            return packed << FLAG_BITS >> (FLAG_BITS + FORWARDED_ROW_BITS);
        }
        long parent =
                Keys.address((int) (packed >>> (2 * rowBits) & partitionMask), (int) (packed >>> rowBits & rowMask));
        return packed < ATTACHED ? 0 : parent;
    }

    @Override
    public long second(long packed) {
        if (isForwarding(packed)) {
            return Nodes.forwardingTo((int) packed & Integer.MAX_VALUE);
        }
        return packed < ATTACHED ? packed : Forest.attachedState(packed & rowMask, packed >>> WAS_RING_SHIFT & 1);
    }

    private static boolean isForwarding(long packed) {
        return (packed & (ATTACHED | FORWARDING)) == FORWARDING;
    }
}
