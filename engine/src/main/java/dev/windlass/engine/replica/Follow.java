package dev.windlass.engine.replica;

import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.wire.Request;

/** Asks a partition's owner how far its state journal reaches. The records themselves are read from the ledgers. */
public record Follow(int partition) implements Request<Follow.End> {
    /** {@code committed} is of the moment at which the journal had this outline. */
    public record End(JournalView.Outline journal, Committed committed, Footprint footprint) {}
}
