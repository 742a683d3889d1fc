package dev.windlass.components.contraction.store;

import dev.windlass.api.Keys;
import dev.windlass.api.RowPacking;

/**
 * Packs a row of heights into one long: the level, the partition and slot of the next lower account, and the tree's code. A tree
 * without a code does not fit.
 */
final class HeightPacking implements RowPacking {
    /** The bits for the level, which are enough for all levels that a flood gives. The slot gets the bits that are left over. */
    private static final int LEVEL_BITS = 17;

    private final int partitionBits;
    private final int slotBits;

    HeightPacking(int partitions) {
        partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(partitions - 1);
        slotBits = Math.min(HeightParts.SLOT_BITS, Long.SIZE - 1 - HeightParts.CODE_BITS - LEVEL_BITS - partitionBits);
    }

    @Override
    public long pack(long code, long place) {
        long down = HeightParts.lengthen(place);
        long level = place >>> HeightParts.ADDRESS_BITS;
        long address = (long) Keys.addressPartition(down) << slotBits | Keys.addressIndex(down);
        long packed = (level << (partitionBits + slotBits) | address) << HeightParts.CODE_BITS | code;
        return packed >= 0 && first(packed) == code && second(packed) == place ? packed : NO_FIT;
    }

    @Override
    public long first(long packed) {
        return lowBits(packed, HeightParts.CODE_BITS);
    }

    @Override
    public long second(long packed) {
        long place = packed >>> HeightParts.CODE_BITS;
        long down = Keys.address((int) lowBits(place >>> slotBits, partitionBits), (int) lowBits(place, slotBits));
        return (place >>> (partitionBits + slotBits)) << HeightParts.ADDRESS_BITS | HeightParts.shorten(down);
    }

    private static long lowBits(long value, int count) {
        return value & ((1L << count) - 1);
    }
}
