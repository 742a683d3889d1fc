package dev.windlass.files;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.text.Futures;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file's links, or a job's records, taken in the order of their windows and, within a window, of their lines.
 * Files follow each other in the order of a hash of their content, which no spelling of their names changes.
 *
 * <p>This is a merge sort: runs of a bounded size are sorted and spooled, and only one block of each is then in memory.
 * The order does not depend on the size of the runs, so the same file always gives the same sequence.
 */
public final class SortedRows implements AutoCloseable {
    static final int BLOCK_ROWS = 2_048;
    private static final int LEAST_BLOCK_ROWS = 64;
    static final long RUN_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    private final int width;
    private final long windowMillis;
    private final long runBytes;
    private final Spool spool = new Spool();
    private final List<Content> files = new ArrayList<>(List.of(new Content(0)));

    /** Runs join the queue only when all are made, since their order needs their files' hashes. */
    private final List<Run> made = new ArrayList<>();

    private final Queue<Run> runs = new PriorityQueue<>(Comparator.<Run>comparingLong(run -> run.window)
            .thenComparing(run -> run.file, Content.ORDER)
            .thenComparingInt(run -> run.number));
    private Rows unsorted;

    /** Takes turns with {@link #unsorted}, since memory that the process has not used yet costs more than the copying. */
    private Rows spilled;

    /** The run being sorted while the next is read. Until it is done, it alone touches the spool and the runs. */
    private CompletableFuture<?> spilling = CompletableFuture.completedFuture(null);

    private long size;
    private long vouchedFor;
    private long latestTime = Long.MIN_VALUE;

    SortedRows(int width, long windowMillis, long runBytes) {
        this.width = width;
        unsorted = new Rows(width);
        spilled = new Rows(width);
        this.windowMillis = windowMillis;
        this.runBytes = runBytes;
    }

    /** Says that the links which follow are another file's. */
    void startFile() {
        if (files.getLast().start != null) {
            spill();
            files.add(new Content(files.size()));
        }
    }

    /** Copies in links. All are added before any is taken. */
    void add(Rows links) {
        add(links, _ -> false);
    }

    /** Those that are {@linkplain FileLinks#isVouchedFor vouched for} change neither the fingerprint nor the order of the others. */
    void add(Rows links, IntPredicate isVouchedFor) {
        Content file = files.getLast();
        for (int row = 0; row < links.size(); row++) {
            latestTime = Math.max(latestTime, LinkRows.time(links, row));
            if (isVouchedFor.test(row)) {
                vouchedFor++;
                continue;
            }
            for (int field = 0; field < Math.min(width, LinkRows.WIDTH); field++) {
                file.hash(links.get(row, field));
            }
            if (links.bytesLength(row) > 0) {
                file.hash(Keys.hash(links.bytes(), links.bytesOffset(row), links.bytesLength(row)));
            }
            if (file.start == null) {
                file.start = new Start(LinkRows.time(links, row), file.hex());
            }
        }
        size += links.size();
        unsorted.addRange(links, 0, links.size());
        if (unsorted.encodedBytes() >= runBytes) {
            spill();
        }
    }

    private void spill() {
        Futures.resultOf(spilling);
        Rows full = unsorted;
        Content file = files.getLast();
        unsorted = spilled;
        unsorted.truncate(0);
        unsorted.reserve(full.size());
        spilled = full;
        spilling = CompletableFuture.runAsync(() -> addRun(full, file, /* spill= */ true));
    }

    /** Returns how many links there were before any was taken. */
    public long size() {
        return size;
    }

    /** Returns how many of them are vouched for. */
    public long vouchedFor() {
        return vouchedFor;
    }

    /** Like {@link #nextWindow}, for whether that link is vouched for. */
    public boolean isNextVouchedFor() {
        return FileLinks.isVouchedFor(runs.element().block, runs.element().position);
    }

    public long lastWindow() {
        return Math.floorDiv(latestTime, windowMillis);
    }

    /** Returns a 128-bit hash of the links and their order in the file, which is the same however they were spelled. */
    public String fingerprint() {
        List<Content> filled = files.stream()
                .filter(file -> file.start != null)
                .sorted(Content.ORDER)
                .toList();
        if (filled.size() == 1) {
            return filled.getFirst().hex();
        }
        Content all = new Content(0);
        for (Content file : filled) {
            all.hash(file.high);
            all.hash(file.low);
        }
        return all.hex();
    }

    /** Returns a hash of the earliest of the files' first links, which stays the same as files grow and later ones are added. */
    public String fingerprintOfStart() {
        return files.stream()
                .flatMap(file -> Stream.ofNullable(file.start))
                .min(Comparator.comparingLong(Start::time).thenComparing(Start::hash))
                .map(Start::hash)
                .orElse("");
    }

    /** Returns a hash of each file's first link. */
    public List<String> fingerprintsOfStarts() {
        return files.stream()
                .flatMap(file -> Stream.ofNullable(file.start))
                .map(Start::hash)
                .distinct()
                .toList();
    }

    public boolean hasNext() {
        Futures.resultOf(spilling);
        spilled.clear();
        if (!unsorted.isEmpty()) {
            addRun(unsorted, files.getLast(), /* spill= */ false);
            unsorted.clear();
        }
        runs.addAll(made);
        made.clear();
        return !runs.isEmpty();
    }

    /** Returns the window of the next link, once {@link #hasNext} has said that there is one. */
    public long nextWindow() {
        return runs.element().window;
    }

    /** Moves links of the {@linkplain #nextWindow next window} to {@code out}, until it holds {@code maxRows}. */
    public void take(Rows out, int maxRows) {
        long window = nextWindow();
        while (out.size() < maxRows && !runs.isEmpty() && nextWindow() == window) {
            Run run = runs.remove();
            int end = run.position;
            int limit = (int) Math.min(run.block.size(), (long) run.position + maxRows - out.size());
            while (end < limit && windowOf(run.block, end) == window) {
                end++;
            }
            out.addRange(run.block, run.position, end);
            if (run.moveTo(end)) {
                runs.add(run);
            }
        }
    }

    private void addRun(Rows links, Content file, boolean spill) {
        int count = links.size();
        if (count == 0) {
            return;
        }
        // Each file is a run at least, and thousands of small ones must not all be in memory whole.
        int blockRows = Math.clamp(count / LEAST_BLOCK_ROWS, LEAST_BLOCK_ROWS, BLOCK_ROWS);
        long[] order = orderOf(links);
        Run run = new Run(file, made.size());
        Rows reused = new Rows(width);
        for (int from = 0; from < count; from += blockRows) {
            int to = Math.min(count, from + blockRows);
            Rows block = spill ? reused : new Rows(width, to - from);
            block.truncate(0);
            if (order == null) {
                block.addRange(links, from, to);
            } else {
                for (int i = from; i < to; i++) {
                    block.addCopy(links, (int) order[i]);
                }
            }
            run.blocks.add(spill ? spool.write(block) : () -> block);
        }
        run.moveTo(0);
        made.add(run);
    }

    /** Returns the rows' numbers in the order of their windows, or null if that is the order they are in. */
    private long @Nullable [] orderOf(Rows links) {
        if (IntStream.range(1, links.size()).allMatch(row -> windowOf(links, row - 1) <= windowOf(links, row))) {
            return null;
        }
        long[] windows = new long[links.size()];
        Arrays.setAll(windows, row -> windowOf(links, row));
        long[] rows = LongStream.range(0, links.size()).toArray();
        LongArrays.radixSort(windows, rows);
        return rows;
    }

    private long windowOf(Rows links, int row) {
        return Math.floorDiv(LinkRows.time(links, row), windowMillis);
    }

    @Override
    public void close() {
        spilling.exceptionally(_ -> null).join();
        spool.close();
    }

    private record Start(long time, String hash) {}

    /** A hash of one file's links. */
    private static final class Content {
        static final Comparator<Content> ORDER = Comparator.<Content>comparingLong(file -> file.high)
                .thenComparingLong(file -> file.low)
                .thenComparingInt(file -> file.number);

        final int number;

        @Nullable
        Start start;

        long high;
        long low;

        Content(int number) {
            this.number = number;
        }

        void hash(long value) {
            low = Keys.mix(low + 1) ^ value;
            high = Keys.mix(high + low);
        }

        String hex() {
            return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
        }
    }

    /** Sorted blocks, and the place of the next link in them. */
    private final class Run {
        final Content file;
        final int number;
        final Queue<Supplier<Rows>> blocks = new ArrayDeque<>();
        Rows block = new Rows(width);
        int position;
        long window;

        Run(Content file, int number) {
            this.file = file;
            this.number = number;
        }

        /** Returns false at the end of the run. */
        boolean moveTo(int row) {
            position = row;
            if (position == block.size()) {
                if (blocks.isEmpty()) {
                    return false;
                }
                block = blocks.remove().get();
                position = 0;
            }
            window = windowOf(block, position);
            return true;
        }
    }
}
