package dev.windlass.components.contraction;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;

/** Is told of each link in a superstep that has the addresses of both its accounts. A link's row gives only its {@linkplain LinkRows kind}. */
interface Sightings {
    /** For a job that keeps no links. */
    Sightings NONE = new Sightings() {
        @Override
        public void addOwn(long own, long other, long time, Rows links, int row) {}

        @Override
        public void add(long src, long dst, long time, Rows links, int row, boolean mayRepeat) {}

        @Override
        public void flush() {}
    };

    /** Takes a link of one of this partition's accounts. */
    void addOwn(long own, long other, long time, Rows links, int row);

    /** Takes a link between any two. Unless it {@code mayRepeat}, no other call has that pair. */
    void add(long src, long dst, long time, Rows links, int row, boolean mayRepeat);

    /** Comes after the superstep's last link of each window. */
    void flush();
}
