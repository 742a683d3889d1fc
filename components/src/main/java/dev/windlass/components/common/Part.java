package dev.windlass.components.common;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import java.math.BigInteger;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Iterates over the pages of one of several equal parts of a window's accounts. Partitions are cut into as few slices
 * as can be shared evenly, and the slices are dealt out to the parts in turn. Nodes get their partitions in turn too,
 * so with as many parts as nodes, each part lies on one node.
 */
final class Part implements Iterator<Rows> {
    private final PublishedWindow window;
    private final Query query;
    private final int parts;
    private final int slices;

    /**
     * The number of the slice that is being read. The numbers run through the first slice of every partition, then
     * through the second, and so on.
     */
    private long turn;

    private int offset;

    /**
     * Creates the iterator for one of {@code parts} parts. {@code query} takes (partition and offset, slice, number of
     * slices), and answers with a page, which is full unless it is the slice's last.
     */
    Part(PublishedWindow window, Query query, int part, int parts) {
        if (part < 0 || part >= parts) {
            throw new IllegalArgumentException("There is no part " + part + " of " + parts + ": parts count from 0");
        }
        this.window = window;
        this.query = query;
        this.parts = parts;
        this.slices = parts
                / BigInteger.valueOf(parts)
                        .gcd(BigInteger.valueOf(window.partitions()))
                        .intValue();
        this.turn = part;
    }

    @Override
    public boolean hasNext() {
        return turn / window.partitions() < slices;
    }

    @Override
    public Rows next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Rows request = new Rows(3);
        request.add(Keys.address((int) (turn % window.partitions()), offset), turn / window.partitions(), slices);
        Rows page = window.ask(query, request).getFirst();
        offset += page.size();
        if (!LabelQueries.isFull(page)) {
            turn += parts;
            offset = 0;
        }
        return page;
    }
}
