package dev.windlass.components.contraction.export;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.KEY;
import static dev.windlass.api.SetsView.VALUE;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.query.LinkPages;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.link.AccountId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads a window's links, its accounts without a link, and its tags, a partition and a page at a time. */
public record GraphExport(PublishedWindow window) {
    /**
     * Reads a page of accounts without a link here, from a slot on. Each row has an id, and whether other partitions may store links
     * of it. The last row has the next slot.
     */
    private static final Query UNLINKED = new Query("export-unlinked", Routing.BY_ADDRESS, GraphExport::unlinked);

    /**
     * Reads a page of the tags that were changed by hand, from a row on. Each row has an id, the tags added and the tags removed.
     * The last row says where to go on.
     */
    private static final Query MARKS = new Query("export-marks", Routing.BY_ADDRESS, GraphExport::marks);

    /** Asks a partition for each tag's number and name. */
    private static final Query NAMES = new Query("export-tag-names", Routing.BY_ADDRESS, GraphExport::names);

    /** Answers with one row if a partition's link store has every link since the cluster's first, and otherwise with none. */
    private static final Query COMPLETE = new Query("export-complete", Routing.BY_ADDRESS, GraphExport::complete);

    private static final int PAGE_ROWS = 8_192;
    private static final long END = -1;

    /**
     * How many entries of an account are read to see whether it has a link. A few may be removed links or pointers to other
     * partitions, but rarely all.
     */
    private static final int FIRST_ENTRIES = 4;

    /** The latest change by hand of one tag of an id: it was added if {@code added}, and otherwise removed. */
    public record TagMark(AccountId account, String tag, boolean added) {}

    public static void declareIn(Dataflow flow) {
        ForestView.declare(flow, DistinctLinks.IDS, UNLINKED, MARKS, NAMES);
        flow.declare(DistinctLinks.PAGE, DistinctLinks.PARTS, COMPLETE);
    }

    /** Tells whether the link store has every link since the cluster's first. It may not if an early release created the cluster. */
    public boolean hasAllLinks() {
        return !ask(COMPLETE, 0, 0).isEmpty();
    }

    public void readLinks(int partition, Consumer<List<DistinctLinks.Sighted>> pages) {
        DistinctLinks.read(window, partition, pages);
    }

    /** Passes a partition's accounts that have no link left to {@code pages}, a page at a time. */
    public void readUnlinked(int partition, Consumer<List<AccountId>> pages) {
        LinkPages links = new LinkPages(window);
        forEachPage(UNLINKED, partition, page -> {
            List<AccountId> unlinked = new ArrayList<>();
            for (int row = 0; row < page.size() - 1; row++) {
                AccountId id = AccountId.read(page, row, 0);
                if (page.get(row, 1) == 0
                        || links.links(id, null, 1, null).orElseThrow().links().isEmpty()) {
                    unlinked.add(id);
                }
            }
            pages.accept(unlinked);
        });
    }

    public void readTags(int partition, Consumer<List<TagMark>> pages) {
        Rows names = ask(NAMES, partition, 0);
        forEachPage(MARKS, partition, page -> {
            for (int name = 0; name < names.size(); name++) {
                String tag = new String(names.copyBytes(name), StandardCharsets.US_ASCII);
                int number = (int) names.get(name, 0);
                pages.accept(IntStream.range(0, page.size() - 1)
                        .filter(row -> TagBook.has(page.get(row, 1) | page.get(row, 2), number))
                        .mapToObj(row ->
                                new TagMark(AccountId.read(page, row, 0), tag, TagBook.has(page.get(row, 1), number)))
                        .toList());
            }
        });
    }

    private void forEachPage(Query query, int partition, Consumer<Rows> consumer) {
        for (long next = 0; next != END; ) {
            Rows page = ask(query, partition, (int) next);
            consumer.accept(page);
            next = page.get(page.size() - 1, 0);
        }
    }

    private Rows ask(Query query, int partition, int index) {
        Rows request = new Rows(1);
        request.add(Keys.address(partition, index));
        return window.ask(query, request).getFirst();
    }

    private static Rows unlinked(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        int from = Keys.addressIndex(request.get(0, 0));
        int to = Math.min(accounts.size(), from + PAGE_ROWS);
        Rows ranges = new Rows(SetsView.LIMIT + 1, to - from);
        for (int slot = from; slot < to; slot++) {
            if (Nodes.of(accounts, slot) != KeyedRows.ABSENT) {
                ranges.add(slot, Long.MIN_VALUE, Long.MAX_VALUE, FIRST_ENTRIES);
            }
        }
        Rows entries = state.sets(LinkStore.LINKS).readEach(ranges);
        Rows page = new Rows(2);
        for (int range = 0, entry = 0; range < ranges.size(); range++) {
            int slot = (int) ranges.get(range, KEY);
            int first = entry;
            boolean hasLink = false;
            boolean hasMark = false;
            for (; entry < entries.size() && entries.get(entry, KEY) == slot; entry++) {
                boolean isMark = LinkStore.isMark(entries.get(entry, VALUE));
                hasMark |= isMark;
                hasLink |= !isMark && entries.get(entry, FIRST_TIME) != SetsView.REMOVED;
            }
            if (!hasLink) {
                page.set(
                        AccountLayout.addKey(accounts, slot, page),
                        1,
                        hasMark || entry - first == FIRST_ENTRIES ? 1 : 0);
            }
        }
        page.add(to < accounts.size() ? to : END);
        return page;
    }

    private static Rows marks(Rows request, PartitionView state) {
        TableView marks = state.table(TagBook.MARKS);
        int from = Keys.addressIndex(request.get(0, 0));
        int to = Math.min(marks.size(), from + PAGE_ROWS);
        Rows page = new Rows(3, to - from + 1);
        for (int mark = from; mark < to; mark++) {
            int row = AccountLayout.addKey(marks, mark, page);
            page.set(row, 1, marks.get(mark, TagBook.ADDED));
            page.set(row, 2, marks.get(mark, TagBook.REMOVED));
        }
        page.add(to < marks.size() ? to : END);
        return page;
    }

    private static Rows names(Rows request, PartitionView state) {
        TagBook book = new TagBook(state);
        Rows names = new Rows(1);
        for (int row = 0; row < book.tags(); row++) {
            byte[] name = book.nameInRow(row).getBytes(StandardCharsets.US_ASCII);
            names.add(book.numberOf(name));
            names.appendBytes(name, 0, name.length);
        }
        return names;
    }

    /**
     * Answers {@link #COMPLETE}. An empty link store counts as complete only if there are no accounts, which would have come from
     * links before the store existed.
     */
    private static Rows complete(Rows request, PartitionView state) {
        SetsView links = state.sets(LinkStore.LINKS);
        Rows answer = new Rows(1);
        if (links.isEmpty() ? state.table(Forest.ACCOUNTS).size() == 0 : LinkStore.isComplete(links)) {
            answer.add();
        }
        return answer;
    }
}
