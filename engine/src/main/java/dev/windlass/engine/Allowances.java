package dev.windlass.engine;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * The settings that may change while a node runs. With less of any, it rejects, fails or deletes more. An instance is
 * also a supplier of itself, for settings that never change.
 */
public record Allowances(Duration grace, int futureWindows, int maxSupersteps, Keeping kept)
        implements Supplier<Allowances> {
    public Allowances {
        EngineSettings.require(!grace.isNegative(), "The grace cannot be negative");
        EngineSettings.require(futureWindows >= 0, "The number of future windows cannot be negative");
        EngineSettings.require(kept.windows() >= 1 && kept.linkWindows() >= 1, "At least one window must be kept");
        EngineSettings.require(maxSupersteps >= 1, "A loop needs at least one superstep");
    }

    @Override
    public Allowances get() {
        return this;
    }

    /** Returns the larger of each. */
    public Allowances or(Allowances other) {
        return new Allowances(
                grace.compareTo(other.grace) >= 0 ? grace : other.grace,
                Math.max(futureWindows, other.futureWindows),
                Math.max(maxSupersteps, other.maxSupersteps),
                kept.or(other.kept));
    }
}
