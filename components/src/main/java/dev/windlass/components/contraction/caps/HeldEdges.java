package dev.windlass.components.contraction.caps;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.HeapCosts;

/**
 * One partition's edges with a capped account that wait on disk until their window has all its input, since a later link may still
 * make that account full. None is left when the window is published.
 */
public final class HeldEdges {
    /** Rows of {@link Edge}. The accounts' addresses in them still carry their {@link Standing} bits. */
    public static final ArchiveSpec ARCHIVE = new ArchiveSpec("held-edges", Edge.WIDTH);

    private static final int COUNT = 1;

    private HeldEdges() {}

    public static void add(LoopPhase phase, Rows edges) {
        if (!edges.isEmpty()) {
            phase.archive(ARCHIVE).append(edges);
        }
    }

    public static int left(LoopPhase phase) {
        int all = phase.archive(ARCHIVE).size();
        return all == 0 ? 0 : all - passed(phase);
    }

    /** Reads as many of the next edges as fit the heap, but at least enough to get through all of them in {@code passesLeft} passes. */
    public static void read(Superstep step, int passesLeft, Rows out) {
        int left = left(step);
        if (left == 0) {
            return;
        }
        int least = Math.ceilDiv(left, passesLeft);
        int count = Math.clamp(step.headroom().heapBytes() / HeapCosts.BYTES_PER_LINK, least, left);
        Rows next = step.archive(ARCHIVE).read(passed(step), passed(step) + count);
        if (count == least) {
            out.takeOver(next);
        } else {
            HeapCosts.addFitting(step, next, out);
        }
    }

    /** Marks the next {@code count} edges as done, and clears the archive once all are. */
    public static void pass(LoopPhase phase, int count) {
        Table cursor = cursor(phase);
        int passed = passed(phase) + count;
        cursor.set(cursor.insert(0), COUNT, passed);
        if (passed == phase.archive(ARCHIVE).size()) {
            phase.archive(ARCHIVE).clear();
            cursor.set(0, COUNT, 0);
        }
    }

    private static int passed(LoopPhase phase) {
        Table cursor = cursor(phase);
        return cursor.size() == 0 ? 0 : (int) cursor.get(0, COUNT);
    }

    private static Table cursor(LoopPhase phase) {
        return phase.windowTable("passed-held-edges", COUNT + 1);
    }
}
