package dev.windlass.components.contraction.store;

import static dev.windlass.api.SetsView.KEY;
import static dev.windlass.api.SetsView.LAST_VALUE;
import static dev.windlass.api.SetsView.LIMIT;
import static dev.windlass.api.SetsView.VALUE;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reads the entries that one <em>pair</em> of a key and a value has in the {@link LinkStore}, in little heap. It has one for each kind
 * of link, and so may have millions.
 */
public final class Kinds {
    private static final int FIRST_READ = 64;
    private static final int ENTRIES_PER_READ = 4_096;

    /** A further read for some wanted kinds takes about a block of the store, since a shorter one would cost as much. */
    private static final int ENTRIES_PER_FURTHER_READ = 1_024;

    public interface Finder {
        /** Receives a row of the entry that is wanted at this index. */
        void found(int wanted, Rows entries, int row);
    }

    /** Some consecutive wanted entries of one pair, and how many entries to read from the first of them on. */
    private record Search(int from, int to, int limit) {}

    private Kinds() {}

    /**
     * Passes a pair's entries from a position on to {@code goesOn}, some at a time, until that returns false. The view must show each
     * entry once.
     */
    public static void scan(SetsView links, Position start, Predicate<Rows> goesOn) {
        Position from = start;
        for (int limit = FIRST_READ; ; limit = Math.min(ENTRIES_PER_READ, 4 * limit)) {
            Rows range = new Rows(SetsView.WIDTH, 1);
            addRange(range, from, limit);
            Rows entries = links.readEach(range);
            if (!goesOn.test(entries) || entries.size() < limit) {
                return;
            }
            from = Position.after(entries, limit - 1);
        }
    }

    /** Tells whether a pair has an entry from a position on that is not removed. */
    public static boolean isAnyLeft(SetsView links, Position start) {
        boolean[] isLeft = {false};
        scan(links, start, entries -> {
            isLeft[0] = IntStream.range(0, entries.size())
                    .anyMatch(row -> entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED);
            return !isLeft[0];
        });
        return isLeft[0];
    }

    /** Looks up the entries at exactly these positions, which must be in the store's order and distinct. */
    public static void find(SetsView links, List<Position> wanted, Finder finder) {
        Deque<Search> open = new ArrayDeque<>();
        for (int from = 0, to = 0; from < wanted.size(); from = to) {
            while (to < wanted.size()
                    && wanted.get(to).key() == wanted.get(from).key()
                    && wanted.get(to).value() == wanted.get(from).value()) {
                to++;
            }
            open.add(new Search(from, to, Math.min(ENTRIES_PER_READ, to - from)));
        }
        while (!open.isEmpty()) {
            List<Search> some = new ArrayList<>();
            for (int entries = 0; !open.isEmpty() && entries < ENTRIES_PER_READ; entries += some.getLast().limit) {
                some.add(open.remove());
            }
            read(links, wanted, some, finder).reversed().forEach(open::addFirst);
        }
    }

    /** Does one read for some searches, and returns what is left of them. */
    private static List<Search> read(SetsView links, List<Position> wanted, List<Search> searches, Finder finder) {
        Rows ranges = new Rows(SetsView.WIDTH, searches.size());
        searches.forEach(search -> addRange(ranges, wanted.get(search.from), search.limit));
        Rows entries = links.readEach(ranges);
        List<Search> left = new ArrayList<>();
        int row = 0;
        for (Search search : searches) {
            Position pair = wanted.get(search.from);
            int first = row;
            int next = search.from;
            for (;
                    row < entries.size()
                            && entries.get(row, KEY) == pair.key()
                            && entries.get(row, VALUE) == pair.value();
                    row++) {
                while (next < search.to && compare(wanted.get(next), entries, row) < 0) {
                    next++;
                }
                if (next < search.to && compare(wanted.get(next), entries, row) == 0) {
                    finder.found(next, entries, row);
                }
            }
            if (row - first >= search.limit && next < search.to) {
                next += compare(wanted.get(next), entries, row - 1) == 0 ? 1 : 0;
                if (next < search.to) {
                    left.add(new Search(next, search.to, ENTRIES_PER_FURTHER_READ));
                }
            }
        }
        return left;
    }

    private static void addRange(Rows ranges, Position from, int limit) {
        int range = ranges.add(from.key(), from.value());
        ranges.set(range, LAST_VALUE, from.value());
        ranges.set(range, LIMIT, limit);
        ranges.appendBytes(from.bytes(), 0, from.bytes().length);
    }

    private static int compare(Position wanted, Rows entries, int row) {
        int start = entries.bytesOffset(row);
        return Arrays.compareUnsigned(
                wanted.bytes(), 0, wanted.bytes().length, entries.bytes(), start, start + entries.bytesLength(row));
    }
}
