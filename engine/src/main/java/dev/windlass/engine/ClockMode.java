package dev.windlass.engine;

/** What moves the watermark. */
public enum ClockMode {
    /** The median of the voters' clocks, minus the grace. */
    WALL,
    /** A client sets the watermark, which starts at 0. */
    MANUAL
}
