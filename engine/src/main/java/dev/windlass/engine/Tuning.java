package dev.windlass.engine;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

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
    /** From this many nodes on, the voters own no partitions and are given no new copies. */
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

    public Tuning withLimit(Limit limit, int size) {
        Map<Limit, Integer> changed = new EnumMap<>(Limit.class);
        changed.putAll(limits);
        changed.put(limit, size);
        return new Tuning(
                bufferBytes,
                cutEverySupersteps,
                segmentBytes,
                gridFromNodes,
                passRecordsPerNode,
                passBytes,
                filterBytes,
                standbys,
                Collections.unmodifiableMap(changed));
    }

    public Tuning withBufferBytes(long bytes) {
        return new Tuning(
                bytes,
                cutEverySupersteps,
                segmentBytes,
                gridFromNodes,
                passRecordsPerNode,
                passBytes,
                filterBytes,
                standbys,
                limits);
    }

    public Tuning withCutEverySupersteps(int supersteps) {
        return new Tuning(
                bufferBytes,
                supersteps,
                segmentBytes,
                gridFromNodes,
                passRecordsPerNode,
                passBytes,
                filterBytes,
                standbys,
                limits);
    }

    public Tuning withSegmentBytes(long bytes) {
        return new Tuning(
                bufferBytes,
                cutEverySupersteps,
                bytes,
                gridFromNodes,
                passRecordsPerNode,
                passBytes,
                filterBytes,
                standbys,
                limits);
    }

    public Tuning withGridFromNodes(int nodes) {
        return new Tuning(
                bufferBytes,
                cutEverySupersteps,
                segmentBytes,
                nodes,
                passRecordsPerNode,
                passBytes,
                filterBytes,
                standbys,
                limits);
    }

    public Tuning withPassRecordsPerNode(long records) {
        return new Tuning(
                bufferBytes,
                cutEverySupersteps,
                segmentBytes,
                gridFromNodes,
                records,
                passBytes,
                filterBytes,
                standbys,
                limits);
    }

    public Tuning withPassBytes(long bytes) {
        return new Tuning(
                bufferBytes,
                cutEverySupersteps,
                segmentBytes,
                gridFromNodes,
                passRecordsPerNode,
                bytes,
                filterBytes,
                standbys,
                limits);
    }

    public Tuning withFilterBytes(long bytes) {
        return new Tuning(
                bufferBytes,
                cutEverySupersteps,
                segmentBytes,
                gridFromNodes,
                passRecordsPerNode,
                passBytes,
                bytes,
                standbys,
                limits);
    }

    public Tuning withStandbys(Standbys kind) {
        return new Tuning(
                bufferBytes,
                cutEverySupersteps,
                segmentBytes,
                gridFromNodes,
                passRecordsPerNode,
                passBytes,
                filterBytes,
                kind,
                limits);
    }
}
