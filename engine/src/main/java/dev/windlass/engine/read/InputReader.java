package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Limit;
import dev.windlass.engine.ingest.ReadInput;
import dev.windlass.engine.protocol.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Reads all input of one window from its partitions, in rounds that hold a bounded number of bytes. */
public final class InputReader {
    private static final int MAX_PARTITIONS_AT_ONCE = 8;

    private static final int HEAP_PER_ROUND_BYTE = 32;
    private static final int MIN_ROUND_PAGES = 2;
    private static final int MAX_ROUND_PAGES = 12;

    private final NodeContext node;
    private final long window;
    private final long roundBytes;
    private final NavigableMap<Integer, Place> unread = new TreeMap<>();
    private int partitionsAtOnce;

    private record Place(long position, int skippedRows) {}

    InputReader(NodeContext node, long window) {
        this.node = node;
        this.window = window;
        int usualPageBytes = node.tuning().limit(Limit.INPUT_PAGE_BYTES);
        this.roundBytes = roundBytes(node.settings(), usualPageBytes);
        this.partitionsAtOnce = Math.clamp(roundBytes / usualPageBytes, 1, MAX_PARTITIONS_AT_ONCE);
        IntStream.range(0, node.settings().partitions()).forEach(partition -> unread.put(partition, new Place(0, 0)));
    }

    /** Returns the heap that a reader needs. A large page takes whole regions, and is there twice as it arrives. */
    public static long heapBytes(EngineSettings settings) {
        return 2 * roundBytes(settings, Limit.INPUT_PAGE_BYTES.standard());
    }

    boolean hasNext() {
        return !unread.isEmpty();
    }

    /** Reads a page from each of a few partitions. This is for fibers. */
    List<Rows> next() {
        List<Rows> batches = new ArrayList<>();
        long pageBytes = roundBytes / partitionsAtOnce;
        node.fibers().forEach(unread.keySet().stream().limit(partitionsAtOnce).toList(), partition -> {
            Place last = Objects.requireNonNull(unread.get(partition));
            ReadInput.Page page = node.router()
                    .callOwner(
                            partition,
                            new ReadInput(
                                    node.view().plan().epoch(),
                                    partition,
                                    window,
                                    last.position(),
                                    last.skippedRows(),
                                    pageBytes));
            batches.addAll(page.batches());
            if (page.next() == ReadInput.END) {
                unread.remove(partition);
            } else {
                unread.put(partition, new Place(page.next(), page.skippedRows()));
            }
            // Read fewer partitions at once, with larger pages, if a record had to be split. Its owner reads all of it
            // again for each piece.
            if (page.skippedRows() > 0) {
                partitionsAtOnce = Math.max(1, partitionsAtOnce / 2);
            }
        });
        return batches;
    }

    private static long roundBytes(EngineSettings settings, long pageBytes) {
        return Math.clamp(
                settings.memoryBytes() / HEAP_PER_ROUND_BYTE, MIN_ROUND_PAGES * pageBytes, MAX_ROUND_PAGES * pageBytes);
    }
}
