package dev.windlass.engine.sets;

import dev.windlass.api.SetsView;
import dev.windlass.engine.page.Bisection;
import java.util.List;

/**
 * Finds the first entries of a range among runs. It reads one run after the other, so its memory does not follow their number. Once it
 * has enough entries, further runs are read only up to the last of those.
 */
public final class RangeRead {
    private final RunStore store;
    private final SetsView.Position from;
    private final int limit;
    private final long latestTime;
    private final BlockCodec codec = new BlockCodec();
    private final Texts texts = new Texts();
    private final Entries block = new Entries(texts);
    private Entries found = new Entries(texts);
    private long lastKey;
    private long lastValue = Long.MAX_VALUE;
    private boolean narrowed;

    /** Reads what had been added by {@code latestTime}. */
    public RangeRead(RunStore store, SetsView.Position from, long lastKey, int limit, long latestTime) {
        this.store = store;
        this.from = from;
        this.lastKey = lastKey;
        this.limit = limit;
        this.latestTime = latestTime;
    }

    /** It is quickest with the largest run first. */
    public Entries in(List<Run> runs) {
        for (Run run : runs) {
            read(run);
            if (found.size >= (narrowed ? 2L * limit : limit)) {
                narrow();
            }
        }
        narrow();
        return found;
    }

    private void read(Run run) {
        long enough = (long) found.size + limit;
        try (RunStore.Reader reader = store.new Reader(run)) {
            for (int next = run.seek(from);
                    next < run.blocks() && found.size < enough && run.compareStart(next, lastKey, lastValue) <= 0;
                    next++) {
                codec.unpack(reader.read(next, next + 1), block);
                block.endAt(latestTime);
                int start = Bisection.first(block.size, i -> block.compare(i, from) >= 0);
                int end = Bisection.first(block.size, i -> block.compare(i, lastKey, lastValue) > 0);
                found.addRange(block, start, Math.max(start, end));
                if (texts.isCrowded()) {
                    texts.keepOnly(List.of(found));
                }
            }
        }
    }

    private void narrow() {
        found = found.folded();
        if (found.size >= limit) {
            found.size = limit;
            lastKey = found.keys[limit - 1];
            lastValue = found.values[limit - 1];
            narrowed = true;
        }
    }
}
