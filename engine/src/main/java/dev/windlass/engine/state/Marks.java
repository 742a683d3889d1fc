package dev.windlass.engine.state;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.Bisection;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how long something append-only was when each pass began, and so what any {@link Version} can see of it. Of
 * all windows but the latest it keeps only the first pass. Each such length is a <em>mark</em>, and only the newest are
 * in the heap.
 */
final class Marks implements AutoCloseable {
    private static final int WINDOW = 0;
    private static final int PASSES = 1;
    private static final int LENGTH = 2;
    private static final int WIDTH = 3;

    /** A block has one mark for each 256 bytes of a page, so 256 with pages of 64 KiB. */
    private static final int PAGE_BYTES_PER_BLOCK_MARK = 256;

    private static final int MIN_BLOCK_MARKS = 4;

    /** So many of the newest marks stay in the heap, where the latest windows are found without unpacking. */
    private static final int RECENT_MARKS = 256;

    private final int blockMarks;

    /** The older marks. They are of windows that had ended, and so do not change. */
    private final PackedMarks older;

    private Rows recent = new Rows(WIDTH);

    /** What a disk image stores of the marks. */
    record Saved(PackedMarks.@Nullable Outline older, Rows recent) {}

    Marks(PagePool pool, PageLog log) {
        this.blockMarks = Math.max(MIN_BLOCK_MARKS, pool.pageBytes() / PAGE_BYTES_PER_BLOCK_MARK);
        this.older = new PackedMarks(log);
    }

    /** Notes the length at the start of the pass that leads to a version, which is later than any marked before. */
    void begin(Version version, long length) {
        while (recent.size() >= 2 && windowFromEnd(1) < version.window() && windowFromEnd(1) == windowFromEnd(2)) {
            recent.truncate(recent.size() - 1);
        }
        int last = recent.size() - 1;
        if (last >= 0 && recent.get(last, LENGTH) == length) {
            // The length has not changed since the last mark, so move that mark to this version instead of adding one.
            recent.set(last, WINDOW, version.window());
            recent.set(last, PASSES, version.passes());
            return;
        }
        recent.add(version.window(), version.passes(), length);
        packOlder();
    }

    /** Returns the length at a version, given the length now. */
    long lengthAt(Version version, long currentLength) {
        int block = older.blocksThrough(version);
        RowView marks = block < older.size() ? older.view(block) : recent;
        int next = firstAfter(marks, version);
        return next == marks.size() ? currentLength : marks.get(next, LENGTH);
    }

    /** Tells whether a later pass has begun, so that the length may be changing. */
    boolean hasAfter(Version version) {
        return firstAfter(recent, version) < recent.size() || older.blocksThrough(version) < older.size();
    }

    /** Tells whether the length at a version can be told without the disk. */
    boolean hasInMemory(Version version) {
        return older.hasInMemoryFrom(older.blocksThrough(version));
    }

    /** Moves one page to the disk, and tells whether there was one. */
    boolean spill() {
        return older.spill();
    }

    void dropAfter(Version version) {
        int block = older.blocksThrough(version);
        if (block < older.size()) {
            recent = older.read(block);
            older.dropFrom(block);
        }
        recent.truncate(firstAfter(recent, version));
    }

    /**
     * Forgets the versions before the given one. It drops only whole blocks, and recent marks only if that is more than
     * half of them.
     */
    void dropThrough(Version version) {
        older.dropFirst(older.blocksThrough(version));
        int first = firstAfter(recent, version);
        if (first > recent.size() / 2) {
            recent = range(recent, first, recent.size());
        }
    }

    /**
     * Adds to a disk image the marks that a version and those before it need. None may be forgotten until the image is
     * written.
     */
    Saved save(Version version, ImageFile.Draft image) {
        int blocks = older.blocksThrough(version);
        Rows rest = blocks < older.size() ? older.read(blocks) : recent;
        return new Saved(blocks == 0 ? null : older.save(blocks, image), range(rest, 0, firstAfter(rest, version)));
    }

    /** Loads the marks from a disk image. One of release 0.3.0 has them all among the recent ones. */
    void load(Saved saved, ImageFile.Reader image) {
        if (saved.older() != null) {
            older.load(saved.older(), image);
        }
        recent = saved.recent();
        packOlder();
    }

    @Override
    public void close() {
        older.close();
    }

    private void packOlder() {
        int from = 0;
        while (recent.size() - from > RECENT_MARKS + blockMarks
                && recent.get(from + blockMarks - 1, WINDOW) < windowFromEnd(1)) {
            older.add(range(recent, from, from + blockMarks), versionOf(recent, from + blockMarks - 1));
            from += blockMarks;
        }
        if (from > 0) {
            recent = range(recent, from, recent.size());
        }
    }

    private long windowFromEnd(int distance) {
        return recent.get(recent.size() - distance, WINDOW);
    }

    private static Rows range(Rows marks, int from, int to) {
        Rows range = new Rows(WIDTH, to - from);
        range.addRange(marks, from, to);
        return range;
    }

    private static int firstAfter(RowView marks, Version version) {
        // Most questions are about the latest windows.
        for (int mark = marks.size(); mark > 0 && mark > marks.size() - 2; mark--) {
            if (!versionOf(marks, mark - 1).isAfter(version)) {
                return mark;
            }
        }
        return Bisection.first(marks.size(), mark -> versionOf(marks, mark).isAfter(version));
    }

    private static Version versionOf(RowView marks, int mark) {
        return new Version(marks.get(mark, WINDOW), (int) marks.get(mark, PASSES));
    }
}
