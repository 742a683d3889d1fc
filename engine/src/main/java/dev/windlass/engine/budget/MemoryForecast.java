package dev.windlass.engine.budget;

import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Forecasts the pages that each worker needs. Partitions are spread by their number, so the fullest node decides. */
public final class MemoryForecast {
    /**
     * The share of a node's pages that may be planned for. The rest is for forecasts that were too low, and for the pages that a
     * window holds until they are spilled.
     */
    public static final double LIMIT_SHARE = 0.9;

    /**
     * The memory that each byte of input is expected to need. A link of 24 bytes between two new accounts takes about 80 bytes of
     * pages for good. Its history is not counted, since that is spilled every second, however much input is waiting.
     */
    private static final int PAGE_BYTES_PER_INPUT_BYTE = 4;

    private MemoryForecast() {}

    /** Returns the forecast for the worker with the least room, of those that are up. */
    public static Optional<Forecast> of(Layout layout, Map<Integer, Usage> live, long pendingBytes) {
        Map<Integer, Long> owned = layout.owned(Footprint::takenBytes);
        Map<Integer, Long> toCome = layout.toCome(Footprint::takenBytes);
        return layout.workers().stream()
                .flatMap(node -> Optional.ofNullable(live.get(node))
                        .map(usage -> new Room(
                                Resource.MEMORY,
                                node,
                                owned.getOrDefault(node, 0L) + toCome.getOrDefault(node, 0L),
                                (long) (usage.pageCapacityBytes() * LIMIT_SHARE)))
                        .stream())
                .map(room -> Forecast.of(room, pendingBytes, PAGE_BYTES_PER_INPUT_BYTE * layout.shareOf(room.node())))
                .reduce(Forecast::orTighter);
    }

    /**
     * Returns the forecast for the next window to close, which may use more room than later windows. Their input must not keep it
     * out, since their real need is known only after it is published. At worst they then use up the reserve for a lost node, but
     * they still fit their present nodes. That last room is counted to the byte, since the nodes have kept it for this window. Freed
     * rows count as taken there, since they fit only keys of their own length.
     *
     * @param settle adjusts the forecast that leaves out the later windows' input
     */
    public static Optional<Forecast> forNextWindow(
            Layout layout,
            Map<Integer, Usage> live,
            long pendingBytes,
            long laterBytes,
            UnaryOperator<Forecast> settle) {
        Map<Integer, Long> owned = layout.owned(Footprint::pageBytes);
        Stream<Forecast> withoutLoss = live.entrySet().stream()
                .filter(node -> owned.containsKey(node.getKey()))
                .map(node -> new Room(
                        Resource.MEMORY,
                        node.getKey(),
                        owned.getOrDefault(node.getKey(), 0L),
                        node.getValue().pageCapacityBytes()))
                .map(room -> Forecast.exact(
                        room, pendingBytes, PAGE_BYTES_PER_INPUT_BYTE * layout.presentShareOf(room.node())));
        return Stream.concat(of(layout, live, pendingBytes - laterBytes).map(settle).stream(), withoutLoss)
                .reduce(Forecast::orTighter);
    }
}
