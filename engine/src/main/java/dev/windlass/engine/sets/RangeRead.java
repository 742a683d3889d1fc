package dev.windlass.engine.sets;

import dev.windlass.api.Sets;
import dev.windlass.api.SetsView;
import dev.windlass.engine.page.Bisection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of the first values of some ranges from the sets' sorted runs. It reads one run after the other.
 * Once a range has enough values, further runs are read only up to the last of those.
 */
public final class RangeRead {
    /** A read sorts what it has found, to learn where it can stop, only once that is this many times the ranges' limits. */
    private static final int EXCESS = 3;

    private final RunStore store;
    private final List<Range> ranges;
    private final Sight sight;
    private final BlockCodec codec = new BlockCodec();
    private final Texts texts = new Texts();
    private final Entries block = new Entries(texts);
    private Entries found = new Entries(texts);
    private int unpacked;
    private boolean hasCutSpans;
    /** Reads the current block key by key. Null if the whole block is unpacked. */
    private @Nullable KeysOfBlock byKey;

    /**
     * What a read sees of the runs.
     *
     * @param latestTime entries that were added later are left out
     * @param tombstonesThrough for each lane, tombstones later than this time are left out
     * @param openThrough {@linkplain Sets#removeOpenly open} tombstones up to this time are seen even so
     * @param bounds how a span that continues past {@code latestTime} is shown: as ending at that time, marked as a bound, or else
     *     as ending at its first time
     */
    public record Sight(long latestTime, long[] tombstonesThrough, long openThrough, Folding folding, boolean bounds) {
        public Sight(long latestTime, long[] tombstonesThrough, Folding folding, boolean bounds) {
            this(latestTime, tombstonesThrough, 0, folding, bounds);
        }
    }

    /** One range to read. Its end moves closer during a read, once enough values have been found. */
    public static final class Range {
        private final SetsView.Position from;
        private final int limit;
        private long lastKey;
        private long lastValue;

        /** The last text of {@link #lastValue} that is wanted, or null for all. Without it, every run would give the whole limit. */
        private byte @Nullable [] lastText;

        public Range(SetsView.Position from, long lastKey, long lastValue, int limit) {
            if (limit < 1) {
                throw new IllegalArgumentException("A read of sets cannot have a limit of " + limit);
            }
            this.from = from;
            this.lastKey = lastKey;
            this.lastValue = lastValue;
            this.limit = limit;
        }

        private boolean isOneKey() {
            return from.key() == lastKey;
        }

        private void endAt(Entries entries, int index) {
            lastKey = entries.keys[index];
            lastValue = entries.values[index];
            lastText = entries.texts.rows().copyBytes(entries.textNumbers[index]);
        }

        private boolean endsBefore(Entries entries, int index) {
            int order = entries.compare(index, lastKey, lastValue);
            return (order != 0 || lastText == null)
                    ? order > 0
                    : entries.texts.compare(entries.textNumbers[index], lastText, 0, lastText.length) > 0;
        }

        private boolean isBefore(Range next) {
            return lastKey == next.from.key() ? lastValue < next.from.value() : lastKey < next.from.key();
        }
    }

    public RangeRead(RunStore store, List<Range> ranges, Sight sight) {
        for (int next = 1; next < ranges.size(); next++) {
            if (!ranges.get(next - 1).isBefore(ranges.get(next))) {
                throw new IllegalArgumentException("The ranges of a read of sets must be in order and apart");
            }
        }
        this.store = store;
        this.ranges = ranges;
        this.sight = sight;
    }

    /** Reads the ranges from the given runs. That is quickest with the largest run first. */
    public Entries in(List<Run> runs) {
        long tooMany = EXCESS * ranges.stream().mapToLong(range -> range.limit).sum();
        KeyFilter.update(store, runs);
        for (Run run : runs) {
            unpacked = -1;
            KeyFilter filter = run.filter;
            try (RunStore.Reader reader = store.new Reader(run)) {
                for (Range range : ranges) {
                    if (filter == null || !range.isOneKey() || filter.mayHave(range.lastKey)) {
                        read(run, reader, range);
                    }
                }
            }
            if (found.size > tooMany) {
                narrow(new Folding(new long[Sets.LANES], new long[0], Long.MAX_VALUE));
                tooMany = Math.max(tooMany, (long) EXCESS * found.size);
            }
        }
        narrow(sight.folding);
        return found;
    }

    /** Tells whether the read has met a span that goes on beyond the latest time. */
    public boolean hasCutSpans() {
        return hasCutSpans;
    }

    private void read(Run run, RunStore.Reader reader, Range range) {
        int values = 0;
        for (int next = reader.seek(range.from);
                next < run.blocks() && run.compareStart(next, range.lastKey, range.lastValue) <= 0;
                next++) {
            unpack(run, reader, next, range);
            int start = Bisection.first(block.size, i -> block.compare(i, range.from) >= 0);
            for (int i = start; i < block.size; i++) {
                if (range.endsBefore(block, i)) {
                    return;
                }
                if (take(i) && (values == 0 || !found.isSameValue(found.size - 2, found.size - 1))) {
                    values++;
                    if (values > range.limit) {
                        found.size--;
                        return;
                    } else if (values == range.limit) {
                        range.endAt(block, i);
                    }
                }
            }
        }
    }

    private void unpack(Run run, RunStore.Reader reader, int number, Range range) {
        boolean isOneKey = range.isOneKey();
        if (unpacked != number || (byKey != null && !isOneKey)) {
            if (texts.isCrowded()) {
                texts.keepOnly(List.of(found));
            }
            byte[] bytes = reader.read(number, number + 1);
            byKey = isOneKey ? new KeysOfBlock(bytes, texts) : null;
            block.size = 0;
            if (isOneKey) {
                run.keyReads++;
            } else {
                codec.unpack(bytes, block);
            }
            unpacked = number;
        }
        if (byKey != null && (block.size == 0 || block.keys[0] != range.lastKey)) {
            byKey.unpack(range.lastKey, block);
        }
    }

    /** Takes an entry of the block if the read's {@link Sight} includes it, and tells whether it does. */
    private boolean take(int index) {
        boolean isSpan = !block.isTombstone(index);
        if (isSpan
                ? block.firsts[index] > sight.latestTime
                : !block.isTombstoneThrough(index, sight.tombstonesThrough)
                        && !block.isOpenTombstoneThrough(index, sight.openThrough)) {
            return false;
        }
        found.reserve(1);
        found.addReserved(block, index);
        if (isSpan && block.ends[index] >>> 1 > sight.latestTime) {
            found.ends[found.size - 1] = sight.bounds ? sight.latestTime << 1 | 1 : block.firsts[index] << 1;
            hasCutSpans = true;
        }
        return true;
    }

    /** Sorts and {@linkplain Folding joins} what was found, and keeps only each range's first values. */
    private void narrow(Folding folding) {
        found = found.folded(folding);
        int end = found.size;
        int next = 0;
        found.size = 0;
        for (Range range : ranges) {
            while (next < end && found.compare(next, range.from) < 0) {
                next++;
            }
            for (int values = 0; next < end && !range.endsBefore(found, next); next++) {
                values += values == 0 || !found.isSameValue(found.size - 1, next) ? 1 : 0;
                if (values > range.limit) {
                    break;
                } else if (values == range.limit) {
                    range.endAt(found, next);
                }
                found.addReserved(found, next);
            }
        }
    }
}
