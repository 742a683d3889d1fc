package dev.windlass.engine.budget;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The last known size of every partition. After a restart of all nodes nobody can report one, so they are also
 * kept in the metadata. They are a hint for placing work, and no answer depends on them.
 */
public final class Footprints {
    private static final String KEY = "footprints";
    private static final StoredFormat<Stored> FORMAT =
            new StoredFormat<>("partitions' sizes", Stored.class, "PartitionSizes");

    private final Fibers fibers;
    private final Metadata metadata;
    private final int partitions;
    private final Map<Integer, Footprint> known = new HashMap<>();
    private long[] stored;
    private long toleranceBytes = Long.MAX_VALUE;
    private long leastCapacityBytes;

    private record Stored(long[] pageBytes, long leastCapacityBytes) {}

    public Footprints(Fibers fibers, Metadata metadata, int partitions) {
        this.fibers = fibers;
        this.metadata = metadata;
        this.partitions = partitions;
        this.stored = new long[partitions];
    }

    /** Reads the stored sizes, unless some are known. Then a failover need not wait for the metadata. */
    public void recallIfUnknown() {
        if (known.isEmpty()) {
            Stored found = fibers.retry(this::read, _ -> {}).value();
            stored = found.pageBytes();
            leastCapacityBytes = found.leastCapacityBytes();
            IntStream.range(0, partitions).forEach(partition -> note(new Footprint(partition, stored[partition], 0)));
        }
    }

    public void note(Footprint footprint) {
        known.put(footprint.partition(), footprint);
    }

    /** Notes the pages of the smallest node that is running any partition. */
    public void noteLeastCapacity(long bytes) {
        leastCapacityBytes = bytes;
    }

    /**
     * Returns the smallest node's capacity as last {@linkplain #noteLeastCapacity noted}, or 0 if that is not known.
     */
    public long leastCapacityBytes() {
        return leastCapacityBytes;
    }

    /** Sets how far a stored size may differ from the real one before it is stored again. */
    public void setToleranceBytes(long bytes) {
        toleranceBytes = bytes;
    }

    /** Returns every partition's size. Keys are spread by their hashes, so one that is not known counts as average. */
    public List<Footprint> all() {
        long pageBytes = mean(Footprint::pageBytes);
        long spilledBytes = mean(Footprint::spilledBytes);
        return IntStream.range(0, partitions)
                .mapToObj(partition -> known.getOrDefault(partition, new Footprint(partition, pageBytes, spilledBytes)))
                .toList();
    }

    /** Keeps the sizes in the metadata up to date, until it is cancelled. */
    public void keepStored() {
        while (true) {
            fibers.awaitHousekeeping();
            long[] sizes = all().stream().mapToLong(Footprint::pageBytes).toArray();
            if (!known.isEmpty()
                    && IntStream.range(0, sizes.length)
                            .anyMatch(partition -> Math.abs(sizes[partition] - stored[partition]) > toleranceBytes)) {
                store(sizes);
            }
        }
    }

    private long mean(ToLongFunction<Footprint> bytes) {
        return (long) known.values().stream().mapToLong(bytes).average().orElse(0);
    }

    private void store(long[] sizes) {
        try {
            read().update(_ -> new Stored(sizes, leastCapacityBytes));
            stored = sizes;
        } catch (EngineException _) {
            // The metadata is out of reach, or an earlier coordinator has written last. The next iteration tries again.
        }
    }

    private Cell<Stored> read() {
        return Cell.read(fibers, metadata, KEY, FORMAT, new Stored(new long[partitions], 0));
    }
}
