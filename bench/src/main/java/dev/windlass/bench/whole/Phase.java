package dev.windlass.bench.whole;

import dev.windlass.bench.fault.Drumbeat;
import java.util.Locale;

/**
 * A stretch of a run.
 *
 * @param links the factor on the rate of links
 * @param lookups the factor on the rate of lookups
 */
public record Phase(Kind kind, double links, double lookups) {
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
        if (!(links > 0 && lookups > 0)) {
            throw new IllegalArgumentException("a phase's load must be above 0");
        }
    }

    /** Reads {@code calm}, {@code kill@0.5} or {@code calm@0.5:2}. */
    public static Phase parse(String text) {
        String[] parts = text.split("@", 2);
        String[] factors = (parts.length == 1 ? "1" : parts[1]).split(":", 2);
        return new Phase(
                Kind.valueOf(parts[0].toUpperCase(Locale.ROOT)),
                Double.parseDouble(factors[0]),
                Double.parseDouble(factors[factors.length - 1]));
    }

    Phase calmed() {
        return new Phase(Kind.CALM, links, lookups);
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
        return kind == Kind.BURST ? BURST * links : links;
    }

    @Override
    public String toString() {
        String name = kind.name().toLowerCase(Locale.ROOT);
        if (links != lookups) {
            return name + "@" + links + ":" + lookups;
        }
        return links == 1 ? name : name + "@" + links;
    }
}
