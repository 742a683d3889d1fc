package dev.windlass.cli.remote.ingest.sending;

import dev.windlass.client.Retractions.Match;

/** The range of times, both ends included, within which the cluster has stored a row. */
public record Sighting(long earliest, long latest) {
    public static Sighting at(long time) {
        return new Sighting(time, time);
    }

    public static Sighting from(long time) {
        return new Sighting(time, Long.MAX_VALUE);
    }

    public boolean mayBeIn(Match range) {
        return range.from() <= latest && earliest < range.to();
    }
}
