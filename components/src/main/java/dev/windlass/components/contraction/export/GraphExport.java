package dev.windlass.components.contraction.export;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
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
import dev.windlass.components.contraction.tags.Stamps;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.IdDigest;
import dev.windlass.components.read.LinkReader.FullAccount;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads a window's links, its accounts without a link, its full accounts, its retracted ids and its tags, a partition and a page at a time. */
public record GraphExport(PublishedWindow window) {
    /** Reads a page of the accounts that exist. Each row has an address. */
    private static final Query ACCOUNTS = new Query("export-accounts", Routing.BY_ADDRESS, GraphExport::accounts);

    /** Reads a page of the tags that were changed by hand. Each row has an id, the tags added and the tags removed. */
    private static final Query MARKS = new Query("export-marks", Routing.BY_ADDRESS, GraphExport::marks);

    /** Asks a partition for each tag's number and name. */
    private static final Query NAMES = new Query("export-tag-names", Routing.BY_ADDRESS, GraphExport::names);

    /** Reads a page of the {@link Stamps}. */
    private static final Query STAMPS = new Query("export-tag-stamps", Routing.BY_ADDRESS, GraphExport::stamps);

    /** The latest change by hand of one tag of an id: it was added if {@code added}, and otherwise removed. */
    public record TagMark(AccountId account, String tag, boolean added) {}

    public static void declareIn(Dataflow flow) {
        ForestView.declare(
                flow,
                DistinctLinks.IDS,
                ACCOUNTS,
                MARKS,
                NAMES,
                STAMPS,
                OnceRetracted.PAGE,
                UnusedTags.PAGE,
                UnusedTags.LASTING);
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
        forEachPage(ACCOUNTS, partition, accounts -> {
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

    /** Passes a partition's ids that were once retracted to {@code pages}, a page at a time. An id may come more than once. */
    public void readRetracted(int partition, Consumer<List<IdDigest>> pages) {
        OnceRetracted.read(window, partition, pages);
    }

    public void readTags(int partition, Consumer<List<TagMark>> pages) {
        if (partition == LoopContext.ORDERED_PARTITION) {
            UnusedTags.read(window, pages);
        }
        Rows request = new Rows(1);
        request.add(Keys.address(partition, 0));
        Rows names = window.ask(NAMES, request).getFirst();
        forEachPage(MARKS, partition, page -> {
            for (int name = 0; name < names.size(); name++) {
                String tag = new String(names.copyBytes(name), StandardCharsets.US_ASCII);
                int number = (int) names.get(name, 0);
                pages.accept(IntStream.range(0, page.size())
                        .filter(row -> TagBook.has(page.get(row, 1) | page.get(row, 2), number))
                        .mapToObj(row ->
                                new TagMark(AccountId.read(page, row, 0), tag, TagBook.has(page.get(row, 1), number)))
                        .toList());
            }
        });
    }

    /** Passes the stamped changes of tags that a partition knows to {@code pages}, a page at a time. */
    public void readStamps(int partition, Consumer<List<IdDigest>> pages) {
        forEachPage(STAMPS, partition, page -> pages.accept(Pages.digestsIn(page)));
    }

    private void forEachPage(Query query, int partition, Consumer<Rows> pages) {
        Pages.forEach(window, query, Keys.address(partition, 0), pages);
    }

    private static Rows accounts(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Rows page = new Rows(Pages.WIDTH);
        return Pages.end(page, Pages.forRows(accounts, Pages.startOf(request), slot -> {
            if (Nodes.of(accounts, slot) != KeyedRows.ABSENT) {
                page.add(Keys.address(state.partition(), slot));
            }
        }));
    }

    private static Rows marks(Rows request, PartitionView state) {
        TableView marks = state.table(TagBook.MARKS);
        Rows page = new Rows(Pages.WIDTH);
        return Pages.end(page, Pages.forRows(marks, Pages.startOf(request), mark -> {
            int row = AccountLayout.addKey(marks, mark, page);
            page.set(row, 1, marks.get(mark, TagBook.ADDED));
            page.set(row, 2, marks.get(mark, TagBook.REMOVED));
        }));
    }

    private static Rows stamps(Rows request, PartitionView state) {
        Rows page = new Rows(Pages.WIDTH);
        return Pages.end(
                page,
                Stamps.list(
                        state, Pages.startOf(request), Pages.ROWS, stamp -> page.add(stamp.key(), stamp.secondHash())));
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
