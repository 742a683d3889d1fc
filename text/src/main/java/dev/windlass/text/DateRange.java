package dev.windlass.text;

import java.time.Instant;

/** The bounds of the times that can be written as dates. */
public final class DateRange {
    /** The start of the year 10000. Today's times in microseconds are far beyond it. */
    public static final long END_MILLIS =
            Instant.parse("+10000-01-01T00:00:00Z").toEpochMilli();

    private DateRange() {}
}
