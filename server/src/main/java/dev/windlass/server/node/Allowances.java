package dev.windlass.server.node;

import dev.windlass.engine.Keeping;
import dev.windlass.server.input.IdRule;
import java.time.Duration;

/** The settings that may change between starts. With less of any, a node rejects, fails or deletes what its cluster would not. */
record Allowances(Duration grace, int futureWindows, int maxSupersteps, Keeping kept, IdRule ids) {
    static final Allowances NONE = new Allowances(Duration.ZERO, 0, 0, new Keeping(0, 0), IdRule.NO_PLACEHOLDERS);

    /** Returns the larger of each. */
    Allowances or(Allowances other) {
        return new Allowances(
                grace.compareTo(other.grace) >= 0 ? grace : other.grace,
                Math.max(futureWindows, other.futureWindows),
                Math.max(maxSupersteps, other.maxSupersteps),
                kept.or(other.kept),
                ids.or(other.ids));
    }
}
