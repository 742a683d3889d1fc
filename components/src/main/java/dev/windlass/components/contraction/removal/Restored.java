package dev.windlass.components.contraction.removal;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The retractions that a backup brought along for windows after its own. Partition 0 has them until the last has been taken in. */
final class Restored {
    static final ArchiveSpec ROWS = new ArchiveSpec("restored-retractions-v1", LinkRows.WIDTH);

    private static final int TIME = 0;
    private static final int AMONG_ROWS = 1;

    /** The rows of one retraction, which start with {@code first}. */
    record Found(Rows first, int from, int to) {
        long time() {
            return first.get(0, 0);
        }
    }

    private Restored() {}

    /** Returns those that have not been taken in, by their times. */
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

    /** Returns a time that none of them is before. */
    static OptionalLong nextTime(LoopPhase phase) {
        int rows = phase.archive(ROWS).size();
        return rows == 0
                ? OptionalLong.empty()
                : OptionalLong.of(
                        Progress.RESTORED_NEXT.get(phase, AMONG_ROWS) == rows
                                ? Progress.RESTORED_NEXT.get(phase, TIME)
                                : 0);
    }

    /** Hands over the rows of each one before a time. */
    static void take(LoopPhase phase, long end, Consumer<Rows> taker) {
        Archive rows = phase.archive(ROWS);
        List<Found> waiting = waiting(rows, phase.table(Progress.TABLE));
        waiting.stream()
                .filter(found -> found.time() < end)
                .forEach(found -> taker.accept(rows.read(found.from, found.to)));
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
}
