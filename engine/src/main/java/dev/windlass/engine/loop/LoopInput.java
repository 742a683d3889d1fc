package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The batches that one loop has been given. A restored loop gets the very same, since its state may refer to their
 * rows.
 *
 * <p>The first loop's records are in the log, which may hand them out in other batches the next time. So a saved loop
 * holds the batches' sizes. If maps or filters come before the loop it holds their results, which may differ from one
 * run to the next.
 */
final class LoopInput {
    /**
     * The names under which the batches' sizes, or the results of maps and filters, are saved as loop state. No job
     * would use them. Part of the stored format.
     */
    private static final String SIZES = "\0input-sizes";

    private static final String RESULT = "\0input-result-";

    private final UnaryOperator<Rows> transform;
    private final List<Rows> batches = new ArrayList<>();
    private boolean differsFromLog;
    private long madeBytes;
    private @Nullable Rows savedSizes;

    LoopInput(UnaryOperator<Rows> transform) {
        this.transform = transform;
    }

    List<Rows> batches() {
        return batches;
    }

    /** Passes a batch through the maps and filters that precede the loop, and keeps the result. */
    @SuppressWarnings("ReferenceEquality") // Without maps and filters the batch itself comes back.
    Rows add(Rows batch) {
        Rows transformed = Objects.requireNonNull(transform.apply(batch));
        differsFromLog |= transformed != batch;
        madeBytes += transformed == batch ? 0 : transformed.heapBytes(bytes -> bytes);
        batches.add(transformed);
        return transformed;
    }

    /** Returns what the results of the maps and filters take. */
    long madeBytes() {
        return madeBytes;
    }

    void restoreBatch(Rows transformed) {
        differsFromLog = true;
        batches.add(transformed);
    }

    /** Returns what a saved loop needs, beside the log, to make these batches again. */
    List<CutPart> describe() {
        List<CutPart> parts = new ArrayList<>();
        if (differsFromLog) {
            batches.forEach(batch -> parts.add(new CutPart.LoopRows(RESULT + parts.size(), false, batch)));
        } else {
            Rows sizes = new Rows(1, batches.size());
            batches.forEach(batch -> sizes.add(batch.size()));
            parts.add(new CutPart.LoopRows(SIZES, false, sizes));
        }
        return parts;
    }

    /** Takes in a part if it is from {@link #describe}, and tells whether it is. */
    boolean restoreDescription(CutPart.LoopRows part) {
        if (part.name().equals(SIZES)) {
            savedSizes = part.rows();
        } else if (part.name().startsWith(RESULT)) {
            restoreBatch(part.rows());
        } else {
            return false;
        }
        return true;
    }

    /**
     * Ends a restore with the log's records. A loop that release 0.3.0 saved has no record of its batches, and gets
     * them as the log has them.
     */
    void restoreFrom(List<Rows> logged) {
        if (!differsFromLog) {
            (savedSizes == null ? logged : regroup(logged, savedSizes)).forEach(this::add);
        }
    }

    private static List<Rows> regroup(List<Rows> logged, Rows sizes) {
        List<Rows> regrouped = new ArrayList<>();
        Iterator<Rows> sources = logged.iterator();
        Rows source = new Rows(logged.isEmpty() ? 1 : logged.getFirst().width());
        int used = 0;
        for (int number = 0; number < sizes.size(); number++) {
            Rows batch = new Rows(source.width());
            for (int size = (int) sizes.get(number, 0); batch.size() < size; ) {
                if (used == source.size()) {
                    source = sources.next();
                    used = 0;
                }
                int count = Math.min(size - batch.size(), source.size() - used);
                if (count == size && count == source.size()) {
                    batch = source;
                } else {
                    batch.addRange(source, used, used + count);
                }
                used += count;
            }
            regrouped.add(batch);
        }
        return regrouped;
    }
}
