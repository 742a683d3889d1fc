package dev.windlass.components.contraction.split;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Dataflow;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.store.Register;
import java.util.List;

/**
 * One lane's <em>notes</em>, the rows in which {@link Removed} lists the links that retractions have removed, as a list
 * that is appended to. An instance is valid for one call of a loop.
 *
 * <p>An archive can only be cleared as a whole, and under steady expiry there may never be a moment when all notes are
 * used up. So there are two archives. The younger takes new rows, and they swap roles once the older has no row that is
 * still needed.
 */
final class Notes {
    private static final int ROWS_PER_READ = 4_096;

    /**
     * If at most this many rows are still needed, both archives are cleared and those rows written again.
     */
    private static final int MOST_REWRITTEN = 1 << 15;

    /** The heap for writing one row again: as it is read, in the pass's changes, and on its way to the journal. */
    private static final int HEAP_BYTES_PER_REWRITTEN = 128;

    private static final List<ArchiveSpec> QUICK = specsOf("removed-by-name");
    private static final List<ArchiveSpec> SLOW = specsOf("removed-by-time");

    private final LoopPhase phase;
    private final List<ArchiveSpec> specs;
    private final Register younger;

    Notes(LoopPhase phase, Lane lane) {
        this.phase = phase;
        specs = lane == Lane.QUICK ? QUICK : SLOW;
        younger = lane == Lane.QUICK ? Register.YOUNGER_NOTES_QUICK : Register.YOUNGER_NOTES_SLOW;
    }

    static void declareIn(Dataflow flow) {
        QUICK.forEach(flow::declare);
        SLOW.forEach(flow::declare);
    }

    private static List<ArchiveSpec> specsOf(String name) {
        return List.of(new ArchiveSpec(name, Removed.WIDTH), new ArchiveSpec(name + "-2", Removed.WIDTH));
    }

    int size() {
        return older().size() + younger().size();
    }

    void append(Rows rows) {
        younger().append(rows);
    }

    /**
     * Scans from {@code firstRow}, and copies the notes with {@code after < until <= through} until {@code out} has
     * {@code limit} rows. Returns where to go on.
     */
    int addSome(long after, long through, int firstRow, long limit, Rows out) {
        int next = firstRow;
        while (after < through && next < size() && out.size() < limit) {
            Rows notes = readFrom(next);
            for (int row = 0; row < notes.size() && out.size() < limit; row++, next++) {
                if (notes.get(row, Removed.UNTIL) > after && notes.get(row, Removed.UNTIL) <= through) {
                    out.addCopy(notes, row);
                }
            }
        }
        return next;
    }

    /**
     * Drops the notes whose {@code until} is at most {@code used}, as far as that is cheap and fits {@code heapBytes}. The remaining rows may get
     * new numbers.
     */
    void forgetThrough(long used, long heapBytes) {
        if (size() == 0 || (older().size() > 0 ? older() : younger()).get(0, Removed.UNTIL) > used) {
            return;
        }
        long most = Math.min(MOST_REWRITTEN, heapBytes / HEAP_BYTES_PER_REWRITTEN);
        Rows later = new Rows(Removed.WIDTH);
        int afterFirstUnused = addSome(used, Long.MAX_VALUE, 0, 1, later);
        var _ = addSome(used, Long.MAX_VALUE, afterFirstUnused, most + 1, later);
        if (later.size() <= most) {
            clear(older());
            clear(younger());
            append(later);
        } else if (afterFirstUnused > older().size()) {
            clear(older());
            younger.set(phase, 1 - younger.get(phase));
        }
    }

    private static void clear(Archive archive) {
        if (archive.size() > 0) {
            archive.clear();
        }
    }

    private Rows readFrom(int row) {
        boolean isOlder = row < older().size();
        Archive archive = isOlder ? older() : younger();
        int from = isOlder ? row : row - older().size();
        return archive.read(from, Math.min(archive.size(), from + ROWS_PER_READ));
    }

    private Archive older() {
        return phase.archive(specs.get(1 - (int) younger.get(phase)));
    }

    private Archive younger() {
        return phase.archive(specs.get((int) younger.get(phase)));
    }
}
