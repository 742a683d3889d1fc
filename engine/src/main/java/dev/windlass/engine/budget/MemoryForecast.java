package dev.windlass.engine.budget;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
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
     * The limit for windows without which no memory can be freed. Pages beyond a node's own lie in scratch files. At this share, a
     * cluster is still below its usual limit once all its rows are free.
     */
    private static final double OVERDRAFT_SHARE = 1.5;

    /**
     * The memory that each byte of input is expected to need. A link of 24 bytes between two new accounts takes about 80 bytes of
     * pages for good. Its history is not counted, since that is spilled every second, however much input is waiting.
     */
    private static final int PAGE_BYTES_PER_INPUT_BYTE = 4;

    private MemoryForecast() {}

    /** Returns the forecast for the worker with the least room, of those that are up. Freed rows count as room. */
    public static Optional<Forecast> of(Layout layout, Map<Integer, Usage> live, long pendingBytes) {
        return of(layout, live, pendingBytes, Footprint::takenBytes, LIMIT_SHARE);
    }

    /** Like {@link #of}, for the job's own work. Freed rows are no room for that, since only new keys can use them. */
    public static Optional<Forecast> forJob(Layout layout, Map<Integer, Usage> live, long pendingBytes) {
        return of(layout, live, pendingBytes, Footprint::pageBytes, LIMIT_SHARE);
    }

    /** Like {@link #of}, with the higher limit for windows without which no memory can be freed. */
    public static Optional<Forecast> withOverdraft(Layout layout, Map<Integer, Usage> live, long pendingBytes) {
        return of(layout, live, pendingBytes, Footprint::takenBytes, OVERDRAFT_SHARE);
    }

    private static Optional<Forecast> of(
            Layout layout,
            Map<Integer, Usage> live,
            long pendingBytes,
            ToLongFunction<Footprint> bytes,
            double limitShare) {
        Map<Integer, Long> owned = layout.owned(bytes);
        Map<Integer, Long> toCome = layout.toCome(bytes);
        List<Forecast> forecasts = new ArrayList<>();
        for (int node : layout.workers()) {
            Usage usage = live.get(node);
            if (usage != null) {
                long neededBytes = owned.getOrDefault(node, 0L) + toCome.getOrDefault(node, 0L);
                Room pages =
                        new Room(Resource.MEMORY, node, neededBytes, (long) (usage.pageCapacityBytes() * limitShare));
                Room heap = PartitionHeap.roomOf(node, layout.mostOf(node), usage.heapBytes());
                forecasts.add(
                        heap.share() > 1
                                ? new Forecast(heap, 0)
                                : Forecast.of(pages, pendingBytes, PAGE_BYTES_PER_INPUT_BYTE * layout.shareOf(node)));
            }
        }
        return forecasts.stream().reduce(Forecast::orTighter);
    }

    /**
     * Returns the forecast for the next window to close, which may use more room than later windows. Their input must not keep it
     * out, since their real need is known only after it is published. At worst they then use up the reserve for a lost node, but
     * they still fit their present nodes. That last room is counted to the byte, since the nodes have kept it for this window.
     *
     * @param settle adjusts the forecast that leaves out the later windows' input
     */
    public static Optional<Forecast> forNextWindow(
            Layout layout,
            Map<Integer, Usage> live,
            long pendingBytes,
            long laterBytes,
            UnaryOperator<Forecast> settle) {
        Map<Integer, Long> owned = layout.owned(Footprint::takenBytes);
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
