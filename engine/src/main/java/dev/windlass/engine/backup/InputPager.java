package dev.windlass.engine.backup;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.BackedUpInput;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.OrderedInput;
import dev.windlass.engine.read.Reads;
import dev.windlass.engine.state.WindowChanges;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Reads the {@link Page}s of {@link BackedUpInput}, which are the last in the backup of the partition that takes
 * ordered submissions. A page's position counts the rows before it.
 */
record InputPager(NodeContext node, Reads reads, BackedUpInput input, long window, AtomicReference<Bookmark> bookmark) {
    static final long FIRST = 1L << 60;
    private static final int PAGES_PER_SEGMENT = 8;

    /** How far this node last read, so that the next page need not count all rows again. */
    record Bookmark(long firstWindow, long rowsBefore, OrderedInput.Place place) {
        static Bookmark startOf(long firstWindow) {
            return new Bookmark(firstWindow, 0, OrderedInput.Place.START);
        }
    }

    boolean isEmpty() {
        return rows(0, 1).isEmpty();
    }

    Page read(long position) {
        long pageBytes = Math.ceilDiv(node.tuning().segmentBytes(), PAGES_PER_SEGMENT);
        Rows rows = rows(position - FIRST, pageBytes);
        return new Page(
                window,
                LoopContext.ORDERED_PARTITION,
                position,
                isFull(rows, pageBytes) ? position + rows.size() : Page.END,
                new WindowChanges(
                        window,
                        List.of(),
                        List.of(new WindowChanges.ArchiveChanges(input.archive().name(), rows))));
    }

    /** Windows whose input has expired can be passed over if they had no such rows. */
    private Rows rows(long skipped, long bytes) {
        return rowsFrom(window + 1, skipped, bytes).orElseGet(() -> {
            long first = node.fibers()
                    .enter(() -> Math.max(window + 1, node.view().kept().firstInput()));
            if (reads.open(first - 1).total(input.lastWindow()) > window) {
                throw new EngineException(
                        EngineException.Reason.NO_LONGER_KEPT,
                        "A backup of window " + window + " must hold later retractions, whose input is no longer kept."
                                + " Back up the latest window, or raise --keep-links");
            }
            return rowsFrom(first, skipped, bytes)
                    .orElseThrow(
                            () -> EngineException.unavailable("The input of window " + first + " has just expired"));
        });
    }

    private Optional<Rows> rowsFrom(long firstWindow, long skipped, long bytes) {
        Rows found = new Rows(input.archive().width());
        Bookmark last = Objects.requireNonNull(bookmark.get());
        Bookmark from =
                last.firstWindow == firstWindow && last.rowsBefore <= skipped ? last : Bookmark.startOf(firstWindow);
        long[] passed = {from.rowsBefore};
        try {
            new OrderedInput(node).read(firstWindow, from.place, (place, batches) -> {
                if (skipped > 0) {
                    bookmark.set(new Bookmark(firstWindow, passed[0], place));
                }
                for (Rows batch : batches) {
                    Rows selected = input.select().apply(batch);
                    for (int row = 0; row < selected.size() && !isFull(found, bytes); row++) {
                        if (passed[0]++ >= skipped) {
                            found.addCopy(selected, row);
                        }
                    }
                }
                return !isFull(found, bytes);
            });
            return Optional.of(found);
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static boolean isFull(Rows rows, long bytes) {
        return !rows.isEmpty() && rows.encodedBytes() >= bytes;
    }
}
