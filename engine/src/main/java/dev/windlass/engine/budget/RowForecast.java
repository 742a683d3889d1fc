package dev.windlass.engine.budget;

import java.util.Optional;

/** Forecasts the rows of the fullest table or archive. A window that passed their limit could never be published. */
public final class RowForecast {
    /**
     * The share of the row limit that may be planned for. The rest is for forecasts that were too low, and for sizes
     * that have not been reported yet.
     */
    private static final double LIMIT_SHARE = 0.9;

    /** A link of 24 bytes adds at most two rows to any one table or archive. */
    private static final double ROWS_PER_INPUT_BYTE = 2.0 / 24;

    /**
     * Rows are spread by their hashes, but the forecast assumes that one partition may get this many times its share.
     */
    private static final double SKEW = 2;

    /** Below this share of its limit a partition's rows are no reason to hold input back. Memory runs out sooner. */
    private static final double NOTABLE_SHARE = 0.5;

    private RowForecast() {}

    /** Returns nothing while all partitions are far from their limits, as they are in nearly every cluster. */
    public static Optional<Forecast> of(Layout layout, long pendingBytes) {
        double rowsPerInputByte =
                ROWS_PER_INPUT_BYTE * Math.min(1, SKEW / layout.footprints().size());
        return layout.footprints().stream()
                .filter(footprint -> footprint.rowLimit() > 0)
                .map(footprint ->
                        new Room(Resource.ROWS, layout.ownerOf(footprint.partition()), footprint.rows(), (long)
                                (footprint.rowLimit() * LIMIT_SHARE)))
                .map(room -> Forecast.of(room, pendingBytes, rowsPerInputByte))
                .reduce(Forecast::orTighter)
                .filter(forecast -> forecast.room().share() >= NOTABLE_SHARE);
    }
}
