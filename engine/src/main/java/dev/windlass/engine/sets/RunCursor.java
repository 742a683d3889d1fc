package dev.windlass.engine.sets;

/** Goes through a run from its start, with one block unpacked. It may be used again after it has been closed. */
final class RunCursor implements AutoCloseable {
    final Entries block;

    /** How many of the block's entries lie behind it. */
    int taken;

    private final Run run;
    private final RunStore.Reader reader;
    private final BlockCodec codec;
    private int nextBlock;

    RunCursor(RunStore store, Run run, BlockCodec codec, Texts texts) {
        this.run = run;
        this.reader = store.new Reader(run);
        this.codec = codec;
        this.block = new Entries(texts);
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

    /** Passes all that comes before another's entry, and tells whether any are left. */
    boolean skipTo(Entries other, int index) {
        while (taken == block.size || block.compare(block.size - 1, other, index) < 0) {
            taken = block.size;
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
