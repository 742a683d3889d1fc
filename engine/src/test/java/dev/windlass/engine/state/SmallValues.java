package dev.windlass.engine.state;

import dev.windlass.api.RowPacking;

/** Fits two values if neither is negative or beyond an int. */
final class SmallValues implements RowPacking {
    @Override
    public long pack(long first, long second) {
        return (first | second) >>> (Integer.SIZE - 1) == 0 ? first << Integer.SIZE | second : NO_FIT;
    }

    @Override
    public long first(long packed) {
        return packed >>> Integer.SIZE;
    }

    @Override
    public long second(long packed) {
        return (int) packed;
    }
}
