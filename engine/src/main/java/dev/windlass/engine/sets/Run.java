package dev.windlass.engine.sets;

import dev.windlass.api.Ages;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.Bisection;
import dev.windlass.engine.page.Checksums;
import org.jspecify.annotations.Nullable;

/** Sorted entries, as blocks that lie one after the other. Only an index of the blocks is in the heap. */
public final class Run {
    /** The file number of a run that is not in a file. */
    static final long IN_MEMORY = -1;

    // The fields of the index, which has a row for each block.
    private static final int FIRST_KEY = 0;
    private static final int FIRST_VALUE = 1;
    private static final int END = 2;
    private static final int CHECKSUM = 3;
    static final int INDEX_WIDTH = 4;

    private static final int OBJECT_BYTES = 200;

    private final long lastWindow;
    final Rows index;
    long lastKey;
    long file;
    long offset;
    private long largestBlockBytes;

    volatile @Nullable KeyFilter filter;

    private volatile @Nullable DueTimes dueTimes;

    /**
     * About how many blocks have been read to find single keys, which decides whether a {@link KeyFilter} is worth it. Racing
     * threads may lose counts.
     */
    int keyReads;

    Run(long lastWindow, long file, long offset, Rows index, long lastKey) {
        this.lastWindow = lastWindow;
        this.file = file;
        this.offset = offset;
        this.index = index;
        this.lastKey = lastKey;
        for (int block = 0; block < blocks(); block++) {
            largestBlockBytes = Math.max(largestBlockBytes, startOf(block + 1) - startOf(block));
        }
    }

    static Run emptyAt(long lastWindow, long file, long offset) {
        return new Run(lastWindow, file, offset, new Rows(INDEX_WIDTH), Long.MIN_VALUE);
    }

    /** Returns the latest window that has added to this run. */
    public long lastWindow() {
        return lastWindow;
    }

    public long bytes() {
        return startOf(blocks());
    }

    public long heapBytes() {
        KeyFilter keys = filter;
        DueTimes times = dueTimes;
        return OBJECT_BYTES
                + index.heapBytes(bytes -> bytes)
                + (keys == null ? 0 : keys.heapBytes())
                + (times == null ? 0 : times.heapBytes());
    }

    public int blocks() {
        return index.size();
    }

    long largestBlockBytes() {
        return largestBlockBytes;
    }

    /** Adds further blocks to the index. The caller stores the blocks themselves. */
    void extend(byte[] blocks) {
        for (int start = 0; start < blocks.length; ) {
            BlockCodec.Header header = BlockCodec.Header.at(blocks, start);
            long checksum = Checksums.of(blocks, start, header.bytes());
            index.add(header.firstKey(), header.firstValue(), bytes() + header.bytes(), checksum);
            lastKey = header.lastKey();
            largestBlockBytes = Math.max(largestBlockBytes, header.bytes());
            start += header.bytes();
        }
    }

    /** Returns where a block starts, counted from the first. */
    long startOf(int block) {
        return block == 0 ? 0 : index.get(block - 1, END);
    }

    long firstKeyOf(int block) {
        return index.get(block, FIRST_KEY);
    }

    long firstValueOf(int block) {
        return index.get(block, FIRST_VALUE);
    }

    /** Returns the cache of when this run's blocks have anything due. It starts empty again if the ages differ from the last call's. */
    DueTimes dueTimesBy(Ages ages) {
        DueTimes times = dueTimes;
        if (times == null || !times.ages().equals(ages)) {
            times = new DueTimes(ages, blocks());
            dueTimes = times;
        }
        return times;
    }

    int checksumOf(int block) {
        return (int) index.get(block, CHECKSUM);
    }

    /** Returns the first block that may hold an entry from a key and a value on, or else the number of blocks. */
    int seek(long key, long value) {
        if (lastKey < key) {
            return blocks();
        }
        return Math.max(0, Bisection.first(blocks(), block -> compareStart(block, key, value) >= 0) - 1);
    }

    /** Tells whether there is such a block, and its first entry has this key and value. */
    boolean startsWith(int block, long key, long value) {
        return block < blocks() && compareStart(block, key, value) == 0;
    }

    /** Compares a block's first entry with a key and a value, whatever their bytes are. */
    int compareStart(int block, long key, long value) {
        int order = Long.compare(index.get(block, FIRST_KEY), key);
        return order != 0 ? order : Long.compare(index.get(block, FIRST_VALUE), value);
    }
}
