package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.protocol.InputMark;
import java.util.ArrayList;
import java.util.List;

/** One partition's input to one pass, as far as it has been gathered. It is a stretch of the window's, in the order of the log. */
public final class PassInput {
    private final InputMark start;
    private final List<Rows> batches = new ArrayList<>();
    private InputMark end;
    private long bytes;
    private long weight;

    public PassInput(InputMark start) {
        this.start = start;
        this.end = start;
    }

    public InputMark start() {
        return start;
    }

    public InputMark end() {
        return end;
    }

    public List<Rows> batches() {
        return List.copyOf(batches);
    }

    public long records() {
        return end.records() - start.records();
    }

    public long bytes() {
        return bytes;
    }

    /**
     * Takes what is new of the window's rows in a journal record, as far as there is room. No earlier rows may be missing.
     *
     * @return whether none of them is left over
     */
    boolean offer(long position, Rows rows, PassSize size) {
        return offer(
                new HeldPart(position, 0, end.window(), end.window(), rows.size(), rows.encodedBytes(), 0, () -> rows),
                size);
    }

    /** Like {@link #offer(long, Rows, PassSize)}, for rows that are fetched only if some are taken. */
    boolean offer(HeldPart part, PassSize size) {
        int records = part.records();
        int from = part.position() == end.position() ? end.rows() - part.firstRow() : 0;
        if (part.position() < end.position() || from >= records) {
            return true;
        }
        long rowBytes = Math.ceilDiv(part.rowBytes(), records);
        long rowWeight = PassSize.weightOf(rowBytes);
        long fitting = Math.min((size.bytes() - bytes) / rowBytes, (size.weight() - weight) / rowWeight);
        long room = Math.max(fitting, size.leastRecords() - records());
        int count = Math.clamp(room, 0, records - from);
        if (count > 0) {
            batches.add(count == records ? part.rows().get() : range(part.rows().get(), from, from + count));
            bytes += count * rowBytes;
            weight += count * rowWeight;
            end = new InputMark(end.window(), part.position(), part.firstRow() + from + count, end.records() + count);
        }
        return from + count == records;
    }

    static Rows range(Rows rows, int from, int to) {
        Rows range = new Rows(rows.width(), to - from);
        range.addRange(rows, from, to);
        return range;
    }
}
