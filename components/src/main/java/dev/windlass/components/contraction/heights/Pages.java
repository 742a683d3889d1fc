package dev.windlass.components.contraction.heights;

import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Kinds;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads pages of many accounts' links from one partition's {@link LinkStore}, in the store's order. It is valid for one call of a loop. */
final class Pages {
    /** The cursor that requests an account's first page of links. {@link #END} says that there is no further page. */
    static final long FIRST = 0;

    static final long END = -1;

    static final int MOST_ENTRIES = 1 << 14;

    /** If most links on a page were removed ones, the next page is this many times as long, to get past them quickly. */
    private static final int SPARSE_GROWTH = 16;

    private final int partition;
    private final SetsView links;
    private final Binding binding;
    private final boolean needsEarliest;
    private final List<Request> requests = new ArrayList<>();

    /** The {@linkplain #earliestOf earliest entry} of each key and value that has had too many kinds for a page. */
    private final Map<List<Long>, Rows> crowded = new HashMap<>();

    private record Request(long key, long cursor, int limit, int tag) {}

    interface Reader {
        /** Receives the page that was requested with {@code tag}. It may request more pages. */
        void take(int tag, Page page);
    }

    /** Some consecutive entries of one account's links. A page never ends between two kinds of link to the same neighbour. If those are too many for it, it has only {@linkplain #earliestOf the earliest}. */
    final class Page {
        final Rows entries;
        final int from;
        final int to;

        /** The cursor of the next page, or {@link #END}. */
        final long next;

        private final int limit;

        /** Creates the page of a neighbour with too many kinds of link. */
        private Page(Rows earliest, long value, int limit) {
            entries = earliest;
            from = 0;
            to = earliest.size();
            this.limit = limit;
            next = value + 1;
        }

        private Page(Rows entries, int from, int available, int limit) {
            this.entries = entries;
            this.from = from;
            this.limit = limit;
            int end = from + Math.min(available, limit);
            next = available < limit ? END : entries.get(end - 1, SetsView.VALUE);
            while (end > from && entries.get(end - 1, SetsView.VALUE) == next) {
                end--;
            }
            to = end;
        }

        int nextLimit() {
            long left = IntStream.range(from, to).filter(this::isLeft).count();
            return Math.min(MOST_ENTRIES, limit * (left < (to - from) / 2 ? SPARSE_GROWTH : 2));
        }

        boolean isLeft(int entry) {
            return timeOf(entry) != SetsView.REMOVED;
        }

        /** Tells whether an entry is no link but a <em>mark</em>, which says that another partition stores more of the account's links. */
        boolean isMark(int entry) {
            return isLeft(entry) && LinkStore.isMark(entries.get(entry, SetsView.VALUE));
        }

        /**
         * Tells whether an entry is a link that is not removed, was first seen before {@code before}, and is of a kind that may
         * bind. The neighbour's owner still has to check it against the caps.
         */
        boolean mayBind(int entry, long before) {
            return isLeft(entry) && !isMark(entry) && timeOf(entry) < before && binding.mayBind(entries, entry);
        }

        long neighbourOf(int entry) {
            return LinkStore.neighbourIn(entries.get(entry, SetsView.VALUE));
        }

        /**
         * For an entry that {@linkplain #isMark points to another partition} with more of the account's links, returns
         * an address in that partition.
         */
        long placeOf(int entry) {
            return entries.get(entry, SetsView.VALUE);
        }

        long timeOf(int entry) {
            return entries.get(entry, SetsView.FIRST_TIME);
        }
    }

    /**
     * Creates a reader for a search or a flood, to which the links that the retractions in {@code cut} remove appear as removed. Those
     * may miss a link, so of very many kinds it looks only at the first that may bind.
     */
    Pages(LoopPhase phase, int partition, Cut cut) {
        this(phase, partition, cut, /* needsEarliest= */ false);
    }

    /** With {@code needsEarliest} it looks at all kinds of a link, however many there are. */
    Pages(LoopPhase phase, int partition, Cut cut, boolean needsEarliest) {
        this.needsEarliest = needsEarliest;
        this.partition = partition;
        links = LinksLeft.view(phase, cut);
        binding = Binding.of(phase);
    }

    void request(long account, long cursor, int limit, int tag) {
        requests.add(new Request(LinkStore.keyOf(account, partition), cursor, limit, tag));
    }

    /** Serves all requests. Those for the same page share one read. */
    void read(Reader reader) {
        while (!requests.isEmpty()) {
            requests.sort(Comparator.comparingLong(Request::key).thenComparingLong(Request::cursor));
            List<Request> sorted = List.copyOf(requests);
            requests.clear();
            for (int done = 0; done < sorted.size(); ) {
                done = readSome(sorted, done, reader);
            }
        }
    }

    /**
     * Serves the sorted requests from {@code first} on with one read of the store, and returns the index of the next. That read
     * allows one range for each account, so a request for another page of the same account is queued again.
     */
    private int readSome(List<Request> sorted, int first, Reader reader) {
        Rows ranges = new Rows(SetsView.LIMIT + 1);
        List<Request> served = new ArrayList<>();
        int next = first;
        for (long most = 0; next < sorted.size() && most < MOST_ENTRIES; next++) {
            Request request = sorted.get(next);
            int last = ranges.size() - 1;
            if (last < 0 || ranges.get(last, SetsView.KEY) != request.key) {
                last = ranges.add(request.key, request.cursor, Long.MAX_VALUE);
            } else if (ranges.get(last, SetsView.VALUE) != request.cursor) {
                requests.add(request);
                continue;
            }
            long more = Math.max(0, request.limit - ranges.get(last, SetsView.LIMIT));
            ranges.set(last, SetsView.LIMIT, ranges.get(last, SetsView.LIMIT) + more);
            most += more;
            served.add(request);
        }
        Rows entries = links.readEach(ranges);
        int from = 0;
        int to = 0;
        for (int index = 0; index < served.size(); index++) {
            Request request = served.get(index);
            if (index == 0 || served.get(index - 1).key != request.key) {
                from = to;
                while (to < entries.size() && entries.get(to, SetsView.KEY) == request.key) {
                    to++;
                }
            }
            Page page = new Page(entries, from, to - from, request.limit);
            if (page.next != END && page.to == page.from) {
                page = new Page(
                        crowded.computeIfAbsent(List.of(request.key, page.next), this::earliestOf),
                        page.next,
                        request.limit);
            }
            reader.take(request.tag, page);
        }
        return next;
    }

    /**
     * Returns the entry that stands for all kinds of link of a key and a value, if any is left. That is the earliest that may bind,
     * which binds if any does, or else the earliest of the others, which keeps both accounts in existence.
     */
    private Rows earliestOf(List<Long> pair) {
        Rows earliest = new Rows(SetsView.WIDTH, 1);
        List<Position> binds = binding.kinds().stream()
                .map(kind -> new Position(pair.get(0), pair.get(1), kind))
                .toList();
        Kinds.find(links, binds, (_, entries, entry) -> keepIfEarlier(entries, entry, earliest));
        if (binds.isEmpty() || (earliest.isEmpty() && needsEarliest)) {
            Kinds.scan(links, new Position(pair.get(0), pair.get(1), new byte[0]), entries -> {
                IntStream.range(0, entries.size()).forEach(entry -> keepIfEarlier(entries, entry, earliest));
                return needsEarliest || earliest.isEmpty();
            });
        }
        return earliest;
    }

    private static void keepIfEarlier(Rows entries, int entry, Rows earliest) {
        long time = entries.get(entry, SetsView.FIRST_TIME);
        if (time != SetsView.REMOVED && (earliest.isEmpty() || time < earliest.get(0, SetsView.FIRST_TIME))) {
            earliest.truncate(0);
            earliest.addCopy(entries, entry);
        }
    }
}
