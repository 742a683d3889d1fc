package dev.windlass.components.contraction;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LoadRows;

/** Passes each link on to {@code next}, unless it only stands in for an account of {@link LoadRows}. */
record RealSightings(Sightings next) implements Sightings {
    @Override
    public void addOwn(long own, long other, long time, Rows links, int row) {
        if (own != other || !LoadRows.isStandIn(links, row)) {
            next.addOwn(own, other, time, links, row);
        }
    }

    @Override
    public void add(long src, long dst, long time, Rows links, int row, boolean mayRepeat) {
        if (src != dst || !LoadRows.isStandIn(links, row)) {
            next.add(src, dst, time, links, row, mayRepeat);
        }
    }

    @Override
    public void flush() {
        next.flush();
    }
}
