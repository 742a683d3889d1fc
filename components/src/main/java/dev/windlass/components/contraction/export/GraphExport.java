package dev.windlass.components.contraction.export;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.query.FullPages;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.LinkReader.FullAccount;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads a window's links, its accounts without a link, its full accounts and its tags, a partition and a page at a time. */
public record GraphExport(PublishedWindow window) {
    /** Reads a page of the accounts that exist, from a slot on. Each row has an address. The last row has the next slot. */
    private static final Query ACCOUNTS = new Query("export-accounts", Routing.BY_ADDRESS, GraphExport::accounts);

    /**
     * Reads a page of the tags that were changed by hand, from a row on. Each row has an id, the tags added and the tags removed.
     * The last row says where to go on.
     */
    private static final Query MARKS = new Query("export-marks", Routing.BY_ADDRESS, GraphExport::marks);

    /** Asks a partition for each tag's number and name. */
    private static final Query NAMES = new Query("export-tag-names", Routing.BY_ADDRESS, GraphExport::names);

    private static final int PAGE_ROWS = 8_192;
    private static final long END = -1;

    /** The latest change by hand of one tag of an id: it was added if {@code added}, and otherwise removed. */
    public record TagMark(AccountId account, String tag, boolean added) {}

    public static void declareIn(Dataflow flow) {
        ForestView.declare(flow, DistinctLinks.IDS, ACCOUNTS, MARKS, NAMES);
        flow.declare(DistinctLinks.PAGE, DistinctLinks.PARTS, LoneAccounts.PROBE);
    }

    /** Tells whether the link store has every link since the cluster's first. It may not if an early release created the cluster. */
    public boolean hasAllLinks() {
        return !new RetractionReader(window).lacksLinks();
    }

    public void readLinks(int partition, Consumer<List<DistinctLinks.Sighted>> pages) {
        DistinctLinks.read(window, partition, pages);
    }

    /** Passes a partition's accounts that have no link left to {@code pages}, a page at a time. */
    public void readUnlinked(int partition, Consumer<List<AccountId>> pages) {
        forEachPage(ACCOUNTS, partition, page -> {
            Rows accounts = new Rows(1, page.size());
            accounts.addRange(page, 0, page.size() - 1);
            BitSet linked = LoneAccounts.findLinked(window, accounts);
            Rows lone = new Rows(2);
            for (int row = linked.nextClearBit(0); row < accounts.size(); row = linked.nextClearBit(row + 1)) {
                lone.add(accounts.get(row, 0));
            }
            Rows ids =
                    lone.isEmpty() ? lone : window.ask(DistinctLinks.IDS, lone).getFirst();
            pages.accept(IntStream.range(0, ids.size())
                    .mapToObj(row -> AccountId.read(ids, row, 0))
                    .toList());
        });
    }

    /** Passes a partition's accounts that have passed their caps to {@code pages}, a page at a time. */
    public void readFull(int partition, Consumer<List<FullAccount>> pages) {
        new FullPages(window, partition, partition + 1).forEachRemaining(pages);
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

    private static Rows accounts(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        int from = Keys.addressIndex(request.get(0, 0));
        int to = Math.min(accounts.size(), from + PAGE_ROWS);
        Rows page = new Rows(1, to - from + 1);
        for (int slot = from; slot < to; slot++) {
            if (Nodes.of(accounts, slot) != KeyedRows.ABSENT) {
                page.add(Keys.address(state.partition(), slot));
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
}
