package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.common.RingTags;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.contraction.store.SizeList;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.read.RingReader.Order;
import dev.windlass.components.read.RingReader.Ring;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the largest and the fastest-growing rings in the {@link SizeIndex}. Each partition offers its own first few. */
final class TopRings {

    /**
     * The queries by size and by growth take (0, limit, largest size). They answer with rows of (label, size, growth, bytes of the
     * label), with the {@link RingTags}.
     */
    static final Query BY_SIZE = new Query(
            "top-by-size",
            Routing.BY_ADDRESS,
            (request, state) -> new TopRings(state).bySize(request.get(0, 1), request.get(0, 2)));

    static final Query BY_GROWTH = new Query(
            "top-by-growth",
            Routing.BY_ADDRESS,
            (request, state) -> new TopRings(state).byGrowth(request.get(0, 1), request.get(0, 2)));

    /** Takes roots' addresses, and answers with rows like those of {@link #BY_SIZE}. */
    static final Query OF_ROOTS =
            new Query("rings-of-roots", Routing.BY_ADDRESS, (request, state) -> new TopRings(state).describe(request));

    private final PartitionView state;
    private final TableView accounts;
    private final TableView labelTexts;
    private final TableView sizes;
    private final ArchiveView entries;
    private final int firstEntryOfWindow;
    private final Rows answer = new Rows(4);

    private TopRings(PartitionView state) {
        this.state = state;
        accounts = state.table(Forest.ACCOUNTS);
        labelTexts = state.table(AccountLayout.LABEL_TEXTS);
        sizes = state.table(SizeIndex.SIZES);
        entries = state.archive(SizeIndex.ENTRIES);
        firstEntryOfWindow = state.archiveBefore(SizeIndex.ENTRIES).size();
    }

    static Ring ringIn(Rows answer, int row) {
        int labelBytes = (int) answer.get(row, 3);
        return new Ring(
                RingTags.labelIn(answer, row, 0, labelBytes),
                answer.get(row, 1),
                answer.get(row, 2),
                RingTags.read(answer, row, labelBytes));
    }

    static List<Ring> read(PublishedWindow window, Order order, int limit, long maxSize) {
        Rows request = new Rows(3);
        request.add(0, limit, maxSize);
        int field = order == Order.SIZE ? 1 : 2;
        Comparator<Ring> ranking = Comparator.comparingLong(order == Order.SIZE ? Ring::size : Ring::growth);
        PriorityQueue<Ring> top = new PriorityQueue<>(ranking);
        long threshold = 0;
        for (Rows answer : window.askAll(order == Order.SIZE ? BY_SIZE : BY_GROWTH, request)) {
            for (int row = 0; row < answer.size(); row++) {
                if (answer.get(row, field) > threshold) {
                    top.add(ringIn(answer, row));
                    if (top.size() > limit) {
                        Ring dropped = top.remove();
                        threshold = order == Order.SIZE ? dropped.size() : dropped.growth();
                    }
                }
            }
        }
        List<Ring> rings = new ArrayList<>(top);
        rings.sort(ranking.reversed().thenComparing(Ring::label));
        return rings;
    }

    private Rows bySize(long limit, long maxSize) {
        int[] largestFirst = IntStream.range(0, sizes.size())
                .filter(slot -> sizes.get(slot, SizeIndex.ROOTS) > 0 && sizes.get(slot, 0) <= maxSize)
                .boxed()
                .sorted(Comparator.comparingLong(slot -> -sizes.get(slot, 0)))
                .mapToInt(Integer::intValue)
                .toArray();
        // List each root once. A ring that has shrunk and grown again may have two entries for the same size.
        Set<Integer> listed = new HashSet<>();
        for (int slot : largestFirst) {
            long end = Math.min(limit, answer.size() + sizes.get(slot, SizeIndex.ROOTS));
            var list = new SizeList(accounts, entries, state.archive(SizeList.GAPS), sizes.get(slot, SizeIndex.HEAD));
            while (answer.size() < end) {
                int entry = list.nextCurrent();
                if (listed.add(rootOf(entry))) {
                    add(rootOf(entry), entry >= firstEntryOfWindow ? entries.get(entry, 1) : 0);
                }
            }
        }
        return answer;
    }

    private Rows byGrowth(long limit, long maxSize) {
        PriorityQueue<Grown> top = new PriorityQueue<>(Comparator.comparingLong(Grown::growth));
        long threshold = 0;
        for (int entry = firstEntryOfWindow; entry < entries.size(); entry++) {
            if (hasGrown(accounts, entries, entry, threshold, maxSize)) {
                top.add(new Grown(rootOf(entry), entries.get(entry, 1)));
                if (top.size() > limit) {
                    threshold = top.remove().growth;
                }
            }
        }
        top.forEach(grown -> add(grown.root, grown.growth));
        return answer;
    }

    /**
     * Tells whether an entry of this window is that of a ring which has grown by more than {@code growthToBeat}, and is no larger
     * than {@code maxSize}.
     */
    static boolean hasGrown(TableView accounts, ArchiveView entries, int entry, long growthToBeat, long maxSize) {
        return entries.get(entry, 1) > growthToBeat
                && entries.get(entry, 2) <= maxSize
                && SizeIndex.isCurrent(accounts, entries, entry);
    }

    private Rows describe(Rows request) {
        KeyedRows growths = new KeyedRows(2);
        for (int row = 0; row < request.size(); row++) {
            growths.insert(Keys.addressIndex(request.get(row, 0)));
        }
        // Keep the growth from each root's last entry in this window, which replaces its earlier ones.
        for (int entry = firstEntryOfWindow; entry < entries.size(); entry++) {
            int wanted = growths.find(rootOf(entry));
            if (wanted != KeyedRows.ABSENT) {
                growths.set(wanted, 1, entries.get(entry, 1));
            }
        }
        for (int row = 0; row < growths.size(); row++) {
            add((int) growths.get(row, 0), growths.get(row, 1));
        }
        return answer;
    }

    private int rootOf(int entry) {
        return SizeIndex.rootOf(entries, entry);
    }

    private void add(int root, long growth) {
        int row = Forest.LAYOUT.addLabel(accounts, labelTexts, root, answer);
        answer.set(row, 1, Forest.size(accounts, root));
        answer.set(row, 2, growth);
        answer.set(row, 3, answer.bytesLength(row));
        TagBook.OF_RINGS.in(state).appendTo(answer, root);
    }

    private record Grown(int root, long growth) {}
}
