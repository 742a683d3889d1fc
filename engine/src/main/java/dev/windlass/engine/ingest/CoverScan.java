package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.engine.JobCode;
import dev.windlass.engine.protocol.NodeContext;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks through one node's waiting input for the last window with a record that a {@linkplain CoveringInput covering}
 * submission applies to, such as a link that a retraction takes back.
 */
final class CoverScan {
    private static final String PLACE = "The job failed while it looked for the records that a request covers";

    /** How many bytes are read from scratch space at a time, and handed to another thread. */
    private static final int BYTES_AT_ONCE = 1 << 20;

    private final NodeContext node;
    private final CoveringInput.Cover cover;
    private long lastWindow;

    CoverScan(NodeContext node, CoveringInput.Cover cover, long afterWindow) {
        this.node = node;
        this.cover = cover;
        this.lastWindow = afterWindow;
    }

    /**
     * Returns the last window with a covered record. It is never before the first open window, so input that has closed or run
     * meanwhile need not be found.
     */
    long lastWindow() {
        return Math.max(lastWindow, node.view().progress().firstOpen());
    }

    /**
     * Scans some parts, and tells whether all that matter could be read. Pass the latest first, since a match makes all
     * earlier windows needless.
     */
    boolean readHeld(List<HeldPart> parts) {
        List<Rows> gathered = new ArrayList<>();
        long bytes = 0;
        for (HeldPart part : parts) {
            if (part.lastWindow() > lastWindow()) {
                try {
                    gathered.add(part.rows().get());
                } catch (UncheckedIOException _) {
                    return false;
                }
                bytes += part.rowBytes();
            }
            if (bytes >= BYTES_AT_ONCE) {
                read(gathered);
                gathered.clear();
                bytes = 0;
            }
        }
        read(gathered);
        return true;
    }

    void read(List<Rows> batches) {
        if (!batches.isEmpty()) {
            long known = node.settings().startOf(lastWindow() + 1) - 1;
            lastWindow = node.settings().windowOf(latestTimeIn(batches, cover, known, node));
        }
    }

    static CoveringInput.Cover coverOf(Rows covering, NodeContext node) {
        CoveringInput declared =
                node.catalog().job().declared(CoveringInput.class).getFirst();
        return node.fibers()
                .compute(
                        () -> JobCode.call(() -> PLACE, () -> declared.coverOf().apply(covering)));
    }

    /** Returns the latest time of a covered record, or {@code known} if that is later. It does the work on another thread. */
    static long latestTimeIn(List<Rows> batches, CoveringInput.Cover cover, long known, NodeContext node) {
        return node.fibers().compute(() -> JobCode.call(() -> PLACE, () -> latestTimeIn(batches, cover, known)));
    }

    private static long latestTimeIn(List<Rows> batches, CoveringInput.Cover cover, long known) {
        long latest = known;
        for (Rows rows : batches) {
            for (int row = 0; row < rows.size(); row++) {
                if (rows.get(row, 0) > latest && cover.includes(rows, row)) {
                    latest = rows.get(row, 0);
                }
            }
        }
        return latest;
    }
}
