package dev.windlass.engine.sets;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes one run of several, a slice at a time. Each round takes from every run what comes no later than the end of the unpacked block
 * that ends first. That is about a block's worth in all, which is sorted within the processor's cache.
 *
 * <p>Only runs that are neighbours in age are merged, so a value's entries keep their order from run to run.
 */
public final class Merge {
    /** Small runs are merged once that makes each of them this many times as large. An entry is so merged about twice on its way. */
    private static final int GROWTH = 32;

    /** Less will do for many runs of uneven sizes, since each costs every read a block. */
    private static final int UNEVEN_GROWTH = 6;

    /** All runs are merged once the others are this share of the largest, which bounds the room that repeats take. */
    private static final double OTHERS_SHARE = 0.5;

    /**
     * In a bulk load that share would write each entry three times and free nothing. So this one holds after a merge of all runs that
     * found mostly new values, but only for so many windows, which bounds what repeats can take meanwhile.
     */
    private static final double OTHERS_SHARE_WHILE_LOADING = 3;

    private static final int LOADING_WINDOWS = 64;
    private static final double MOSTLY_NEW_SHARE = 0.8;

    /** A few tiny runs cost less than the files of their merge. */
    private static final int FEW_RUNS = 8;

    private static final int TINY_BLOCKS = 16;

    /** Each has a block in the heap. */
    private static final int MAX_INPUTS = 128;

    private final List<Run> inputs;
    private final Folding folding;
    private final boolean hasOldest;
    private final List<RunCursor> unfinished = new ArrayList<>();
    private final BlockCodec codec = new BlockCodec();
    private final EntrySort sort = new EntrySort();
    private final Texts texts = new Texts();
    private final Entries round = new Entries(texts);
    private final Entries lastOfRound = new Entries(texts);
    private final RunWriter merged;
    private final RunWriter replaced;
    private final long keptAfter;
    private long earliestReplaced = Long.MAX_VALUE;

    /**
     * Starts a merge.
     *
     * @param hasOldest whether no run is older than the inputs
     * @param keptAfter a last time is kept in {@code times} if one after this replaces it
     * @throws UncheckedIOException if the disk refuses a new file
     */
    public Merge(
            RunStore store, List<Run> inputs, Folding folding, boolean hasOldest, ReplacedTimes times, long keptAfter) {
        this.keptAfter = keptAfter;
        this.folding = folding;
        this.hasOldest = hasOldest;
        this.inputs = inputs;
        merged = new RunWriter(store, store.startMerged(inputs), codec, texts);
        replaced = new RunWriter(times.store(), times.store().startShared(merged.run.lastWindow()), codec, texts);
        inputs.forEach(run -> unfinished.add(new RunCursor(store, run, codec, texts)));
    }

    /**
     * Returns those of some runs that are worth merging now, which may be none. They are the newest, unless there are too many.
     *
     * @param mostlyNew whether the last merge of all runs {@linkplain #foundMostlyNew found} that, and nothing has been removed
     */
    public static List<Run> choose(List<Run> byAge, boolean mostlyNew) {
        boolean isLoading = mostlyNew
                && !byAge.isEmpty()
                && byAge.getLast().lastWindow() - byAge.getFirst().lastWindow() < LOADING_WINDOWS;
        double othersShare = isLoading ? OTHERS_SHARE_WHILE_LOADING : OTHERS_SHARE;
        int first = byAge.size();
        long bytes = 0;
        Run largest = null;
        for (int older = byAge.size() - 1; older >= 0; older--) {
            Run run = byAge.get(older);
            int count = byAge.size() - older;
            bytes += run.bytes();
            largest = largest == null || run.bytes() > largest.bytes() ? run : largest;
            boolean takesAll = older == 0
                    && bytes >= (1 + othersShare) * largest.bytes()
                    && (count > FEW_RUNS || largest.blocks() > TINY_BLOCKS);
            if (takesAll || bytes >= (count > 2 * GROWTH ? UNEVEN_GROWTH : GROWTH) * largest.bytes()) {
                first = older;
            }
        }
        return asManyAsFit(byAge.subList(first, byAge.size()));
    }

    /** Returns all of some runs, or else the smallest stretch of as many as one merge takes. */
    public static List<Run> asManyAsFit(List<Run> byAge) {
        int best = 0;
        long excess = 0;
        for (int start = 1; start + MAX_INPUTS <= byAge.size(); start++) {
            excess += byAge.get(start + MAX_INPUTS - 1).bytes()
                    - byAge.get(start - 1).bytes();
            if (excess <= 0) {
                best = start;
                excess = 0;
            }
        }
        return byAge.subList(best, Math.min(byAge.size(), best + MAX_INPUTS));
    }

    public List<Run> inputs() {
        return inputs;
    }

    public boolean hasOldest() {
        return hasOldest;
    }

    /** Tells whether this merge, which is whole, has freed little. */
    public boolean foundMostlyNew() {
        return merged.run.bytes()
                >= MOSTLY_NEW_SHARE * inputs.stream().mapToLong(Run::bytes).sum();
    }

    /** It is whole once {@link #advance} has returned false. */
    public Run output() {
        return merged.run;
    }

    /** It is whole once the output is. */
    public ReplacedTimes.Replaced replaced() {
        return new ReplacedTimes.Replaced(replaced.run, earliestReplaced);
    }

    /**
     * Merges about that many further blocks, and tells whether any are left.
     *
     * @throws UncheckedIOException if the disk refuses them, after which this merge is of no use
     */
    public boolean advance(int blocks) {
        try {
            for (int count = 0; count < blocks && refill(); count++) {
                mergeRound();
                merged.packIfMany();
                replaced.packIfMany();
            }
            boolean more = refill();
            merged.write(more);
            replaced.write(more);
            if (texts.isCrowded()) {
                texts.keepOnly(Stream.concat(
                                Stream.of(merged.waiting, replaced.waiting),
                                unfinished.stream().map(input -> input.block))
                        .toList());
            }
            return more;
        } finally {
            unfinished.forEach(RunCursor::close);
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
