package dev.windlass.engine.state;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.Bisection;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Archive} as small packed blocks in a {@link PageLog}, and a <em>tail</em> of rows that are too few for a
 * block. A short window adds only a row or two, and a block for each would take ten times their size for good. The
 * journal gets the same blocks.
 *
 * <p>Rows are numbered for ever in here. A job counts them from the <em>start</em>, and clearing the archive moves the
 * start to the end.
 */
final class PagedArchive implements Archive, Part {
    /**
     * A block has one row for each 256 bytes of a page, so 256 rows with pages of 64 KiB. It is small because reading
     * one row copies its whole block.
     */
    private static final int PAGE_BYTES_PER_BLOCK_ROW = 256;

    private static final int MIN_BLOCK_ROWS = 4;

    /** The last, unpacked rows become a block once they are a quarter of a full block's rows, or of a page's bytes. */
    private static final int TAILS_PER_BLOCK = 4;

    private static final int TAILS_PER_PAGE = 8;

    private static final int FIRST_ROW = 0;
    private static final int OFFSET = 1;
    private static final int BLOCK_FIELDS = 2;

    private final ArchiveSpec spec;
    private final PageLog log;
    private final PageArray blocks;
    private final int blockRows;
    private final Marks marks;
    private final int tailRows;
    private final int tailBytes;
    private int blockCount;

    /** How many rows are in the blocks. */
    private long packedSize;

    private long start;

    /**
     * The number of the archive's first row before each pass that cleared it. Queries read this beside a pass, so a
     * clearing is entered only after the pass.
     */
    private final Marks starts;

    private long markedStart;
    private long carriedStart;
    private Version current = Version.EMPTY;

    /**
     * The last rows, which are too few for a block. The batch is replaced and never changed, since queries read it
     * beside a pass.
     */
    private Rows tail;

    private long carriedEnd;
    private @Nullable BlockCursor cursor;

    /** The archive's extent when the last pass began or was undone. Queries beside a pass look no further. */
    private Extent settled;

    private record Extent(int blocks, long bytes, long packedSize, Rows tail) {}

    /**
     * What a disk image stores about an archive, beside its pages. {@code size} counts the rows from the start to the
     * end of its blocks.
     */
    record Outline(
            int size,
            int blockCount,
            PageLog.Outline log,
            Rows marks,
            PackedMarks.@Nullable Outline olderMarks,
            @Nullable Rows tail,
            long start,
            @Nullable Rows startMarks,
            PackedMarks.@Nullable Outline olderStartMarks) {}

    PagedArchive(ArchiveSpec spec, PagePool pool, Function<String, PageLog> logs) {
        this.spec = spec;
        this.log = logs.apply("");
        this.marks = new Marks(pool, logs.apply("-marks"));
        this.starts = new Marks(pool, logs.apply("-starts"));
        this.blocks = new PageArray(pool.scraps());
        this.blockRows = Math.max(MIN_BLOCK_ROWS, pool.pageBytes() / PAGE_BYTES_PER_BLOCK_ROW);
        this.tailRows = Math.max(MIN_BLOCK_ROWS, blockRows / TAILS_PER_BLOCK);
        this.tailBytes = pool.pageBytes() / TAILS_PER_PAGE;
        this.tail = new Rows(spec.width());
        this.settled = extent();
    }

    @Override
    public void begin(Version version) {
        cursor = null;
        markStart();
        current = version;
        carriedStart = start;
        carriedEnd = end();
        settled = extent();
        marks.begin(version, end());
    }

    @Override
    public void clear() {
        start = end();
        cursor = null;
    }

    @Override
    public void append(Rows rows) {
        if (rows.size() < tailRows) {
            appendToTail(rows);
            return;
        }
        packTail();
        Rows block = new Rows(spec.width());
        ByteBuffer packed = ByteBuffer.allocate(0);
        for (int from = 0; from < rows.size(); from += blockRows) {
            block.truncate(0);
            block.addRange(rows, from, Math.min(rows.size(), from + blockRows));
            if (packed.capacity() < block.maxPackedBytes()) {
                packed = block.packed();
            } else {
                block.writePackedTo(packed.clear());
                packed.flip();
            }
            appendBlock(packed, block.size());
        }
    }

    @Override
    public long get(int row, int field) {
        return cursor().get(row, field);
    }

    @Override
    public void appendBytesTo(int row, Rows out) {
        cursor().appendBytesTo(row, out);
    }

    @Override
    public int size() {
        return (int) (end() - start);
    }

    @Override
    public Rows read(int from, int to) {
        Objects.checkFromToIndex(from, to, size());
        return read(start + from, start + to, extent());
    }

    private Rows read(long from, long to, Extent within) {
        Rows result = new Rows(spec.width(), (int) (to - from));
        if (from == to) {
            // After a clearing, an empty range may lie beyond the extent.
            return result;
        }
        long packedTo = Math.min(to, within.packedSize());
        for (int block = blocksBefore(from + 1, within.blocks()) - 1; from + result.size() < packedTo; block++) {
            long firstRow = field(block, FIRST_ROW);
            Rows rows = Rows.readFrom(bytesOf(block, within));
            result.addRange(rows, (int) Math.max(0, from - firstRow), (int) Math.min(rows.size(), to - firstRow));
        }
        if (to > packedTo) {
            result.addRange(within.tail(), (int) Math.max(0, from - packedTo), (int) (to - packedTo));
        }
        return result;
    }

    /** Returns what the pass that began last has added so far, if anything. */
    Optional<WindowChanges.ArchiveChanges> changes() {
        boolean cleared = start != carriedStart;
        if (end() == carriedEnd && !cleared) {
            return Optional.empty();
        }
        Extent all = extent();
        long from = Math.max(start, carriedEnd);
        int first = blocksBefore(from, blockCount);
        if (first == blockCount) {
            return Optional.of(new WindowChanges.ArchiveChanges(
                    spec.name(), read(from, end(), all), new byte[0], new int[0], new int[0], cleared));
        }
        byte[] packed = log.getBytes(offsetOf(first, all), Math.toIntExact(log.end() - offsetOf(first, all)));
        IntStream rows =
                IntStream.range(first, blockCount).map(block -> (int) (firstRowOf(block + 1) - firstRowOf(block)));
        IntStream bytes = IntStream.range(first, blockCount)
                .map(block -> (int) (offsetOf(block + 1, all) - offsetOf(block, all)));
        if (tail.size() > 0) {
            ByteBuffer last = tail.packed();
            rows = IntStream.concat(rows, IntStream.of(tail.size()));
            bytes = IntStream.concat(bytes, IntStream.of(last.limit()));
            packed = Arrays.copyOf(packed, packed.length + last.limit());
            last.get(0, packed, packed.length - last.limit(), last.limit());
        }
        return Optional.of(new WindowChanges.ArchiveChanges(
                spec.name(), read(from, firstRowOf(first), all), packed, rows.toArray(), bytes.toArray(), cleared));
    }

    void apply(WindowChanges.ArchiveChanges changes) {
        if (changes.cleared()) {
            clear();
        }
        append(changes.added());
        ByteBuffer packed = ByteBuffer.wrap(changes.blocks());
        for (int block = 0; block < changes.blockRows().length; block++) {
            byte[] bytes = new byte[changes.blockBytes()[block]];
            packed.get(bytes);
            if (changes.blockRows()[block] < tailRows) {
                appendToTail(Rows.readFrom(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN)));
            } else {
                packTail();
                appendBlock(bytes, bytes.length, changes.blockRows()[block]);
            }
        }
    }

    @Override
    public void rollBackTo(Version version) {
        markStart();
        start = startAt(version);
        markedStart = start;
        starts.dropAfter(version);
        current = version;
        long newSize = endAt(version);
        int keptBlocks = blocksWithin(newSize);
        long newPackedSize = firstRowOf(keptBlocks);
        tail = read(newPackedSize, newSize, extent());
        log.truncate(offsetOf(keptBlocks, extent()));
        blockCount = keptBlocks;
        packedSize = newPackedSize;
        settled = extent();
        cursor = null;
        marks.dropAfter(version);
    }

    @Override
    public void forgetBefore(Version version) {
        marks.dropThrough(version);
        if (start > 0) {
            markStart();
            dropBlocks(blocksWithin(startAt(version)));
            starts.dropThrough(version);
        }
    }

    @Override
    public boolean spill() {
        return log.spill() || marks.spill() || starts.spill();
    }

    @Override
    public long contentBytes() {
        return log.end() - offsetOf(blocksWithin(start), extent()) + (tail.size() == 0 ? 0 : tail.encodedBytes());
    }

    ArchiveView asOf(long window) {
        return view(startAt(Version.endOf(window)), window);
    }

    /** Returns where a piece of a window's rows ends: at a limit, or else with the block that brings it beyond so many packed bytes. */
    int pieceEnd(long window, int from, int limit, long bytes) {
        long first = startAt(Version.endOf(window));
        if (first + from >= packedSize) {
            return limit;
        }
        long maxOffset = field(blocksBefore(first + from + 1, blockCount) - 1, OFFSET) + bytes;
        int beyond = Bisection.first(blockCount, block -> field(block, OFFSET) > maxOffset);
        return beyond == blockCount ? limit : (int) Math.min(limit, firstRowOf(beyond) - first);
    }

    /** Returns those of a window's rows that the window before had too. */
    ArchiveView before(long window) {
        return view(startAt(Version.endOf(window)), window - 1);
    }

    private ArchiveView view(long first, long window) {
        int visibleSize = (int) Math.max(0, endAt(Version.endOf(window)) - first);
        Extent within = marks.hasAfter(Version.endOf(window)) ? settled : extent();
        BlockCursor rows = new BlockCursor(row -> open(first, Objects.checkIndex(row, visibleSize), within));
        return new ArchiveView() {
            @Override
            public int size() {
                return visibleSize;
            }

            @Override
            public Rows read(int from, int to) {
                Objects.checkFromToIndex(from, to, visibleSize);
                return PagedArchive.this.read(first + from, first + to, within);
            }

            @Override
            public long get(int row, int field) {
                return rows.get(row, field);
            }

            @Override
            public void appendBytesTo(int row, Rows out) {
                rows.appendBytesTo(row, out);
            }
        };
    }

    /** Adds the archive to an image, as it was at a version that will not be rolled back. */
    Outline save(Version version, ImageFile.Draft image) {
        markStart();
        long savedSize = endAt(version);
        int savedBlocks = blocksWithin(savedSize);
        image.addRows(savedBlocks, (from, to) -> {
            Rows places = new Rows(BLOCK_FIELDS, to - from);
            IntStream.range(from, to).forEach(block -> places.add(field(block, FIRST_ROW), field(block, OFFSET)));
            return places;
        });
        PageLog.Outline bytes = log.save(offsetOf(savedBlocks, extent()), image);
        Marks.Saved saved = marks.save(version, image);
        long savedPacked = firstRowOf(savedBlocks);
        Marks.Saved ofStart = startAt(version) == 0 ? null : starts.save(version, image);
        return new Outline(
                (int) (savedPacked - startAt(version)),
                savedBlocks,
                bytes,
                saved.recent(),
                saved.older(),
                read(savedPacked, savedSize, extent()),
                startAt(version),
                ofStart == null ? null : ofStart.recent(),
                ofStart == null ? null : ofStart.older());
    }

    void load(Outline outline, ImageFile.Reader image) {
        blocks.reserve((long) outline.blockCount() * BLOCK_FIELDS * Long.BYTES);
        image.nextRows(outline.blockCount(), places -> {
            blocks.setLongs((long) blockCount * BLOCK_FIELDS, places);
            blockCount += places.size();
        });
        log.load(outline.log(), image);
        marks.load(new Marks.Saved(outline.olderMarks(), outline.marks()), image);
        if (outline.startMarks() != null) {
            starts.load(new Marks.Saved(outline.olderStartMarks(), outline.startMarks()), image);
        }
        start = outline.start();
        markedStart = start;
        packedSize = outline.start() + outline.size();
        tail = Objects.requireNonNullElse(outline.tail(), tail);
        settled = extent();
    }

    @Override
    public void close() {
        blocks.close();
        log.close();
        marks.close();
        starts.close();
    }

    private long end() {
        return packedSize + tail.size();
    }

    /** Records the archive's former start if a pass has cleared it. No query may be running. */
    private void markStart() {
        if (start != markedStart) {
            starts.begin(current, markedStart);
            markedStart = start;
        }
    }

    private long startAt(Version version) {
        return starts.lengthAt(version, current.isAfter(version) ? markedStart : start);
    }

    /** Frees the first blocks, and takes them off the list once they are most of it. */
    private void dropBlocks(int count) {
        log.dropBefore(offsetOf(count, extent()));
        if (count > blockCount / 2 && count <= settled.blocks()) {
            blockCount -= count;
            for (long index = 0; index < (long) blockCount * BLOCK_FIELDS; index++) {
                blocks.setLong(index, blocks.getLong(index + (long) count * BLOCK_FIELDS));
            }
            settled = new Extent(settled.blocks() - count, settled.bytes(), settled.packedSize(), settled.tail());
        }
    }

    private void appendToTail(Rows rows) {
        if (rows.size() > 0) {
            var _ = Math.addExact(size(), rows.size());
            Rows longer = new Rows(spec.width(), tail.size() + rows.size());
            longer.addRange(tail, 0, tail.size());
            longer.addRange(rows, 0, rows.size());
            tail = longer;
            if (tail.size() >= tailRows || tail.encodedBytes() >= tailBytes) {
                packTail();
            }
        }
    }

    private void packTail() {
        if (tail.size() > 0) {
            appendBlock(tail.packed(), tail.size());
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer starts at the start of its array.
    private void appendBlock(ByteBuffer packed, int rows) {
        appendBlock(packed.array(), packed.limit(), rows);
    }

    /**
     * Adds a packed block, which begins with the rows of the tail if there is one. The counts are changed last, since a
     * job's stack may overflow in any call here.
     */
    private void appendBlock(byte[] packed, int length, int rows) {
        long newSize = start + Math.toIntExact(packedSize + rows - start);
        Rows none = tail.size() == 0 ? tail : new Rows(spec.width(), 0);
        enterBlock(packedSize, log.end());
        log.append(packed, length);
        blockCount++;
        packedSize = newSize;
        tail = none;
    }

    /** Notes where the next block starts, without counting it as a block yet. */
    private void enterBlock(long firstRow, long offset) {
        blocks.reserve((blockCount + 1L) * BLOCK_FIELDS * Long.BYTES);
        blocks.setLong((long) blockCount * BLOCK_FIELDS + FIRST_ROW, firstRow);
        blocks.setLong((long) blockCount * BLOCK_FIELDS + OFFSET, offset);
    }

    private Extent extent() {
        return new Extent(blockCount, log.end(), packedSize, tail);
    }

    private BlockCursor cursor() {
        if (cursor == null) {
            cursor = new BlockCursor(row -> open(start, Objects.checkIndex(row, size()), extent()));
        }
        return cursor;
    }

    private BlockCursor.Block open(long first, int row, Extent within) {
        int packed = (int) (within.packedSize() - first);
        if (row >= packed) {
            return new BlockCursor.Block(packed, packed + within.tail().size(), within.tail());
        }
        int block = blocksBefore(first + row + 1, within.blocks()) - 1;
        int firstRow = (int) (field(block, FIRST_ROW) - first);
        RowView rows = Rows.viewOf(bytesOf(block, within));
        return new BlockCursor.Block(firstRow, firstRow + rows.size(), rows);
    }

    private ByteBuffer bytesOf(int block, Extent within) {
        long offset = offsetOf(block, within);
        byte[] packed = log.getBytes(offset, (int) (offsetOf(block + 1, within) - offset));
        return ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
    }

    private long endAt(Version version) {
        return marks.lengthAt(version, end());
    }

    /** Returns how many of the first blocks start before a row. */
    private int blocksBefore(long row, int firstBlocks) {
        return Bisection.first(firstBlocks, block -> field(block, FIRST_ROW) >= row);
    }

    /** Returns how many blocks hold nothing but the first so many rows. */
    private int blocksWithin(long rows) {
        return Bisection.first(blockCount, block -> firstRowOf(block + 1) > rows);
    }

    private long firstRowOf(int block) {
        return block == blockCount ? packedSize : field(block, FIRST_ROW);
    }

    private long offsetOf(int block, Extent within) {
        return block == within.blocks() ? within.bytes() : field(block, OFFSET);
    }

    private long field(int block, int field) {
        return blocks.getLong((long) block * BLOCK_FIELDS + field);
    }
}
