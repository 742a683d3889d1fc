package dev.windlass.engine;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sizes that need no operator. Tests shrink them, to reach with little data what otherwise takes much.
 *
 * @param bufferBytes how much of one superstep's messages a node keeps in memory, if its heap allows
 * @param cutEverySupersteps saves a loop this often, besides whenever it has run for some seconds
 * @param segmentBytes the size at which a journal moves on to a new ledger
 * @param gridFromNodes from this many nodes on, messages travel through a grid of relays instead of directly
 * @param passRecordsPerNode an early pass of fewer records than these costs more in barriers than it saves
 * @param passBytes how much input a node takes into one pass, if its heap allows
 * @param filterBytes how much a node spends on the filters of idempotency keys, if its pages allow
 * @param standbys where a second node keeps each partition ready
 * @param limits those that are not at their standard size
 */
public record Tuning(
        long bufferBytes,
        int cutEverySupersteps,
        long segmentBytes,
        int gridFromNodes,
        long passRecordsPerNode,
        long passBytes,
        long filterBytes,
        Standbys standbys,
        Map<Limit, Integer> limits) {
    /** From this many nodes on, the voters own no partitions and are given no new copies of ledgers. */
    public static final int SPARE_VOTERS_FROM_NODES = 40;

    /** The ways to fail over. In each, a lost node's partitions go to as many survivors as possible. */
    public enum Standbys {
        /** The survivors replay the journals. */
        NONE,
        /** The survivors open images on their own disks. */
        ON_DISK,
        /** The survivors have the state in memory as far as they have room, and otherwise on their disks. */
        IN_MEMORY
    }

    public static Tuning defaults() {
        return new Tuning(
                1L << 30,
                Integer.MAX_VALUE,
                16 << 20,
                40,
                100_000,
                1L << 28,
                Long.MAX_VALUE,
                Standbys.IN_MEMORY,
                Map.of());
    }

    public int limit(Limit limit) {
        return limits.getOrDefault(limit, limit.standard());
    }

    /**
     * Returns how many waiting windows a node lists in its report to the coordinator. That is two batches' worth, since the next
     * batch is chosen while the previous one's windows are still listed.
     */
    public int listedWindows() {
        return 2 * limit(Limit.BATCH_WINDOWS);
    }

    public Tuning withLimit(Limit limit, int size) {
        Map<Limit, Integer> changed = new EnumMap<>(Limit.class);
        changed.putAll(limits);
        changed.put(limit, size);
        return with(draft -> draft.limits = Collections.unmodifiableMap(changed));
    }

    public Tuning withBufferBytes(long bytes) {
        return with(draft -> draft.bufferBytes = bytes);
    }

    public Tuning withCutEverySupersteps(int supersteps) {
        return with(draft -> draft.cutEverySupersteps = supersteps);
    }

    public Tuning withSegmentBytes(long bytes) {
        return with(draft -> draft.segmentBytes = bytes);
    }

    public Tuning withGridFromNodes(int nodes) {
        return with(draft -> draft.gridFromNodes = nodes);
    }

    public Tuning withPassRecordsPerNode(long records) {
        return with(draft -> draft.passRecordsPerNode = records);
    }

    public Tuning withPassBytes(long bytes) {
        return with(draft -> draft.passBytes = bytes);
    }

    public Tuning withFilterBytes(long bytes) {
        return with(draft -> draft.filterBytes = bytes);
    }

    public Tuning withStandbys(Standbys kind) {
        return with(draft -> draft.standbys = kind);
    }

    private Tuning with(Consumer<Draft> change) {
        Draft draft = new Draft(this);
        change.accept(draft);
        return new Tuning(
                draft.bufferBytes,
                draft.cutEverySupersteps,
                draft.segmentBytes,
                draft.gridFromNodes,
                draft.passRecordsPerNode,
                draft.passBytes,
                draft.filterBytes,
                draft.standbys,
                draft.limits);
    }

    private static final class Draft {
        long bufferBytes;
        int cutEverySupersteps;
        long segmentBytes;
        int gridFromNodes;
        long passRecordsPerNode;
        long passBytes;
        long filterBytes;
        Standbys standbys;
        Map<Limit, Integer> limits;

        Draft(Tuning from) {
            bufferBytes = from.bufferBytes;
            cutEverySupersteps = from.cutEverySupersteps;
            segmentBytes = from.segmentBytes;
            gridFromNodes = from.gridFromNodes;
            passRecordsPerNode = from.passRecordsPerNode;
            passBytes = from.passBytes;
            filterBytes = from.filterBytes;
            standbys = from.standbys;
            limits = from.limits;
        }
    }
}
