package dev.windlass.engine.sets;

import dev.windlass.engine.page.Bisection;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes one run of several, a slice at a time. Each round takes from every run what comes no later than the end of the unpacked block
 * that ends first. That is about a block's worth in all, which is sorted within the processor's cache.
 */
public final class Merge {
    /** Small runs are merged once that makes each of them this many times as large. An entry is so merged about twice on its way. */
    private static final int GROWTH = 16;

    /** All runs are merged once the others are this share of the largest, which bounds the room that repeats take. */
    private static final double OTHERS_SHARE = 0.5;

    /** A few tiny runs cost less than the files of their merge. */
    private static final int FEW_RUNS = 8;

    private static final int TINY_BLOCKS = 16;

    /** Each has a block in the heap. */
    private static final int MAX_INPUTS = 128;

    private final RunStore store;
    private final List<Run> inputs;
    private final Run output;
    private final List<Input> unfinished = new ArrayList<>();
    private final BlockCodec codec = new BlockCodec();
    private final EntrySort sort = new EntrySort();
    private final Texts texts = new Texts();
    private final Entries round = new Entries(texts);
    private final Entries merged = new Entries(texts);

    private final class Input {
        final Run run;
        final RunStore.Reader reader;
        final Entries block = new Entries(texts);
        int nextBlock;
        int taken;

        Input(Run run) {
            this.run = run;
            this.reader = store.new Reader(run);
        }

        /** Tells whether it has entries left. */
        boolean refill() {
            if (taken == block.size && nextBlock < run.blocks()) {
                codec.unpack(reader.read(nextBlock, ++nextBlock), block);
                taken = 0;
            }
            if (taken == block.size) {
                reader.close();
            }
            return taken < block.size;
        }

        void takeThroughEndOf(Entries other) {
            int end = taken
                    + Bisection.first(block.size - taken, i -> block.compare(taken + i, other, other.size - 1) > 0);
            round.addRange(block, taken, end);
            taken = end;
        }
    }

    /** Throws {@link UncheckedIOException} if the disk refuses a new file. */
    public Merge(RunStore store, List<Run> inputs) {
        this.store = store;
        this.inputs = inputs;
        this.output = store.startMerged(
                inputs.stream().mapToLong(Run::lastWindow).max().orElseThrow());
        inputs.forEach(run -> unfinished.add(new Input(run)));
    }

    /** Returns those of some runs that are worth merging now, which may be none. */
    public static List<Run> choose(List<Run> runs) {
        List<Run> bySize =
                runs.stream().sorted(Comparator.comparingLong(Run::bytes)).toList();
        int count = 0;
        long bytes = 0;
        for (int smaller = 0; smaller < bySize.size(); smaller++) {
            Run run = bySize.get(smaller);
            boolean takesAll = smaller == bySize.size() - 1
                    && bytes >= OTHERS_SHARE * run.bytes()
                    && (smaller >= FEW_RUNS || run.blocks() > TINY_BLOCKS);
            bytes += run.bytes();
            if (takesAll || bytes >= GROWTH * run.bytes()) {
                count = smaller + 1;
            }
        }
        return bySize.subList(0, Math.min(count, MAX_INPUTS));
    }

    public List<Run> inputs() {
        return inputs;
    }

    /** It is whole once {@link #advance} has returned false. */
    public Run output() {
        return output;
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
            }
            boolean more = refill();
            int whole = more ? merged.size - merged.size % store.blockEntries() : merged.size;
            store.extendMerged(output, codec.pack(merged, whole, store.blockEntries()));
            merged.dropFirst(whole);
            if (texts.isCrowded()) {
                texts.keepOnly(
                        Stream.concat(Stream.of(merged), unfinished.stream().map(input -> input.block))
                                .toList());
            }
            return more;
        } finally {
            unfinished.forEach(input -> input.reader.close());
        }
    }

    private boolean refill() {
        unfinished.removeIf(input -> !input.refill());
        return !unfinished.isEmpty();
    }

    private void mergeRound() {
        Entries first = unfinished.getFirst().block;
        for (Input input : unfinished) {
            if (input.block.compare(input.block.size - 1, first, first.size - 1) < 0) {
                first = input.block;
            }
        }
        round.size = 0;
        for (Input input : unfinished) {
            input.takeThroughEndOf(first);
        }
        merged.addFolded(round, sort.orderOf(round));
    }
}
