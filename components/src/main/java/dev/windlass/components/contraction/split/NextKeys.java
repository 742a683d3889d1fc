package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Register;

/**
 * A stage that reads the next batch of an unsorted archive in the order of its keys: it scans the whole archive for the
 * lowest keys from {@link Register#FILED} on. A few such scans sort the archive within a small heap. Of rows with one
 * key, it keeps the one whose last field is highest.
 */
final class NextKeys implements Loop {
    /**
     * Scanning this many rows costs about as much as keeping one, so a superstep scans this many for each key that is
     * wanted.
     */
    private static final int SCANNED_PER_KEPT = 8;

    private static final int ROWS_PER_READ = 4_096;

    private enum Scan {
        WANTED,
        ROW,
        END_KEY
    }

    private final ArchiveSpec spec;
    private final KeyedRows found;
    private final Variables<Scan> scan;

    NextKeys(LoopContext context, ArchiveSpec spec) {
        this.spec = spec;
        found = context.keyedRows("next " + spec.name(), spec.width());
        scan = new Variables<>(context, "scan of " + spec.name());
    }

    /**
     * Prepares a scan for between {@code wanted} and twice as many keys, or for all that are left if those are fewer.
     */
    void begin(int wanted) {
        scan.set(Scan.WANTED, wanted);
        scan.set(Scan.END_KEY, Long.MAX_VALUE);
    }

    @Override
    public void entry(Superstep step) {
        step(step);
    }

    @Override
    public void step(Superstep step) {
        ArchiveView archive = step.archive(spec);
        long first = Register.FILED.get(step);
        int end = (int) Math.min(archive.size(), scan.get(Scan.ROW) + SCANNED_PER_KEPT * scan.get(Scan.WANTED));
        for (int from = (int) scan.get(Scan.ROW); from < end; from += ROWS_PER_READ) {
            consider(archive.read(from, Math.min(end, from + ROWS_PER_READ)), first);
            if (found.size() > 2 * scan.get(Scan.WANTED)) {
                scan.set(Scan.END_KEY, Inheritance.sortedKeys(found)[(int) scan.get(Scan.WANTED)]);
                Rows all = new Rows(spec.width());
                all.addRange(found.rows(), 0, found.size());
                found.clear();
                consider(all, first);
            }
        }
        scan.set(Scan.ROW, end);
        if (end < archive.size()) {
            step.voteToContinue();
        }
    }

    KeyedRows found() {
        return found;
    }

    boolean leavesAny() {
        return scan.is(Scan.WANTED) && scan.get(Scan.END_KEY) < Long.MAX_VALUE;
    }

    /** Stores where this scan's keys end, so that the next scan starts there. */
    void pass(LoopPhase phase) {
        Register.FILED.set(phase, scan.get(Scan.END_KEY));
    }

    private void consider(Rows rows, long first) {
        long end = scan.get(Scan.END_KEY);
        int last = rows.width() - 1;
        for (int row = 0; row < rows.size(); row++) {
            if (rows.get(row, 0) >= first && rows.get(row, 0) < end) {
                int kept = found.insert(rows.get(row, 0));
                boolean isHigher = rows.get(row, last) > found.get(kept, last);
                for (int field = 1; isHigher && field <= last; field++) {
                    found.set(kept, field, rows.get(row, field));
                }
            }
        }
    }
}
