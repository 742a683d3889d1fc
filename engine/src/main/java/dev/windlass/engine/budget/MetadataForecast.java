package dev.windlass.engine.budget;

import java.util.Map;
import java.util.Optional;

/** Forecasts the heap that the voters need for the metadata. All grow alike, and one that has outgrown its heap cannot even start. */
public final class MetadataForecast {
    /**
     * The share of a voter's heap that metadata may fill. A voter that catches up as it starts holds two copies, which
     * is up to 1.7 times its usual need.
     */
    private static final double LIMIT_SHARE = 0.5;

    /**
     * The share of its heap that metadata may fill on a voter that also owns partitions. The rest is for passes, input
     * and calls.
     */
    private static final double WORKERS_LIMIT_SHARE = 0.25;

    /**
     * The metadata that each byte of input is expected to add. A ledger costs 3 KB for megabytes of input, and this
     * also allows for windows that have little input each.
     */
    private static final double BYTES_PER_INPUT_BYTE = 0.01;

    private static final double NOTABLE_SHARE = 0.5;

    private MetadataForecast() {}

    /** Returns nothing while all voters are far from their limits. */
    public static Optional<Forecast> of(Layout layout, Map<Integer, Usage> live, long pendingBytes) {
        return live.entrySet().stream()
                .filter(node -> node.getValue().metadataBytes() > 0)
                .map(node -> roomOf(node.getKey(), node.getValue(), layout))
                .filter(room -> room.share() >= NOTABLE_SHARE)
                .map(room -> Forecast.of(room, pendingBytes, BYTES_PER_INPUT_BYTE))
                .reduce(Forecast::orTighter);
    }

    private static Room roomOf(int node, Usage usage, Layout layout) {
        double share = layout.workers().contains(node) ? WORKERS_LIMIT_SHARE : LIMIT_SHARE;
        return new Room(Resource.METADATA, node, usage.metadataBytes(), (long) (usage.heapBytes() * share));
    }
}
