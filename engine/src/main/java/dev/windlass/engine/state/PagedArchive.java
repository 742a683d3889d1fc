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
 * An {@link Archive} as small packed blocks in a {@link PageLog}, and a <em>tail</em> of rows that are too few for a block. A short
 * window adds only a row or two, and a block for each would take ten times their size for good. The journal gets the same blocks.
 */
final class PagedArchive implements Archive, Part {
    /** Reading one row copies its whole block. With pages of 64 KiB, a block has 256 rows. */
    private static final int PAGE_BYTES_PER_BLOCK_ROW = 256;

    private static final int MIN_BLOCK_ROWS = 4;

    /** A tail becomes a block once it has this share of a full block's rows, or of a page's bytes. */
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

    /** The rows in the blocks. */
    private int packedSize;

    /** It is replaced and never changed, since queries beside a pass read it. */
    private Rows tail;

    private int carriedSize;
    private @Nullable BlockCursor cursor;

    /** What there was when the last pass began or was undone. Queries beside a pass look no further. */
    private Extent settled;

    private record Extent(int blocks, long bytes, int packedSize, Rows tail) {}

    /** What an image says of an archive, beside its pages. {@code size} counts the rows in its blocks. */
    record Outline(
            int size,
            int blockCount,
            PageLog.Outline log,
            Rows marks,
            PackedMarks.@Nullable Outline olderMarks,
            @Nullable Rows tail) {}

    PagedArchive(ArchiveSpec spec, PagePool pool, Function<String, PageLog> logs) {
        this.spec = spec;
        this.log = logs.apply("");
        this.marks = new Marks(pool, logs.apply("-marks"));
        this.blocks = new PageArray(pool);
        this.blockRows = Math.max(MIN_BLOCK_ROWS, pool.pageBytes() / PAGE_BYTES_PER_BLOCK_ROW);
        this.tailRows = Math.max(MIN_BLOCK_ROWS, blockRows / TAILS_PER_BLOCK);
        this.tailBytes = pool.pageBytes() / TAILS_PER_PAGE;
        this.tail = new Rows(spec.width());
        this.settled = extent();
    }

    @Override
    public void begin(Version version) {
        cursor = null;
        carriedSize = size();
        settled = extent();
        marks.begin(version, size());
    }

    @Override
    public void append(Rows rows) {
        if (rows.size() < tailRows) {
            appendToTail(rows);
            return;
        }
        packTail();
        Rows block = new Rows(spec.width());
        for (int from = 0; from < rows.size(); from += blockRows) {
            block.truncate(0);
            block.addRange(rows, from, Math.min(rows.size(), from + blockRows));
            appendBlock(block);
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
        return packedSize + tail.size();
    }

    @Override
    public Rows read(int from, int to) {
        Objects.checkFromToIndex(from, to, size());
        return read(from, to, extent());
    }

    private Rows read(int from, int to, Extent within) {
        Rows result = new Rows(spec.width(), to - from);
        int packedTo = Math.min(to, within.packedSize());
        for (int block = blocksBefore(from + 1, within.blocks()) - 1; from + result.size() < packedTo; block++) {
            int firstRow = (int) field(block, FIRST_ROW);
            Rows rows = Rows.readFrom(bytesOf(block, within));
            result.addRange(rows, Math.max(0, from - firstRow), Math.min(rows.size(), to - firstRow));
        }
        if (to > packedTo) {
            result.addRange(within.tail(), Math.max(0, from - packedTo), to - packedTo);
        }
        return result;
    }

    /** Returns what the pass that began last has added so far, if anything. */
    Optional<WindowChanges.ArchiveChanges> changes() {
        if (size() == carriedSize) {
            return Optional.empty();
        }
        Extent all = extent();
        int first = blocksBefore(carriedSize, blockCount);
        if (first == blockCount) {
            return Optional.of(new WindowChanges.ArchiveChanges(spec.name(), read(carriedSize, size())));
        }
        byte[] packed = log.getBytes(offsetOf(first, all), Math.toIntExact(log.end() - offsetOf(first, all)));
        IntStream rows = IntStream.range(first, blockCount).map(block -> firstRowOf(block + 1) - firstRowOf(block));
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
                spec.name(), read(carriedSize, firstRowOf(first)), packed, rows.toArray(), bytes.toArray()));
    }

    void apply(WindowChanges.ArchiveChanges changes) {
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
        int newSize = sizeAt(version);
        int keptBlocks = blocksWithin(newSize);
        int newPackedSize = firstRowOf(keptBlocks);
        tail = read(newPackedSize, newSize);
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
    }

    @Override
    public boolean spill() {
        return log.spill() || marks.spill();
    }

    @Override
    public long contentBytes() {
        return log.end() + (tail.size() == 0 ? 0 : tail.encodedBytes());
    }

    ArchiveView asOf(long window) {
        int visibleSize = sizeAt(Version.endOf(window));
        Extent within = marks.hasAfter(Version.endOf(window)) ? settled : extent();
        BlockCursor rows = new BlockCursor(row -> open(Objects.checkIndex(row, visibleSize), within));
        return new ArchiveView() {
            @Override
            public int size() {
                return visibleSize;
            }

            @Override
            public Rows read(int from, int to) {
                Objects.checkFromToIndex(from, to, visibleSize);
                return PagedArchive.this.read(from, to, within);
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
        int savedSize = sizeAt(version);
        int savedBlocks = blocksWithin(savedSize);
        image.addRows(savedBlocks, (from, to) -> {
            Rows starts = new Rows(BLOCK_FIELDS, to - from);
            IntStream.range(from, to).forEach(block -> starts.add(field(block, FIRST_ROW), field(block, OFFSET)));
            return starts;
        });
        PageLog.Outline bytes = log.save(offsetOf(savedBlocks, extent()), image);
        Marks.Saved saved = marks.save(version, image);
        int savedPacked = firstRowOf(savedBlocks);
        return new Outline(
                savedPacked, savedBlocks, bytes, saved.recent(), saved.older(), read(savedPacked, savedSize));
    }

    void load(Outline outline, ImageFile.Reader image) {
        blocks.reserve((long) outline.blockCount() * BLOCK_FIELDS * Long.BYTES);
        image.nextRows(outline.blockCount(), starts -> {
            blocks.setLongs((long) blockCount * BLOCK_FIELDS, starts);
            blockCount += starts.size();
        });
        log.load(outline.log(), image);
        marks.load(new Marks.Saved(outline.olderMarks(), outline.marks()), image);
        packedSize = outline.size();
        tail = Objects.requireNonNullElse(outline.tail(), tail);
        settled = extent();
    }

    @Override
    public void close() {
        blocks.close();
        log.close();
        marks.close();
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
            appendBlock(tail);
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer starts at the start of its array.
    private void appendBlock(Rows block) {
        ByteBuffer packed = block.packed();
        appendBlock(packed.array(), packed.limit(), block.size());
    }

    /** The block begins with the tail, if there is one. A job's stack may overflow in any call here, so it counts only once it is whole. */
    private void appendBlock(byte[] packed, int length, int rows) {
        int newSize = Math.addExact(packedSize, rows);
        Rows none = tail.size() == 0 ? tail : new Rows(spec.width(), 0);
        enterBlock(packedSize, log.end());
        log.append(packed, length);
        blockCount++;
        packedSize = newSize;
        tail = none;
    }

    /** Notes where the next block starts, which does not count it yet. */
    private void enterBlock(int firstRow, long offset) {
        blocks.reserve((blockCount + 1L) * BLOCK_FIELDS * Long.BYTES);
        blocks.setLong((long) blockCount * BLOCK_FIELDS + FIRST_ROW, firstRow);
        blocks.setLong((long) blockCount * BLOCK_FIELDS + OFFSET, offset);
    }

    private Extent extent() {
        return new Extent(blockCount, log.end(), packedSize, tail);
    }

    private BlockCursor cursor() {
        if (cursor == null) {
            cursor = new BlockCursor(row -> open(Objects.checkIndex(row, size()), extent()));
        }
        return cursor;
    }

    private BlockCursor.Block open(int row, Extent within) {
        if (row >= within.packedSize()) {
            return new BlockCursor.Block(
                    within.packedSize(), within.packedSize() + within.tail().size(), within.tail());
        }
        int block = blocksBefore(row + 1, within.blocks()) - 1;
        int firstRow = (int) field(block, FIRST_ROW);
        RowView rows = Rows.viewOf(bytesOf(block, within));
        return new BlockCursor.Block(firstRow, firstRow + rows.size(), rows);
    }

    private ByteBuffer bytesOf(int block, Extent within) {
        long offset = offsetOf(block, within);
        byte[] packed = log.getBytes(offset, (int) (offsetOf(block + 1, within) - offset));
        return ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
    }

    private int sizeAt(Version version) {
        return (int) marks.lengthAt(version, size());
    }

    /** Returns how many of the first blocks start before a row. */
    private int blocksBefore(int row, int firstBlocks) {
        return Bisection.first(firstBlocks, block -> field(block, FIRST_ROW) >= row);
    }

    /** Returns how many blocks hold nothing but the first so many rows. */
    private int blocksWithin(int rows) {
        return Bisection.first(blockCount, block -> firstRowOf(block + 1) > rows);
    }

    private int firstRowOf(int block) {
        return block == blockCount ? packedSize : (int) field(block, FIRST_ROW);
    }

    private long offsetOf(int block, Extent within) {
        return block == within.blocks() ? within.bytes() : field(block, OFFSET);
    }

    private long field(int block, int field) {
        return blocks.getLong((long) block * BLOCK_FIELDS + field);
    }
}
