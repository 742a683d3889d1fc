package dev.windlass.components.contraction.removal;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The retractions that a backup contains for windows after the backup's own. After a restore, each is taken in when its
 * window runs. Partition 0 stores them until the last has been.
 */
final class Restored {
    static final ArchiveSpec ROWS = new ArchiveSpec("restored-retractions-v1", LinkRows.WIDTH);

    private static final int TIME = 0;
    private static final int AMONG_ROWS = 1;
    private static final int ROWS_OF_WINDOW = 1;

    private static final int ROWS_PER_READ = 1_024;

    /**
     * A pass takes in restored rows up to the node's spare heap divided by this. That is about as much as it would take
     * of ordinary input with text ids.
     */
    private static final int SPARE_HEAP_PER_BYTE = 8;

    /** One restored retraction: its first row, and the range of all its rows in the archive. */
    record Found(Rows first, int from, int to) {
        long time() {
            return first.get(0, 0);
        }
    }

    private Restored() {}

    /** Returns the restored retractions that have not been taken in yet, sorted by time. */
    static List<Found> waiting(ArchiveView rows, TableView progress) {
        List<Found> waiting = new ArrayList<>();
        for (int from = 0, to; from < rows.size(); from = to) {
            Rows first = rows.read(from, from + 1);
            to = from + RetractionRows.summaryIn(first, 0).rows();
            if (first.get(0, 0) >= Progress.RESTORED_TAKEN.get(progress, TIME)) {
                waiting.add(new Found(first, from, to));
            }
        }
        waiting.sort(Comparator.comparingLong(Found::time));
        return waiting;
    }

    /** Returns a lower bound on the time of the next restored retraction, or nothing if there are none. */
    static OptionalLong nextTime(LoopPhase phase) {
        int rows = phase.archive(ROWS).size();
        return rows == 0
                ? OptionalLong.empty()
                : OptionalLong.of(
                        Progress.RESTORED_NEXT.get(phase, AMONG_ROWS) == rows
                                ? Progress.RESTORED_NEXT.get(phase, TIME)
                                : 0);
    }

    /**
     * Passes the rows of the restored retractions up to the running window's end to {@code taker}, or as many as fit one pass. Of a
     * retraction that {@code fails}, it passes only the first row.
     */
    static void take(Superstep phase, LoopContext context, Predicate<Summary> fails, Consumer<Rows> taker) {
        long start = context.window() * context.windowMillis();
        long end = start + context.windowMillis();
        Archive rows = phase.archive(ROWS);
        List<Found> waiting = waiting(rows, phase.table(Progress.TABLE));
        // Take in all rows of any retractions of earlier windows at once, since their fences may be lifted after this
        // pass. There are such only if release 0.5.0 has skipped their windows.
        waiting.stream()
                .filter(found -> found.time() < start)
                .forEach(found -> taker.accept(rows.read(found.from, found.to)));
        Progress.RESTORED_TAKEN.set(phase, TIME, start);
        List<Found> own = waiting.stream()
                .filter(found -> start <= found.time() && found.time() < end)
                .map(found -> fails.test(RetractionRows.summaryIn(found.first, 0))
                        ? new Found(found.first, found.from, found.from + 1)
                        : found)
                .toList();
        int passesLeft = LoopContext.MAX_PASSES - context.pass();
        if (!takeSome(phase, passesLeft, own, taker)) {
            return;
        }
        OptionalLong next = waiting.stream()
                .mapToLong(Found::time)
                .filter(time -> time >= end)
                .findFirst();
        if (next.isEmpty()) {
            rows.clear();
        }
        Progress.RESTORED_TAKEN.set(phase, TIME, end);
        Progress.RESTORED_NEXT.set(phase, TIME, next.orElse(0));
        Progress.RESTORED_NEXT.set(phase, AMONG_ROWS, rows.size());
    }

    /**
     * Passes as many rows as fit the heap to {@code taker}, or more if the window's remaining passes would not be enough. Tells
     * whether it has passed all.
     */
    private static boolean takeSome(Superstep step, int passesLeft, List<Found> all, Consumer<Rows> taker) {
        long total = all.stream().mapToLong(found -> found.to - found.from).sum();
        long taken = Progress.RESTORED_TAKEN.get(step, ROWS_OF_WINDOW);
        long least = taken + Math.ceilDiv(total - taken, passesLeft);
        long freeBytes = step.headroom().nodeHeapBytes() / SPARE_HEAP_PER_BYTE;
        long through = 0;
        for (Found found : all) {
            through += found.to - found.from;
            while (taken < through && (freeBytes > 0 || taken < least)) {
                int from = found.to - (int) (through - taken);
                Rows some = step.archive(ROWS).read(from, Math.min(found.to, from + ROWS_PER_READ));
                taker.accept(some);
                taken += some.size();
                freeBytes -= some.encodedBytes();
            }
        }
        Progress.RESTORED_TAKEN.set(step, ROWS_OF_WINDOW, taken == total ? 0 : taken);
        return taken == total;
    }
}
