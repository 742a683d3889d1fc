package dev.windlass.components.contraction.caps;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.HeapCosts;

/** One partition's edges that wait on disk for the last of their window's input. None is left when the window is published. */
public final class HeldEdges {
    /** {@link Edge}s whose accounts have their {@link Standing}. */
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

    /** Reads the next ones, as far as they fit the heap. It reads more if so many passes would not do otherwise. */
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

    /** Moves on past so many that were read. */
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
