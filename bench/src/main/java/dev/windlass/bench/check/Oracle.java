package dev.windlass.bench.check;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.windlass.traffic.Ids;
import dev.windlass.traffic.Link;
import dev.windlass.traffic.Traffic;
import dev.windlass.traffic.TrafficWindow;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.LongStream;

/**
 * The right answers: a plain union-find over regenerated traffic, in 8 bytes of native memory for each index.
 *
 * <p>Of two roots the one with the smaller id survives, so a root is its component's label. An account's cell holds 0
 * until it is seen, minus its component's size while it is a root, and then its parent's index plus 1.
 */
final class Oracle implements AutoCloseable {
    private static final int INDEXES_PER_TASK = 1 << 16;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment cells;
    private final Ids ids;
    private final long indexLimit;
    private long indexesInUse;
    private long accounts;
    private long components;
    private List<Long> largestSizes = List.of();

    Oracle(Traffic traffic) {
        ids = traffic.ids();
        indexLimit = traffic.indexLimit();
        cells = arena.allocate(JAVA_LONG, indexLimit);
    }

    /** Adds a window's links from one position up to another. */
    void add(TrafficWindow window, int from, int to) {
        indexesInUse = window.indexLimit();
        largestSizes = List.of();
        for (int position = from; position < to; position++) {
            add(window.link(position));
        }
    }

    /** Adds one more link of the window that was added last, and tells whether its ends were apart until then. */
    boolean add(long link) {
        long src = admitAndFindRoot(Link.src(link));
        long dst = admitAndFindRoot(Link.dst(link));
        if (src != dst) {
            long survivor = ids.id(src) < ids.id(dst) ? src : dst;
            set(survivor, cell(src) + cell(dst));
            set(src ^ dst ^ survivor, survivor + 1);
            components--;
        }
        return src != dst;
    }

    long accounts() {
        return accounts;
    }

    long components() {
        return components;
    }

    /** Returns the size of an account's component, or 0 if it has not been seen. */
    long size(long id) {
        long index = ids.index(id);
        return index >= 0 && index < indexLimit ? -cell(root(index)) : 0;
    }

    /** Returns the label of an account that has been seen. */
    long label(long id) {
        return ids.id(root(ids.index(id)));
    }

    /** Returns the sizes of the largest components, largest first. */
    List<Long> largestSizes(int limit) {
        if (largestSizes.size() != limit) {
            PriorityQueue<Long> largest = new PriorityQueue<>();
            for (long index = 0; index < indexesInUse; index++) {
                if (-cell(index) > (largest.size() < limit ? 0 : largest.element())) {
                    largest.add(-cell(index));
                    if (largest.size() > limit) {
                        largest.remove();
                    }
                }
            }
            largestSizes = largest.stream().sorted(Comparator.reverseOrder()).toList();
        }
        return largestSizes;
    }

    Digest digest() {
        return LongStream.range(0, Math.ceilDiv(indexesInUse, INDEXES_PER_TASK))
                .parallel()
                .mapToObj(
                        task -> digest(task * INDEXES_PER_TASK, Math.min(indexesInUse, (task + 1) * INDEXES_PER_TASK)))
                .reduce(Digest.EMPTY, Digest::plus);
    }

    @Override
    public void close() {
        arena.close();
    }

    private Digest digest(long from, long to) {
        Digest digest = Digest.EMPTY;
        for (long index = from; index < to; index++) {
            if (cell(index) != 0) {
                digest = digest.plus(ids.id(index), ids.id(root(index)));
            }
        }
        return digest;
    }

    private long admitAndFindRoot(long index) {
        if (cell(index) == 0) {
            set(index, -1);
            accounts++;
            components++;
        }
        long root = root(index);
        for (long current = index; current != root; ) {
            long parent = cell(current) - 1;
            set(current, root + 1);
            current = parent;
        }
        return root;
    }

    private long root(long index) {
        long current = index;
        while (cell(current) > 0) {
            current = cell(current) - 1;
        }
        return current;
    }

    private long cell(long index) {
        return cells.getAtIndex(JAVA_LONG, index);
    }

    private void set(long index, long value) {
        cells.setAtIndex(JAVA_LONG, index, value);
    }
}
