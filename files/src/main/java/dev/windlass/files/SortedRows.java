package dev.windlass.files;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.text.Futures;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
    private final List<File> files = new ArrayList<>(List.of(new File(0)));

    /** Runs join the queue only when all are made, since their order needs their files' hashes. */
    private final List<Run> made = new ArrayList<>();

    private boolean isQueued;
    private boolean hashesVouched;

    private final Queue<Run> runs = new PriorityQueue<>(Comparator.<Run>comparingLong(run -> run.window)
            .thenComparing(run -> contentOf(run.file), Content.ORDER)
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
        if (files.getLast().whole.start != null) {
            spill();
            files.add(new File(files.size()));
        }
    }

    /** Copies in links. All are added before any is taken. */
    void add(Rows links) {
        add(links, _ -> false);
    }

    /** Those that are {@linkplain FileLinks#isVouchedFor vouched for} change neither the fingerprint nor the order of the others. */
    void add(Rows links, IntPredicate isVouchedFor) {
        File file = files.getLast();
        for (int row = 0; row < links.size(); row++) {
            latestTime = Math.max(latestTime, LinkRows.time(links, row));
            if (isVouchedFor.test(row)) {
                vouchedFor++;
                file.whole = file.whole == file.plain ? file.plain.copy() : file.whole;
            } else {
                file.plain.add(links, row);
            }
            if (file.whole != file.plain) {
                file.whole.add(links, row);
            }
        }
        if (!links.isEmpty()) {
            file.last = new Content(0);
            file.last.add(links, links.size() - 1);
        }
        file.oldestFirst.add(links, row -> Content.hashOf(links, row));
        file.newestFirst.add(links, row -> Content.hashOf(links, row));
        size += links.size();
        unsorted.addRange(links, 0, links.size());
        if (unsorted.encodedBytes() >= runBytes) {
            spill();
        }
    }

    private void spill() {
        Futures.resultOf(spilling);
        Rows full = unsorted;
        File file = files.getLast();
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

    /** Has links that are vouched for count like any other, as in release 0.5.0. This comes before any is taken. */
    public void treatVouchedAsPlain() {
        hashesVouched = true;
        vouchedFor = 0;
        rewind();
    }

    /** Has all links come once more, in the same order. */
    public void rewind() {
        runs.clear();
        isQueued = false;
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
        return fingerprintOf(this::contentOf);
    }

    /** Like {@link #fingerprint}, with the links that are vouched for. */
    public String fingerprintOfAll() {
        return fingerprintOf(file -> file.whole);
    }

    private Content contentOf(File file) {
        return hashesVouched ? file.whole : file.plain;
    }

    private String fingerprintOf(Function<File, Content> content) {
        List<Content> filled = files.stream()
                .map(content)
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
                .flatMap(file -> Stream.ofNullable(file.plain.start))
                .min(Comparator.comparingLong(Start::time).thenComparing(Start::hash))
                .map(Start::hash)
                .orElse("");
    }

    /** Returns a hash of each file's first link. */
    public List<String> fingerprintsOfStarts() {
        return startsOf(file -> Stream.of(file.plain));
    }

    /** Returns hashes of each file's first and last link. Few changes to a file leave none of them. */
    public List<String> fingerprintsOfEnds() {
        return startsOf(file -> Stream.of(file.plain, file.whole, file.last));
    }

    /** Returns those of each file that has two links or more. */
    public List<Landmarks> landmarks() {
        return files.stream()
                .flatMap(file ->
                        (file.isNewestFirst() ? file.newestFirst : file.oldestFirst).result(windowMillis).stream())
                .toList();
    }

    /** Returns the other files whose two earliest or two latest links are among these. This comes before any is taken. */
    public List<Landmarks> overlapped(List<Landmarks> others) {
        LongSet missing = new LongOpenHashSet();
        others.forEach(other ->
                missing.addAll(LongList.of(other.earliest(), other.second(), other.lastButOne(), other.latest())));
        long lastWindow = others.stream().mapToLong(Landmarks::lastWindow).max().orElse(Long.MIN_VALUE);
        Rows block = new Rows(width);
        while (hasNext() && nextWindow() <= lastWindow) {
            block.truncate(0);
            take(block, BLOCK_ROWS);
            for (int row = 0; row < block.size(); row++) {
                missing.remove(Content.hashOf(block, row));
            }
        }
        rewind();
        return others.stream()
                .filter(other -> LongStream.of(other.earliest(), other.second()).noneMatch(missing::contains)
                        || LongStream.of(other.lastButOne(), other.latest()).noneMatch(missing::contains))
                .toList();
    }

    private List<String> startsOf(Function<File, Stream<Content>> contents) {
        return files.stream()
                .flatMap(contents)
                .flatMap(content -> Stream.ofNullable(content.start))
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
        if (!isQueued) {
            isQueued = true;
            made.forEach(Run::begin);
            runs.addAll(made);
        }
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

    private void addRun(Rows links, File file, boolean spill) {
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

    /** The hashes of a file without the links that are vouched for, and with them. They are one object until such a link comes. */
    private static final class File {
        final Content plain;
        final Landmarks.Search oldestFirst = new Landmarks.Search(/* isNewestFirst= */ false);
        final Landmarks.Search newestFirst = new Landmarks.Search(/* isNewestFirst= */ true);
        Content whole;

        /** Of the last link alone. */
        Content last = new Content(0);

        File(int number) {
            plain = new Content(number);
            whole = plain;
        }

        boolean isNewestFirst() {
            return whole.start != null && last.start != null && whole.start.time() > last.start.time();
        }
    }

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

        static long hashOf(Rows links, int row) {
            Content one = new Content(0);
            one.hash(links, row);
            return one.high;
        }

        Content copy() {
            Content copy = new Content(number);
            copy.start = start;
            copy.high = high;
            copy.low = low;
            return copy;
        }

        void add(Rows links, int row) {
            hash(links, row);
            if (start == null) {
                start = new Start(LinkRows.time(links, row), hex());
            }
        }

        private void hash(Rows links, int row) {
            for (int field = 0; field < Math.min(links.width(), LinkRows.WIDTH); field++) {
                hash(links.get(row, field));
            }
            if (links.bytesLength(row) > 0) {
                hash(Keys.hash(links.bytes(), links.bytesOffset(row), links.bytesLength(row)));
            }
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
        final File file;
        final int number;
        final List<Supplier<Rows>> blocks = new ArrayList<>();
        int nextBlock;
        Rows block = new Rows(width);
        int position;
        long window;

        Run(File file, int number) {
            this.file = file;
            this.number = number;
        }

        void begin() {
            nextBlock = 0;
            moveTo(block.size());
        }

        /** Returns false at the end of the run. */
        boolean moveTo(int row) {
            position = row;
            if (position == block.size()) {
                if (nextBlock == blocks.size()) {
                    return false;
                }
                block = blocks.get(nextBlock++).get();
                position = 0;
            }
            window = windowOf(block, position);
            return true;
        }
    }
}
