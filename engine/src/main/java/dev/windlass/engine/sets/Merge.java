package dev.windlass.engine.sets;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one run of several, a slice at a time. Each round takes from every run what comes no later than the end of the unpacked block
 * that ends first. That is about a block's worth in all, which is sorted within the processor's cache.
 *
 * <p>Only runs that are neighbours in age are merged, so a value's entries keep their order from run to run.
 */
public final class Merge {
    /**
     * Small runs are merged once the result is this many times as large as each of them. An entry is therefore merged about twice in
     * its life.
     */
    private static final int GROWTH = 32;

    /** The growth that is enough when there are many runs of uneven sizes, since each run costs every read a block. */
    private static final int UNEVEN_GROWTH = 6;

    /**
     * All runs are merged once the smaller ones together reach this share of the largest. That bounds the room that duplicate
     * entries take.
     */
    private static final double OTHERS_SHARE = 0.5;

    /**
     * All runs are merged at the latest when the smaller ones together reach this share of the largest, which bounds
     * what a scan reads in vain. The usual share grows up to this limit with the number of {@link ReplacedTimes} that
     * are kept, since a merge frees no room for those.
     */
    private static final double MOST_OTHERS_SHARE = 1;

    /**
     * Replaces {@link #OTHERS_SHARE} in a bulk load, where that would write each entry three times and free nothing. It
     * holds after a merge of all runs that found mostly new values, but only for {@link #LOADING_WINDOWS}, which bounds
     * the room that repeats can take meanwhile.
     */
    private static final double OTHERS_SHARE_WHILE_LOADING = 3;

    private static final int LOADING_WINDOWS = 64;
    private static final double MOSTLY_NEW_SHARE = 0.8;

    /** Up to this many runs are left unmerged, since a few tiny runs cost less than the files of their merge. */
    private static final int FEW_RUNS = 8;

    private static final int TINY_BLOCKS = 16;

    /** The most runs in one merge. Each input has one block in the heap. */
    private static final int MAX_INPUTS = 128;

    /** The lowest limit on the runs in one merge. With fewer, each entry would be merged too often. */
    private static final int LEAST_INPUTS = 4;

    /**
     * How many times a block's texts may be in the heap. They are kept beside texts that are no longer used, and are
     * copied when those are dropped.
     */
    private static final int COPIES_OF_TEXTS = 4;

    private final List<Run> inputs;
    private final Folding folding;
    private final boolean hasOldest;
    private final RunStore store;
    private final RunStore storeOfReplaced;
    private final Run output;
    private final Run replacedRun;
    private final long keptAfter;
    private long earliestReplaced = Long.MAX_VALUE;

    /** How far each unfinished input had been read when the merge last paused. */
    private List<RunCursor.Place> places;

    private volatile @Nullable Stint stint;

    /**
     * Starts a merge.
     *
     * @param hasOldest whether no run is older than the inputs
     * @param keptAfter an entry's last time is kept in {@code times} if the merge replaces it by one after this
     * @throws UncheckedIOException if the disk refuses a new file
     */
    public Merge(
            RunStore store, List<Run> inputs, Folding folding, boolean hasOldest, ReplacedTimes times, long keptAfter) {
        this.keptAfter = keptAfter;
        this.folding = folding;
        this.hasOldest = hasOldest;
        this.inputs = inputs;
        this.store = store;
        storeOfReplaced = times.store();
        output = store.startMerged(inputs);
        replacedRun = storeOfReplaced.startShared(output.lastWindow());
        places = inputs.stream().map(RunCursor.Place::startOf).toList();
    }

    /**
     * Returns the runs that are worth merging now, which may be none. Those are the newest runs, unless there are too many runs.
     *
     * @param mostlyNew whether the last merge of all runs {@linkplain #foundMostlyNew found few repeats}, and nothing has been
     *     removed
     * @param replacedBytes the size of the {@link ReplacedTimes}
     */
    public static List<Run> choose(List<Run> byAge, boolean mostlyNew, long replacedBytes, long heapBytes) {
        boolean isLoading = mostlyNew
                && !byAge.isEmpty()
                && byAge.getLast().lastWindow() - byAge.getFirst().lastWindow() < LOADING_WINDOWS;
        int first = byAge.size();
        long bytes = 0;
        Run largest = null;
        for (int older = byAge.size() - 1; older >= 0; older--) {
            Run run = byAge.get(older);
            int count = byAge.size() - older;
            bytes += run.bytes();
            largest = largest == null || run.bytes() > largest.bytes() ? run : largest;
            double othersShare = isLoading
                    ? OTHERS_SHARE_WHILE_LOADING
                    : Math.min(MOST_OTHERS_SHARE, OTHERS_SHARE * (1 + (double) replacedBytes / largest.bytes()));
            boolean takesAll = older == 0
                    && bytes >= (1 + othersShare) * largest.bytes()
                    && (count > FEW_RUNS || largest.blocks() > TINY_BLOCKS);
            if (takesAll || bytes >= (count > 2 * GROWTH ? UNEVEN_GROWTH : GROWTH) * largest.bytes()) {
                first = older;
            }
        }
        return asManyAsFit(byAge.subList(first, byAge.size()), heapBytes);
    }

    /**
     * Returns all of some runs if one merge can take them within {@code heapBytes}. Otherwise it returns as many
     * consecutive runs as it can take, with the least total size.
     */
    public static List<Run> asManyAsFit(List<Run> byAge, long heapBytes) {
        long forEach = byAge.stream().mapToLong(Merge::heapBytesFor).max().orElse(1);
        int most = Math.clamp(heapBytes / forEach, LEAST_INPUTS, MAX_INPUTS);
        int best = 0;
        long excess = 0;
        for (int start = 1; start + most <= byAge.size(); start++) {
            excess += byAge.get(start + most - 1).bytes() - byAge.get(start - 1).bytes();
            if (excess <= 0) {
                best = start;
                excess = 0;
            }
        }
        return byAge.subList(best, Math.min(byAge.size(), best + most));
    }

    public List<Run> inputs() {
        return inputs;
    }

    public boolean hasOldest() {
        return hasOldest;
    }

    /** Tells whether this finished merge has freed little, because its inputs had few repeats. */
    public boolean foundMostlyNew() {
        return output.bytes()
                >= MOSTLY_NEW_SHARE * inputs.stream().mapToLong(Run::bytes).sum();
    }

    /** Returns the merged run, which is complete once {@link #advance} has returned false. */
    public Run output() {
        return output;
    }

    /** Returns the times that the merge has replaced. They are complete once the output is. */
    public ReplacedTimes.Replaced replaced() {
        return new ReplacedTimes.Replaced(replacedRun, earliestReplaced);
    }

    /**
     * Merges about that many further blocks, and tells whether any are left.
     *
     * @throws UncheckedIOException if the disk refuses them, after which this merge is of no use
     */
    public boolean advance(int blocks) {
        if (stint == null) {
            stint = new Stint();
        }
        return stint.advance(blocks);
    }

    /**
     * Frees the merge's heap until it advances again. All of a node's partitions grow alike, and so have merges under
     * way at the same time.
     *
     * @throws UncheckedIOException like {@link #advance}
     */
    public void rest() {
        if (stint != null) {
            stint.end();
            stint = null;
        }
    }

    /** Returns about how much heap the merge holds now. Any thread may call this. */
    public long heapBytes() {
        return stint == null
                ? 0
                : inputs.stream().mapToLong(Merge::heapBytesFor).sum();
    }

    private static long heapBytesFor(Run input) {
        return (long) BlockCodec.MAX_ENTRIES * Entries.BYTES_PER_ENTRY + COPIES_OF_TEXTS * input.largestBlockBytes();
    }

    /** The merge's work between two pauses. It holds all the heap that the merge takes. */
    private final class Stint {
        private final List<RunCursor> unfinished = new ArrayList<>();
        private final BlockCodec codec = new BlockCodec();
        private final EntrySort sort = new EntrySort();
        private final Texts texts = new Texts();
        private final Entries round = new Entries(texts);
        private final Entries lastOfRound = new Entries(texts);
        private final RunWriter merged = new RunWriter(store, output, codec, texts);
        private final RunWriter replaced = new RunWriter(storeOfReplaced, replacedRun, codec, texts);

        Stint() {
            places.forEach(place -> unfinished.add(new RunCursor(store, place, codec, texts)));
        }

        boolean advance(int blocks) {
            try {
                for (int count = 0; count < blocks && refill(); count++) {
                    mergeRound();
                    merged.packIfMany();
                    replaced.packIfMany();
                    forgetIdleTexts();
                }
                boolean more = refill();
                merged.write(more);
                replaced.write(more);
                return more;
            } finally {
                unfinished.forEach(RunCursor::close);
            }
        }

        void end() {
            merged.write(/* onlyFullBlocks= */ false);
            replaced.write(/* onlyFullBlocks= */ false);
            places = unfinished.stream().map(RunCursor::place).toList();
        }

        private void forgetIdleTexts() {
            if (texts.isCrowded()) {
                texts.keepOnly(Stream.concat(
                                Stream.of(merged.waiting, replaced.waiting),
                                unfinished.stream().map(input -> input.block))
                        .toList());
            }
        }

        private void noteFolded(int entry, long end, long otherEnd) {
            if (Math.max(end >>> 1, otherEnd >>> 1) > keptAfter) {
                long time = Math.min(end >>> 1, otherEnd >>> 1);
                replaced.waiting.addAt(time, merged.waiting, entry);
                earliestReplaced = Math.min(earliestReplaced, time);
            }
        }

        private boolean refill() {
            unfinished.removeIf(input -> !input.refill());
            return !unfinished.isEmpty();
        }

        private void mergeRound() {
            Entries first = unfinished.getFirst().block;
            for (RunCursor input : unfinished) {
                if (input.block.compare(input.block.size - 1, first, first.size - 1) < 0) {
                    first = input.block;
                }
            }
            round.size = 0;
            lastOfRound.size = 0;
            lastOfRound.addRange(first, first.size - 1, first.size);
            for (RunCursor input : unfinished) {
                // A value's entries may go on in the next block.
                do {
                    input.takeThroughEndOf(lastOfRound, round);
                } while (input.taken == input.block.size && input.refill());
            }
            int start = merged.waiting.size;
            folding.fold(round, sort.orderOf(round), merged.waiting, this::noteFolded);
            if (hasOldest && round.hasTombstones()) {
                merged.waiting.dropIdleTombstones(start);
            }
        }
    }
}
