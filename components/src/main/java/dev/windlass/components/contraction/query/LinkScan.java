package dev.windlass.components.contraction.query;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.LAST_TIME;
import static dev.windlass.api.SetsView.VALUE;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks partitions for the entries that their {@link LinkStore}s have of one account.
 *
 * @param kind the only kind of link that is wanted, or null for all
 */
record LinkScan(PublishedWindow window, long account, byte @Nullable [] kind) {
    /**
     * Reads entries of one account. A request has the fields below, and as its bytes the kind to start at and then the
     * wanted kind. The answer has rows as in {@link SetsView}, with {@link #ENTRY} or {@link #STOP} in place of the
     * key.
     */
    static final Query SCAN = new Query("link-scan", Routing.BY_ADDRESS, LinkScan::scan);

    private static final int ACCOUNT = 1;
    private static final int FROM_VALUE = 2;
    private static final int FROM_LENGTH = 3;
    private static final int LIMIT = 4;
    private static final int HAS_KIND = 5;

    private static final long ENTRY = 0;

    /**
     * Stands in place of the key in an answer's last row, if that row is no entry but the position at which the
     * partition stopped.
     */
    private static final long STOP = 1;

    /**
     * The most entries that a partition reads in one call while it skips other kinds and removed links. That takes a
     * few milliseconds.
     */
    private static final int FILTERED_ENTRIES = 32_768;

    /**
     * A position among an account's entries in the link store, which are sorted by value (the neighbour) and then by
     * kind.
     */
    record Place(long value, byte[] kind) implements Comparable<Place> {
        static final Place START = new Place(LinkStore.markOf(0), new byte[0]);

        @Override
        public int compareTo(Place other) {
            return value == other.value ? Arrays.compareUnsigned(kind, other.kind) : Long.compare(value, other.value);
        }
    }

    /** One entry of the link store. Its {@code lastTime} may be {@linkplain SetsView#isKnown unknown}. */
    record Entry(Place place, long firstTime, long lastTime) {
        Entry plus(Entry other) {
            boolean known = SetsView.isKnown(lastTime) && SetsView.isKnown(other.lastTime);
            return new Entry(
                    place,
                    Math.min(firstTime, other.firstTime),
                    known ? Math.max(lastTime, other.lastTime) : Math.min(lastTime, other.lastTime));
        }
    }

    /**
     * What some partitions have answered. {@code stops} has the position of each that stopped early. The entries are
     * complete up to the earliest of those.
     */
    record Found(List<Entry> entries, List<Place> stops) {}

    /**
     * Asks each partition for about {@code limit} entries, starting at {@code from}. If the neighbour's partition at
     * that position stores some of the account's links, the owner also returns the entry that says so.
     */
    Found ask(Collection<Integer> partitions, Place from, int limit) {
        Rows request = new Rows(HAS_KIND + 1);
        for (int partition : partitions) {
            int row = request.add(Keys.address(partition, 0), account, from.value, from.kind.length);
            request.set(row, LIMIT, limit);
            request.appendBytes(from.kind, 0, from.kind.length);
            if (kind != null) {
                request.set(row, HAS_KIND, 1);
                request.appendBytes(kind, 0, kind.length);
            }
        }
        Found found = new Found(new ArrayList<>(), new ArrayList<>());
        for (Rows answer : window.ask(SCAN, request)) {
            for (int row = 0; row < answer.size(); row++) {
                Place place = new Place(answer.get(row, VALUE), answer.copyBytes(row));
                if (answer.get(row, SetsView.KEY) == STOP) {
                    found.stops.add(place);
                } else {
                    found.entries.add(new Entry(place, answer.get(row, FIRST_TIME), answer.get(row, LAST_TIME)));
                }
            }
        }
        return found;
    }

    private static Rows scan(Rows request, PartitionView state) {
        SetsView links = state.sets(LinkStore.LINKS);
        long key = LinkStore.keyOf(request.get(0, ACCOUNT), state.partition());
        long fromValue = request.get(0, FROM_VALUE);
        byte[] bytes = request.copyBytes(0);
        int fromLength = (int) request.get(0, FROM_LENGTH);
        byte[] kind = request.get(0, HAS_KIND) == 0 ? null : Arrays.copyOfRange(bytes, fromLength, bytes.length);
        int limit = (int) request.get(0, LIMIT);
        Rows answer = new Rows(SetsView.WIDTH);
        if (!LinkStore.isMark(fromValue) && Keys.addressPartition(request.get(0, ACCOUNT)) == state.partition()) {
            addMark(links, key, LinkStore.markOf(LinkStore.partitionIn(fromValue)), answer);
        }
        SetsView.Position from = new SetsView.Position(key, fromValue, Arrays.copyOf(bytes, fromLength));
        int toRead = limit + 1;
        Rows entries = links.read(from, key, toRead);
        if (entries.size() == toRead && !areAllWanted(entries, kind)) {
            toRead = Math.max(toRead, FILTERED_ENTRIES);
            entries = links.read(from, key, toRead);
        }
        for (int row = 0, taken = 0; row < entries.size(); row++) {
            if (taken == limit || row == toRead - 1) {
                answer.set(answer.addCopy(entries, row), SetsView.KEY, STOP);
                break;
            }
            if (isWanted(entries, row, kind)) {
                answer.set(answer.addCopy(entries, row), SetsView.KEY, ENTRY);
                taken++;
            }
        }
        return answer;
    }

    private static boolean areAllWanted(Rows entries, byte @Nullable [] kind) {
        return IntStream.range(0, entries.size()).allMatch(row -> isWanted(entries, row, kind));
    }

    private static boolean isWanted(Rows entries, int row, byte @Nullable [] kind) {
        return entries.get(row, FIRST_TIME) != SetsView.REMOVED
                && (kind == null || LinkStore.isMark(entries.get(row, VALUE)) || hasKind(entries, row, kind));
    }

    private static void addMark(SetsView links, long key, long mark, Rows answer) {
        Rows first = links.read(new SetsView.Position(key, mark, new byte[0]), key, 1);
        if (!first.isEmpty() && first.get(0, VALUE) == mark) {
            answer.add(ENTRY, mark);
        }
    }

    private static boolean hasKind(Rows entries, int row, byte[] kind) {
        int start = entries.bytesOffset(row);
        return Arrays.equals(entries.bytes(), start, start + entries.bytesLength(row), kind, 0, kind.length);
    }
}
