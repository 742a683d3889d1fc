package dev.windlass.components.contraction;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;

/**
 * Receives each link of a superstep once the addresses of both its accounts are known. The row that is passed with a
 * link is read only for its {@linkplain LinkRows kind}.
 */
interface Sightings {
    /** Ignores all links, for a job that has no link store. */
    Sightings NONE = new Sightings() {
        @Override
        public void addOwn(long own, long other, long time, Rows links, int row) {}

        @Override
        public void add(long src, long dst, long time, Rows links, int row, boolean mayRepeat) {}

        @Override
        public void flush() {}
    };

    /** Takes a link whose account {@code own} belongs to this partition. */
    void addOwn(long own, long other, long time, Rows links, int row);

    /**
     * Takes a link whose accounts may belong to any partitions. If {@code mayRepeat} is false, no other call has the
     * same pair.
     */
    void add(long src, long dst, long time, Rows links, int row, boolean mayRepeat);

    /** Sends any links that have been held back. Call it after a superstep's last link of each window. */
    void flush();
}
