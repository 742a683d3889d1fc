package dev.windlass.components.contraction;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;

/** Passes each link on to {@code next}, and also adds it to {@code copies} as two addresses, its time and its kind. */
record CopiedSightings(Sightings next, Rows copies) implements Sightings {
    @Override
    public void addOwn(long own, long other, long time, Rows links, int row) {
        next.addOwn(own, other, time, links, row);
        copy(own, other, time, links, row);
    }

    @Override
    public void add(long src, long dst, long time, Rows links, int row, boolean mayRepeat) {
        next.add(src, dst, time, links, row, mayRepeat);
        copy(src, dst, time, links, row);
    }

    @Override
    public void flush() {
        next.flush();
    }

    private void copy(long account, long other, long time, Rows links, int row) {
        copies.add(account, other, time);
        copies.appendBytes(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row));
    }
}
