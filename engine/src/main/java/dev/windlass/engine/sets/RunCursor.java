package dev.windlass.engine.sets;

import dev.windlass.api.SetsView.Position;
import java.util.List;

/** Goes through a run from some place on, with one block unpacked. It may be used again after it has been closed. */
final class RunCursor implements AutoCloseable {
    final Entries block;

    /** How many of the present block's entries the cursor has passed. */
    int taken;

    private final Run run;
    private final RunStore.Reader reader;
    private final BlockCodec codec;
    private int nextBlock;

    /** How many entries to skip in the next block, when the cursor resumes in the middle of one. */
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

    /** Unpacks the next block if the present one is used up, and tells whether any entries are left. */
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

    /** Returns where the cursor is. It must have been {@linkplain #refill refilled}, and have entries left. */
    Place place() {
        return new Place(run, nextBlock - 1, taken);
    }

    /**
     * Skips all entries that come before one of {@code other}, and tells whether any are left. No entries but
     * {@code other} may share this cursor's texts.
     */
    boolean skipTo(Entries other, int index) {
        while (taken == block.size || block.compare(block.size - 1, other, index) < 0) {
            block.size = 0;
            taken = 0;
            if (block.texts.isCrowded()) {
                block.texts.keepOnly(List.of(other));
            }
            nextBlock = Math.max(
                    nextBlock,
                    reader.seek(new Position(
                            other.keys[index],
                            other.values[index],
                            other.texts.rows().copyBytes(other.textNumbers[index]))));
            if (!refill()) {
                return false;
            }
        }
        while (block.compare(taken, other, index) < 0) {
            taken++;
        }
        return true;
    }

    /** Moves to {@code out} all of this block's entries that come no later than the last entry of {@code other}. */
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
