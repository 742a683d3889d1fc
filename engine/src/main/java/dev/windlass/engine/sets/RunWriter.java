package dev.windlass.engine.sets;

import java.io.ByteArrayOutputStream;

/** Extends a run with sorted entries. It packs them while the processor's cache has them, and writes many blocks at once. */
final class RunWriter {
    private static final int BLOCKS_PACKED_AT_ONCE = 3;
    private static final int BYTES_WRITTEN_AT_ONCE = 256 << 10;

    final Run run;

    /** The entries that are not packed yet. The caller adds to them. */
    final Entries waiting;

    private final RunStore store;
    private final BlockCodec codec;
    private final ByteArrayOutputStream packed = new ByteArrayOutputStream();

    RunWriter(RunStore store, Run run, BlockCodec codec, Texts texts) {
        this.store = store;
        this.run = run;
        this.codec = codec;
        waiting = new Entries(texts);
    }

    void packIfMany() {
        if (waiting.size >= BLOCKS_PACKED_AT_ONCE * store.blockEntries()) {
            pack(/* onlyFullBlocks= */ true);
        }
        if (packed.size() >= BYTES_WRITTEN_AT_ONCE) {
            write(/* onlyFullBlocks= */ true);
        }
    }

    void write(boolean onlyFullBlocks) {
        pack(onlyFullBlocks);
        if (packed.size() > 0) {
            store.extend(run, packed.toByteArray());
            packed.reset();
        }
    }

    private void pack(boolean onlyFullBlocks) {
        int count = onlyFullBlocks ? waiting.size - waiting.size % store.blockEntries() : waiting.size;
        if (count > 0) {
            packed.writeBytes(codec.pack(waiting, count, store.blockEntries()));
            waiting.dropFirst(count);
        }
    }
}
