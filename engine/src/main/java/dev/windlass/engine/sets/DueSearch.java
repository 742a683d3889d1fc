package dev.windlass.engine.sets;

import dev.windlass.api.Ages;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView.Position;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One call of {@link Sets#findDue}. It goes through all of the sets' sorted runs side by side, a block at a time, and
 * skips the blocks whose {@link DueTimes} show that nothing is due. It never merges one run's entries with another's,
 * which takes most of an ordinary read's time.
 */
public final class DueSearch {
    private static final long UNKNOWN = -1;

    private final RunStore store;
    private final Ages ages;
    private final long fromTime;
    private final long toTime;
    private final BlockCodec codec = new BlockCodec();
    private final Rows found = new Rows(2);
    private Entries block = new Entries();

    /** Caches the age for each text of the present block, indexed by the text's number there. */
    private long[] knownAges = {};

    private long entriesRead;

    public DueSearch(RunStore store, Ages ages, long fromTime, long toTime) {
        this.store = store;
        this.ages = ages;
        this.fromTime = fromTime;
        this.toTime = toTime;
    }

    public Sets.Due in(List<Run> runs, Position from, long lastKey, int limit, int mostEntries) {
        List<Reading> readings =
                runs.stream().map(run -> new Reading(run, from, lastKey)).toList();
        while (true) {
            Reading first = readings.stream()
                    .filter(Reading::hasBlock)
                    .min(Reading.ORDER)
                    .orElse(null);
            if (first == null) {
                return new Sets.Due(placesThrough(lastKey, Long.MAX_VALUE), entriesRead, null);
            }
            boolean hasEnough = entriesRead >= mostEntries || hasFoundBefore(first, limit);
            if (hasEnough && first.run.compareStart(first.next, from.key(), from.value()) > 0) {
                // Stop at the start of this block. No unread block begins earlier, so everything before it has been
                // seen.
                Position next = new Position(first.key(), first.value(), new byte[0]);
                Rows places = next.value() == Long.MIN_VALUE
                        ? placesThrough(next.key() - 1, Long.MAX_VALUE)
                        : placesThrough(next.key(), next.value() - 1);
                return new Sets.Due(places, entriesRead, next);
            }
            first.readBlock();
        }
    }

    /**
     * Tells whether at least {@code limit} found values lie before the next unread block. Others may lie far ahead, since a small
     * run's block spans many blocks of a large run.
     */
    private boolean hasFoundBefore(Reading unread, int limit) {
        return found.size() >= limit
                && IntStream.range(0, found.size())
                                .filter(row -> compare(found, row, unread.key(), unread.value()) < 0)
                                .count()
                        >= limit;
    }

    private Rows placesThrough(long lastKey, long lastValue) {
        Rows places = new Rows(2);
        IntStream.range(0, found.size())
                .filter(row -> compare(found, row, lastKey, lastValue) <= 0)
                .boxed()
                .sorted((row, other) -> compare(found, row, found.get(other, 0), found.get(other, 1)))
                .forEachOrdered(row -> addUnlessLast(places, found.get(row, 0), found.get(row, 1)));
        return places;
    }

    private static void addUnlessLast(Rows places, long key, long value) {
        if (places.isEmpty() || compare(places, places.size() - 1, key, value) != 0) {
            places.add(key, value);
        }
    }

    private static int compare(Rows places, int row, long key, long value) {
        int order = Long.compare(places.get(row, 0), key);
        return order != 0 ? order : Long.compare(places.get(row, 1), value);
    }

    private void unpack(byte[] bytes) {
        if (block.texts.isCrowded()) {
            block = new Entries();
            knownAges = new long[0];
        }
        codec.unpack(bytes, block);
        entriesRead += block.size;
        int known = knownAges.length;
        if (known < block.texts.size()) {
            knownAges = Arrays.copyOf(knownAges, 2 * block.texts.size());
            Arrays.fill(knownAges, known, knownAges.length, UNKNOWN);
        }
    }

    /** Returns when an entry of the block comes due. */
    private long dueTimeOf(int entry) {
        int text = block.textNumbers[entry];
        if (knownAges[text] == UNKNOWN) {
            knownAges[text] = ages.of(block.texts.rows().copyBytes(text));
        }
        long due = (block.ends[entry] >>> 1) + knownAges[text];
        return due < 0 || block.isTombstone(entry) ? Ages.NEVER : due;
    }

    /** How far the search has got in one run. */
    private final class Reading {
        static final Comparator<Reading> ORDER =
                Comparator.comparingLong(Reading::key).thenComparingLong(Reading::value);

        private final Run run;
        private final DueTimes times;
        private final Position from;
        private final long lastKey;
        private int next;

        Reading(Run run, Position from, long lastKey) {
            this.run = run;
            this.from = from;
            this.lastKey = lastKey;
            times = run.dueTimesBy(ages);
            next = run.seek(from.key(), from.value());
            passQuietBlocks();
        }

        boolean hasBlock() {
            return next < run.blocks() && key() <= lastKey;
        }

        long key() {
            return run.firstKeyOf(next);
        }

        long value() {
            return run.firstValueOf(next);
        }

        void readBlock() {
            try (RunStore.Reader reader = store.new Reader(run)) {
                unpack(reader.read(next, next + 1));
            }
            long quietFrom = fromTime;
            long quietTo = Ages.NEVER;
            for (int entry = 0; entry < block.size; entry++) {
                long due = dueTimeOf(entry);
                if (due >= toTime) {
                    quietTo = Math.min(quietTo, due);
                } else if (due >= fromTime) {
                    quietFrom = toTime;
                    if (block.compare(entry, from.key(), from.value()) >= 0) {
                        addUnlessLast(found, block.keys[entry], block.values[entry]);
                    }
                }
            }
            times.note(next++, quietFrom, quietTo);
            passBlocksOfLastFound();
            passQuietBlocks();
        }

        /** Skips the blocks that have only further texts of the value that was found last. There may be thousands. */
        private void passBlocksOfLastFound() {
            int last = found.size() - 1;
            while (last >= 0
                    && run.startsWith(next, found.get(last, 0), found.get(last, 1))
                    && run.startsWith(next + 1, found.get(last, 0), found.get(last, 1))) {
                next++;
            }
        }

        private void passQuietBlocks() {
            while (next < run.blocks() && times.isQuiet(next, fromTime, toTime)) {
                next++;
            }
        }
    }
}
