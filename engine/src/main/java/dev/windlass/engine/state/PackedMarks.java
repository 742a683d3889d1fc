package dev.windlass.engine.state;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.Bisection;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageLog;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The older {@link Marks}, which record lengths at the start of each pass, in packed blocks. Like other history they
 * are spilled to the disk, however many windows are kept.
 */
final class PackedMarks implements AutoCloseable {
    private static final int BLOCK_FIELDS = 4;

    private final PageLog log;
    private final List<Block> blocks = new ArrayList<>();

    /** One packed block. {@code last} is the version of its last mark. */
    private record Block(Version last, long offset, int bytes) {}

    /** What a disk image stores about the marks, beside their pages. */
    record Outline(Rows blocks, PageLog.Outline log) {}

    PackedMarks(PageLog log) {
        this.log = log;
    }

    int size() {
        return blocks.size();
    }

    /** Returns how many blocks have no mark after a version. */
    int blocksThrough(Version version) {
        // Most questions are about the latest windows.
        if (blocks.isEmpty() || !blocks.getLast().last().isAfter(version)) {
            return blocks.size();
        }
        return Bisection.first(blocks.size(), block -> blocks.get(block).last().isAfter(version));
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer starts at the start of its array.
    void add(Rows marks, Version last) {
        ByteBuffer packed = marks.packed();
        Block block = new Block(last, log.end(), packed.limit());
        log.append(packed.array(), packed.limit());
        blocks.add(block);
    }

    RowView view(int block) {
        return Rows.viewOf(bytesOf(block));
    }

    Rows read(int block) {
        return Rows.readFrom(bytesOf(block));
    }

    /** Drops the block of that number, and all later ones. */
    void dropFrom(int block) {
        log.truncate(blocks.get(block).offset());
        blocks.subList(block, blocks.size()).clear();
    }

    void dropFirst(int count) {
        blocks.subList(0, count).clear();
        log.dropBefore(blocks.isEmpty() ? log.end() : blocks.getFirst().offset());
    }

    boolean spill() {
        return log.spill();
    }

    /** Tells whether the blocks from that number on can be read without the disk. */
    boolean hasInMemoryFrom(int block) {
        return block == blocks.size() || !log.isSpilled(blocks.get(block).offset());
    }

    /** Adds the first blocks to an image. */
    Outline save(int count, ImageFile.Draft image) {
        Rows saved = new Rows(BLOCK_FIELDS, count);
        for (Block block : blocks.subList(0, count)) {
            saved.add(block.last().window(), block.last().passes(), block.offset(), block.bytes());
        }
        return new Outline(
                saved,
                log.save(count == blocks.size() ? log.end() : blocks.get(count).offset(), image));
    }

    void load(Outline outline, ImageFile.Reader image) {
        Rows saved = outline.blocks();
        for (int row = 0; row < saved.size(); row++) {
            Version last = new Version(saved.get(row, 0), (int) saved.get(row, 1));
            blocks.add(new Block(last, saved.get(row, 2), (int) saved.get(row, 3)));
        }
        log.load(outline.log(), image);
    }

    @Override
    public void close() {
        blocks.clear();
        log.close();
    }

    private ByteBuffer bytesOf(int number) {
        Block block = blocks.get(number);
        return ByteBuffer.wrap(log.getBytes(block.offset(), block.bytes())).order(ByteOrder.LITTLE_ENDIAN);
    }
}
