package dev.windlass.bench.whole;

import dev.windlass.bench.fault.Drumbeat;
import java.util.Locale;

/**
 * A stretch of a run.
 *
 * @param load the factor on the rates of links and of lookups
 */
public record Phase(Kind kind, double load) {
    private static final double BURST = 2.2;

    /** What happens besides the steady load. */
    public enum Kind {
        CALM,
        /** There are 2.2 times as many links. */
        BURST,
        /** The junk hub is retracted at the start. */
        HUB,
        PAUSE,
        KILL,
        ZONE
    }

    public Phase {
        if (!(load > 0)) {
            throw new IllegalArgumentException("a phase's load must be above 0");
        }
    }

    /** Reads {@code calm} or {@code kill@0.5}. */
    public static Phase parse(String text) {
        String[] parts = text.split("@", 2);
        return new Phase(
                Kind.valueOf(parts[0].toUpperCase(Locale.ROOT)), parts.length == 1 ? 1 : Double.parseDouble(parts[1]));
    }

    public Drumbeat.Kind fault() {
        return switch (kind) {
            case CALM, BURST, HUB -> Drumbeat.Kind.NONE;
            case PAUSE -> Drumbeat.Kind.PAUSE;
            case KILL -> Drumbeat.Kind.KILL;
            case ZONE -> Drumbeat.Kind.ZONE;
        };
    }

    double linksFactor() {
        return kind == Kind.BURST ? BURST * load : load;
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + (load == 1 ? "" : "@" + load);
    }
}
