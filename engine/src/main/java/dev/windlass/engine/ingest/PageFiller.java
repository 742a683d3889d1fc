package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.log.Logged;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Gathers the answer to a {@link ReadInput}. It divides a journal's record only if that is larger than a page may be. */
final class PageFiller {
    private final ReadInput request;
    private final long enoughBytes;
    private final List<Rows> batches = new ArrayList<>();
    private long bytes;
    private long next = ReadInput.END;
    private int skippedRows;

    PageFiller(ReadInput request, long enoughBytes) {
        this.request = request;
        this.enoughBytes = enoughBytes;
    }

    /** Takes the window's rows in the next record as far as there is room, and tells whether to go on. */
    boolean offer(Logged record, Optional<Rows> input) {
        long position = record.span().start();
        long inputBytes = input.map(Rows::encodedBytes).orElse(0L);
        if (bytes > 0 && (bytes >= enoughBytes || bytes + inputBytes > request.maxBytes())) {
            next = position;
            return false;
        }
        // Other windows' records count too, so that a page takes a bounded time.
        bytes += Math.max(inputBytes, record.bytes().length);
        if (input.isEmpty()) {
            return true;
        }
        Rows rows = input.get();
        int from = position == request.position() ? request.skippedRows() : 0;
        int count = Math.clamp(request.maxBytes() * rows.size() / inputBytes, 1, rows.size() - from);
        batches.add(count == rows.size() ? rows : PassInput.range(rows, from, from + count));
        if (from + count < rows.size()) {
            next = position;
            skippedRows = from + count;
        }
        return next == ReadInput.END;
    }

    ReadInput.Page page() {
        return new ReadInput.Page(batches, next, skippedRows);
    }
}
