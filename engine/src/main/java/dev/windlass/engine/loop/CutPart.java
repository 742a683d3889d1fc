package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import dev.windlass.engine.state.WindowChanges;
import dev.windlass.engine.wire.StoredFormat;

/** A piece of one partition's share of a loop that was saved between two supersteps. Part of the stored format. */
public sealed interface CutPart {
    StoredFormat<CutPart> FORMAT = new StoredFormat<>("cut of a loop", CutPart.class, "CutPart");

    /** The first part of a saved loop. {@code totals} is what earlier loops of the window have published. */
    record Header(Position position, long[] totals) implements CutPart {}

    /** How many records of the log the pass took. Releases up to 0.2.0 left this out, and took all of the window's. */
    record Taken(long records) implements CutPart {}

    /** What the pass has done to carried state so far. */
    record Carried(WindowChanges changes) implements CutPart {}

    /** A batch of input to a loop other than the first, whose input is in the log. */
    record Input(Rows rows) implements CutPart {}

    /** One named piece of loop state. */
    record LoopRows(String name, boolean keyed, Rows rows) implements CutPart {}

    /** Messages that were sent and are not delivered yet. */
    record Feedback(int channel, Rows messages) implements CutPart {}
}
