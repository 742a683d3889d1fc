package dev.windlass.engine.protocol;

import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a node is doing.
 *
 * @param sequence counts this process's reports
 * @param term of the last directive that the node heard
 * @param echo the sequence of that directive
 * @param epoch of the plan to which {@code input} and {@code loop} refer
 * @param unreachable the nodes that it needs and cannot reach
 * @param trouble why a partition cannot use its journals, or nothing
 */
public record Report(
        long incarnation,
        long sequence,
        long term,
        long echo,
        long wallMillis,
        long epoch,
        Input input,
        Looping loop,
        int[] unreachable,
        Ledgers.Copies copies,
        String trouble)
        implements Message {

    /**
     * The node's input.
     *
     * @param accepting whether all its partitions can log input
     * @param pushingBack whether it has just refused or held up a client, for a reason that closing would not cure
     * @param oldestFedWindow the earliest window that has just received input
     * @param sealedBelow earlier windows are closed here, and all their input is logged and counted
     * @param waiting the first of those that have input here and are not published
     */
    public record Input(
            boolean accepting,
            boolean pushingBack,
            long oldestFedWindow,
            long sealedBelow,
            List<Waiting> waiting,
            long backlogBytes) {
        /** Returns the window before which {@link #waiting} leaves none out. */
        public long listedBelow() {
            return waiting.size() < Batch.MAX_WINDOWS
                    ? sealedBelow
                    : waiting.getLast().window() + 1;
        }
    }

    /** How many records a node holds for a window. */
    public record Waiting(long window, long records) {
        /** Adds up the records of each window, and returns the first windows, as many as a batch can hold. */
        public static List<Waiting> merge(List<Waiting> parts) {
            Map<Long, Long> records = new TreeMap<>();
            parts.forEach(part -> records.merge(part.window(), part.records(), Long::sum));
            return records.entrySet().stream()
                    .limit(Batch.MAX_WINDOWS)
                    .map(entry -> new Waiting(entry.getKey(), entry.getValue()))
                    .toList();
        }
    }

    /**
     * The node's attempt in this epoch.
     *
     * @param ready whether all its partitions are restored
     * @param activity what it is doing, in words
     * @param failure why the attempt has ended, or nothing
     * @param finished the last batch whose changes are durable, until it is published
     */
    public record Looping(
            boolean ready,
            String activity,
            String failure,
            @Nullable Finished finished) {}

    /** A node's results for the {@link Batch} with the same {@code after}. */
    public record Finished(long after, List<Result> results) {}

    /** A node's result for one window. */
    public record Result(int supersteps, long[] totals) {}
}
