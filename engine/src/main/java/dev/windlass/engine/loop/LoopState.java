package dev.windlass.engine.loop;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** One loop's private state in one partition and window. */
final class LoopState implements LoopContext {
    private final long window;
    private final long windowMillis;
    private final int pass;
    private final int partition;
    private final int partitions;
    private final Map<String, Rows> plain = new LinkedHashMap<>();
    private final Map<String, KeyedRows> keyed = new LinkedHashMap<>();

    LoopState(long window, long windowMillis, int pass, int partition, int partitions) {
        this.window = window;
        this.windowMillis = windowMillis;
        this.pass = pass;
        this.partition = partition;
        this.partitions = partitions;
    }

    @Override
    public long window() {
        return window;
    }

    @Override
    public long windowMillis() {
        return windowMillis;
    }

    @Override
    public int pass() {
        return pass;
    }

    @Override
    public int partition() {
        return partition;
    }

    @Override
    public int partitions() {
        return partitions;
    }

    @Override
    public Rows rows(String name, int width) {
        return plain.computeIfAbsent(Objects.requireNonNull(name), _ -> new Rows(width));
    }

    @Override
    public KeyedRows keyedRows(String name, int width) {
        return keyed.computeIfAbsent(Objects.requireNonNull(name), _ -> new KeyedRows(width));
    }

    long heapBytes(MemoryAccount memory) {
        long bytes = 0;
        for (Rows rows : plain.values()) {
            bytes += memory.sizeOf(rows);
        }
        for (KeyedRows rows : keyed.values()) {
            bytes += rows.heapBytes(memory::sizeOfArray);
        }
        return bytes;
    }

    long largestBytes() {
        return Stream.concat(plain.values().stream(), keyed.values().stream().map(KeyedRows::rows))
                .mapToLong(Rows::encodedBytes)
                .max()
                .orElse(0);
    }

    List<CutPart> save() {
        List<CutPart.LoopRows> parts = new ArrayList<>();
        plain.forEach((name, rows) -> parts.add(new CutPart.LoopRows(name, false, rows)));
        keyed.forEach((name, rows) -> parts.add(new CutPart.LoopRows(name, true, rows.rows())));
        // Leave out empty pieces, since restored state starts empty anyway. A loop of many stages has mostly such.
        parts.removeIf(part -> part.rows().isEmpty());
        return List.copyOf(parts);
    }

    void restore(CutPart.LoopRows saved) {
        if (saved.keyed()) {
            keyedRows(saved.name(), saved.rows().width()).addAll(saved.rows());
        } else {
            plain.put(saved.name(), saved.rows());
        }
    }
}
