package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.components.contraction.query.LinkScan.Entry;
import dev.windlass.components.contraction.query.LinkScan.Place;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.contraction.split.Removed;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.LinkReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists an account's links a page at a time. Each round asks its owner, and then the next few other partitions that the
 * owner names as storing some of the links. A cursor is the position of the next link, and a checksum that ties it to
 * one account, one kind and one window.
 */
public final class LinkPages implements LinkReader {
    /**
     * Looks an id up. The answer has its address, whether the link store is complete, and the two fields below, or no row if the
     * account does not exist. A request with a second field also finds a retracted account, as {@link #RETRACTED}.
     */
    private static final Query FIND = new Query("link-owner", Routing.BY_KEY, LinkPages::find);

    private static final int IS_RESTRICTED = 2;
    private static final int FULL_SINCE = 3;

    /**
     * Asks neighbours' owners which links may bind. A request's row has a neighbour, the link's first time, a number and the kind.
     * The answer has the numbers of the links that neither the kind nor the neighbour's cap rules out.
     */
    private static final Query ADMITTED = new Query("admitted-links", Routing.BY_ADDRESS, LinkPages::admitted);

    private static final long RETRACTED = -1;

    /** How many of a hub's other partitions the first round asks. One often fills a page, but a small hub has only a few links in each. */
    private static final int FIRST_PARTITIONS = 4;

    private static final int MAX_PARTITIONS = 64;
    private static final int MAX_ENTRIES_PER_ROUND = 4_096;
    private static final int COUNTED_AT_ONCE = 64 * MAX_ENTRIES_PER_ROUND;

    private final PublishedWindow window;

    public LinkPages(PublishedWindow window) {
        this.window = window;
    }

    public static void declareQueries(Dataflow flow) {
        ForestView.declare(flow, FIND);
        flow.declare(LinkScan.SCAN, ADMITTED, FullPages.PAGE, FullPages.DOUBTFUL_PAGE);
    }

    @Override
    public Optional<Page> links(AccountId account, @Nullable String kind, int limit, @Nullable String cursor) {
        if (limit < 1 || limit > MAX_LINKS) {
            throw new IllegalArgumentException("The limit must be from 1 to " + MAX_LINKS + ", not " + limit);
        }
        Rows found = locate(account);
        if (found.isEmpty()) {
            return Optional.empty();
        }
        LinkScan scan = new LinkScan(window, found.get(0, 0), kind == null ? null : kind.getBytes(UTF_8));
        List<Entry> entries = read(scan, cursor == null ? Place.START : decode(cursor, scan), limit + 1);
        String next = entries.size() > limit ? encode(entries.get(limit).place(), scan) : null;
        return Optional.of(new Page(
                spellOut(entries.subList(0, Math.min(limit, entries.size())), found), next, found.get(0, 1) != 0));
    }

    @Override
    public Optional<Count> count(AccountId account, @Nullable String cursor) {
        Rows found = locate(account);
        if (found.isEmpty()) {
            return Optional.empty();
        }
        LinkScan scan = new LinkScan(window, found.get(0, 0), null);
        Place from = cursor == null ? Place.START : decode(cursor, scan);
        long links = 0;
        while (links < COUNTED_AT_ONCE) {
            List<Entry> entries = read(scan, from, MAX_ENTRIES_PER_ROUND);
            if (entries.size() < MAX_ENTRIES_PER_ROUND) {
                return Optional.of(new Count(links + entries.size(), null));
            }
            links += entries.size() - 1;
            from = entries.getLast().place();
        }
        return Optional.of(new Count(links, encode(from, scan)));
    }

    @Override
    public boolean isRetracted(AccountId account) {
        RowView id = AccountIds.of(account).rows();
        Rows request = new Rows(2);
        request.add(id.get(0, 0), 0);
        request.appendBytesOf(id, 0);
        Rows found = window.ask(FIND, request).getFirst();
        return !found.isEmpty() && found.get(0, 1) == RETRACTED;
    }

    @Override
    public Iterator<List<FullAccount>> fullAccounts() {
        return new FullPages(window, FullPages.PAGE);
    }

    @Override
    public Iterator<List<FullAccount>> doubtfulAccounts() {
        return new FullPages(window, FullPages.DOUBTFUL_PAGE);
    }

    private Rows locate(AccountId account) {
        Rows request = new Rows(1);
        request.addCopy(AccountIds.of(account).rows(), 0);
        return window.ask(FIND, request).getFirst();
    }

    /**
     * Reads at least {@code count} of the account's entries from {@code start} on, or all that are left if those are
     * fewer.
     */
    private static List<Entry> read(LinkScan scan, Place start, int count) {
        List<Entry> entries = new ArrayList<>();
        Optional<Place> from = Optional.of(start);
        for (int partitions = FIRST_PARTITIONS;
                from.isPresent() && entries.size() < count;
                partitions = Math.min(MAX_PARTITIONS, FIRST_PARTITIONS * partitions)) {
            from = readRound(
                    scan, from.get(), Math.min(MAX_ENTRIES_PER_ROUND, count - entries.size()), partitions, entries);
        }
        return entries;
    }

    /**
     * Asks the account's owner and up to {@code partitions} others for their next entries. It adds the entries to
     * {@code out} only as far as all those partitions have been read, and returns the position at which to go on.
     */
    private static Optional<Place> readRound(LinkScan scan, Place from, int limit, int partitions, List<Entry> out) {
        // Ask for one more, since a pointer to another partition takes the place of an entry, and the round must get
        // past it.
        LinkScan.Found own = scan.ask(List.of(Keys.addressPartition(scan.account())), from, limit + 1);
        NavigableMap<Place, Entry> merged = new TreeMap<>();
        List<Place> stops = new ArrayList<>(own.stops());
        List<Integer> marked = new ArrayList<>();
        for (Entry entry : own.entries()) {
            if (!LinkStore.isMark(entry.place().value())) {
                merged.put(entry.place(), entry);
            } else if (marked.size() < partitions) {
                marked.add(LinkStore.partitionIn(entry.place().value()));
            } else {
                stops.add(entry.place());
            }
        }
        if (!marked.isEmpty()) {
            LinkScan.Found spread = scan.ask(marked, from, limit);
            spread.entries().forEach(entry -> merged.merge(entry.place(), entry, Entry::plus));
            stops.addAll(spread.stops());
        }
        Optional<Place> stop = stops.isEmpty() ? Optional.empty() : Optional.of(Collections.min(stops));
        out.addAll(stop.<Map<Place, Entry>>map(merged::headMap).orElse(merged).values());
        return stop;
    }

    private List<DistinctLink> spellOut(List<Entry> entries, Rows account) {
        List<Long> neighbours = entries.stream()
                .map(entry -> LinkStore.neighbourIn(entry.place().value()))
                .distinct()
                .toList();
        Map<Long, AccountId> ids =
                HookReads.askByAddress(window, HookReads.IDS, neighbours, (rows, row) -> AccountId.read(rows, row, 0));
        BitSet binding = binding(entries, account);
        List<DistinctLink> links = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            links.add(new DistinctLink(
                    Objects.requireNonNull(
                            ids.get(LinkStore.neighbourIn(entry.place().value()))),
                    new String(entry.place().kind(), UTF_8),
                    entry.firstTime(),
                    SetsView.isKnown(entry.lastTime()) ? entry.lastTime() : null,
                    binding.get(links.size())));
        }
        return links;
    }

    /** Returns the indices of those of an account's links that bind. {@code account} is the account's answer to {@link #FIND}. */
    private BitSet binding(List<Entry> entries, Rows account) {
        BitSet binding = new BitSet(entries.size());
        if (account.get(0, IS_RESTRICTED) == 0) {
            binding.set(0, entries.size());
            return binding;
        }
        for (int from = 0; from < entries.size(); from += MAX_ENTRIES_PER_ROUND) {
            Rows request = new Rows(3);
            for (int number = from; number < Math.min(entries.size(), from + MAX_ENTRIES_PER_ROUND); number++) {
                Entry entry = entries.get(number);
                if (Binding.admitsBy(account.get(0, FULL_SINCE), entry.firstTime())) {
                    request.add(LinkStore.neighbourIn(entry.place().value()), entry.firstTime(), number);
                    request.appendBytes(entry.place().kind(), 0, entry.place().kind().length);
                }
            }
            for (Rows answer : request.isEmpty() ? List.<Rows>of() : window.ask(ADMITTED, request)) {
                IntStream.range(0, answer.size()).forEach(row -> binding.set((int) answer.get(row, 0)));
            }
        }
        return binding;
    }

    private static Rows admitted(Rows request, PartitionView state) {
        Binding binding = Binding.of(state);
        Rows answer = new Rows(1);
        for (int row = 0; row < request.size(); row++) {
            if (binding.mayBind(request, row)
                    && binding.admits(Keys.addressIndex(request.get(row, 0)), request.get(row, 1))) {
                answer.add(request.get(row, 2));
            }
        }
        return answer;
    }

    private String encode(Place place, LinkScan scan) {
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES + place.kind().length);
        return cursorsOf(scan)
                .encode(out.putLong(place.value()).put(place.kind()).array());
    }

    private Place decode(String cursor, LinkScan scan) {
        ByteBuffer in = cursorsOf(scan)
                .decode(cursor)
                .filter(place -> place.remaining() >= Long.BYTES)
                .orElseThrow(this::invalidCursor);
        long value = in.getLong();
        byte[] kind = new byte[in.remaining()];
        in.get(kind);
        return new Place(value, kind);
    }

    private Cursors cursorsOf(LinkScan scan) {
        return new Cursors(ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
                .putLong(window.window())
                .putLong(scan.account())
                .putInt(Arrays.hashCode(scan.kind()))
                .array());
    }

    private IllegalArgumentException invalidCursor() {
        return new IllegalArgumentException("The cursor is not one of this account and kind in window "
                + window.window() + ". Pass the previous page's 'next' as it is, and name that page's window");
    }

    private static Rows find(Rows request, PartitionView state) {
        int slot = state.table(Forest.ACCOUNTS).find(request.get(0, 0), request.bytes(), 0, request.bytesLength(0));
        Rows answer = new Rows(FULL_SINCE + 1);
        if (Nodes.of(state.table(Forest.ACCOUNTS), slot) != KeyedRows.ABSENT) {
            Binding binding = Binding.of(state);
            answer.add(
                    Keys.address(state.partition(), slot),
                    LinkStore.isComplete(state.sets(LinkStore.LINKS)) ? 1 : 0,
                    binding.isRestricted() ? 1 : 0,
                    binding.fullSince(slot));
        } else if (request.width() > 1
                && (RetractedIds.has(state, AccountId.read(request, 0, 0))
                        || (slot != KeyedRows.ABSENT && Removed.isRetracted(state, slot)))) {
            answer.add(0, RETRACTED);
        }
        return answer;
    }
}
