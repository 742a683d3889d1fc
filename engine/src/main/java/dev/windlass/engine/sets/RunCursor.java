package dev.windlass.engine.sets;

import java.util.List;

/** Goes through a run from some place on, with one block unpacked. It may be used again after it has been closed. */
final class RunCursor implements AutoCloseable {
    final Entries block;

    /** How many of the block's entries lie behind it. */
    int taken;

    private final Run run;
    private final RunStore.Reader reader;
    private final BlockCodec codec;
    private int nextBlock;

    /** How many entries of the next block lie behind it already. */
    private int takenOfNext;

    /** A place in a run, which takes no heap for a block. */
    record Place(Run run, int block, int taken) {
        static Place startOf(Run run) {
            return new Place(run, 0, 0);
        }
    }

    RunCursor(RunStore store, Place start, BlockCodec codec, Texts texts) {
        this.run = start.run;
        this.nextBlock = start.block;
        this.takenOfNext = start.taken;
        this.reader = store.new Reader(run);
        this.codec = codec;
        this.block = new Entries(texts);
    }

    /** Tells whether it has entries left. */
    boolean refill() {
        if (taken == block.size && nextBlock < run.blocks()) {
            codec.unpack(reader.read(nextBlock, ++nextBlock), block);
            taken = takenOfNext;
            takenOfNext = 0;
        }
        if (taken == block.size) {
            reader.close();
        }
        return taken < block.size;
    }

    /** For a cursor that has been {@linkplain #refill refilled}, and has entries left. */
    Place place() {
        return new Place(run, nextBlock - 1, taken);
    }

    /** Passes all that comes before an entry of the only others that share its texts, and tells whether any are left. */
    boolean skipTo(Entries other, int index) {
        while (taken == block.size || block.compare(block.size - 1, other, index) < 0) {
            block.size = 0;
            taken = 0;
            if (block.texts.isCrowded()) {
                block.texts.keepOnly(List.of(other));
            }
            nextBlock = Math.max(nextBlock, run.seek(other.keys[index], other.values[index]));
            if (!refill()) {
                return false;
            }
        }
        while (block.compare(taken, other, index) < 0) {
            taken++;
        }
        return true;
    }

    /** Adds to some entries all of this block that comes no later than the last of others. */
    void takeThroughEndOf(Entries other, Entries out) {
        int last = other.size - 1;
        int end = taken;
        while (end < block.size && block.keys[end] < other.keys[last]) {
            end++;
        }
        while (end < block.size && block.compare(end, other, last) <= 0) {
            end++;
        }
        out.addRange(block, taken, end);
        taken = end;
    }

    @Override
    public void close() {
        reader.close();
    }
}
