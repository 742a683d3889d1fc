package dev.windlass.api.unstable;

import dev.windlass.api.Aggregate;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Declaration;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import java.util.function.UnaryOperator;

/**
 * Declares ordered input that a backup must hold although it is for later windows than the backup's. A restored cluster has those rows at
 * the end of an archive of the {@link LoopContext#ORDERED_PARTITION}, and runs a pass in its first window. The job takes them from there.
 *
 * @param select returns the rows of a batch that are meant
 * @param lastWindow a total that says which window last had such rows
 */
public record BackedUpInput(ArchiveSpec archive, UnaryOperator<Rows> select, Aggregate lastWindow)
        implements Declaration.Unstable {
    /** The value of {@link Finish#WAKE} by which {@link #needAnotherPass} reports. */
    public static final long UNFINISHED = Long.MIN_VALUE + 1;

    /** Keeps a cluster from publishing the window before a further pass, because the window has more backed-up rows than fit one pass. */
    public void needAnotherPass(Finish finish) {
        finish.wakeAt(UNFINISHED);
    }

    @Override
    public String name() {
        return "backed-up-input";
    }
}
