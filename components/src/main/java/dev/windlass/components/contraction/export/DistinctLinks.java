package dev.windlass.components.contraction.export;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.KEY;
import static dev.windlass.api.SetsView.LAST_TIME;
import static dev.windlass.api.SetsView.VALUE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Kinds;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.AccountId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Lists each distinct link once, from its account with the lower address.
 *
 * <p>The {@link LinkStore} keeps that account's sightings of the link in one or two <i>parts</i>: with the account's owner, and, if
 * the account has very many links, in its neighbour's partition. The owner lists the link, with the times of both parts. The
 * neighbour's partition lists it only if the owner has no part.
 */
public final class DistinctLinks {
    /**
     * Reads a page of links. The request is a position in a partition's link store: partition, key, value and kind. The answer's
     * last row is the position of the next page.
     */
    static final Query PAGE = new Query("export-links", Routing.BY_ADDRESS, DistinctLinks::page);

    /**
     * Looks up single entries of a partition's link store. A request's row has partition, key, value, a number and a kind. Each
     * entry that exists is answered by (number, 0, first time, last time).
     */
    static final Query PARTS = new Query("export-link-parts", Routing.BY_ADDRESS, DistinctLinks::parts);

    /** Looks up accounts' ids. It takes rows of (address, number), and answers with (id, number). */
    static final Query IDS = new Query("export-ids", Routing.BY_ADDRESS, DistinctLinks::ids);

    // A page's row has an account, its neighbour, the first and last time, and 1 if another partition may store more
    // sightings.
    private static final int ACCOUNT = KEY;
    private static final int NEIGHBOUR = VALUE;
    private static final int MAY_HAVE_OTHER_PART = SetsView.WIDTH;

    private static final int FROM_KEY = 1;
    private static final int FROM_VALUE = 2;
    private static final int NUMBER = 3;
    private static final int PAGE_ENTRIES = 16_384;
    private static final long END = Long.MAX_VALUE;

    /** A pair of accounts and a kind, with its first and its last sighting. */
    public record Sighted(AccountId src, AccountId dst, String kind, long time, long lastTime) {}

    private DistinctLinks() {}

    /** Passes a partition's share of the distinct links to {@code pages}, a page at a time. */
    static void read(PublishedWindow window, int partition, Consumer<List<Sighted>> pages) {
        Rows request = new Rows(FROM_VALUE + 1);
        request.add(Keys.address(partition, 0), LinkStore.FIRST_LINK.key(), LinkStore.FIRST_LINK.value());
        while (request.get(0, FROM_KEY) != END) {
            Rows answer = window.ask(PAGE, request).getFirst();
            int last = answer.size() - 1;
            request = new Rows(FROM_VALUE + 1);
            request.add(Keys.address(partition, 0), answer.get(last, KEY), answer.get(last, VALUE));
            request.appendBytesOf(answer, last);
            Rows links = new Rows(answer.width(), last);
            links.addRange(answer, 0, last);
            pages.accept(spellOut(window, withOtherParts(window, partition, links)));
        }
    }

    /** Widens some links' times by the sightings that other partitions store, and leaves out the links that another partition will list. */
    private static Rows withOtherParts(PublishedWindow window, int partition, Rows links) {
        Rows request = new Rows(NUMBER + 1);
        for (int link = 0; link < links.size(); link++) {
            if (links.get(link, MAY_HAVE_OTHER_PART) != 0) {
                long account = links.get(link, ACCOUNT);
                long neighbour = links.get(link, NEIGHBOUR);
                int other = Keys.addressPartition(isOwn(account, partition) ? neighbour : account);
                request.add(
                        Keys.address(other, 0), LinkStore.keyOf(account, other), LinkStore.valueOf(neighbour), link);
                request.appendBytesOf(links, link);
            }
        }
        if (request.isEmpty()) {
            return links;
        }
        boolean[] isListedElsewhere = new boolean[links.size()];
        for (Rows parts : window.ask(PARTS, request)) {
            for (int part = 0; part < parts.size(); part++) {
                int link = (int) parts.get(part, 0);
                isListedElsewhere[link] = !isOwn(links.get(link, ACCOUNT), partition);
                links.set(link, FIRST_TIME, Math.min(links.get(link, FIRST_TIME), parts.get(part, FIRST_TIME)));
                links.set(link, LAST_TIME, Math.max(links.get(link, LAST_TIME), parts.get(part, LAST_TIME)));
            }
        }
        Rows listed = new Rows(links.width(), links.size());
        IntStream.range(0, links.size())
                .filter(link -> !isListedElsewhere[link])
                .forEach(link -> listed.addCopy(links, link));
        return listed;
    }

    private static List<Sighted> spellOut(PublishedWindow window, Rows links) {
        if (links.isEmpty()) {
            return List.of();
        }
        KeyedRows ends = new KeyedRows(2);
        int[] numbers = new int[2 * links.size()];
        for (int end = 0; end < numbers.length; end++) {
            numbers[end] = ends.insert(links.get(end / 2, end % 2 == 0 ? ACCOUNT : NEIGHBOUR));
            ends.set(numbers[end], 1, numbers[end]);
        }
        AccountId[] ids = new AccountId[ends.size()];
        for (Rows answer : window.ask(IDS, ends.rows())) {
            for (int row = 0; row < answer.size(); row++) {
                ids[(int) answer.get(row, 1)] = AccountId.read(answer, row, 0);
            }
        }
        List<Sighted> spelled = new ArrayList<>(links.size());
        for (int link = 0; link < links.size(); link++) {
            spelled.add(new Sighted(
                    ids[numbers[2 * link]],
                    ids[numbers[2 * link + 1]],
                    new String(links.copyBytes(link), UTF_8),
                    links.get(link, FIRST_TIME),
                    links.get(link, LAST_TIME)));
        }
        return spelled;
    }

    private static boolean isOwn(long account, int partition) {
        return Keys.addressPartition(account) == partition;
    }

    private static Rows page(Rows request, PartitionView state) {
        Position from = new Position(request.get(0, FROM_KEY), request.get(0, FROM_VALUE), request.copyBytes(0));
        Rows entries = state.setsWithLastTimes(LinkStore.LINKS).read(from, END - 1, PAGE_ENTRIES);
        Rows page = new Rows(MAY_HAVE_OTHER_PART + 1, entries.size() / 2);
        long markedKey = -1;
        long mark = -1;
        for (int entry = 0; entry < entries.size(); entry++) {
            long key = entries.get(entry, KEY);
            long value = entries.get(entry, VALUE);
            if (LinkStore.isMark(value)) {
                markedKey = key;
                mark = value;
                continue;
            }
            long account = LinkStore.accountOf(key, state.partition());
            long neighbour = LinkStore.neighbourIn(value);
            if (account <= neighbour && entries.get(entry, FIRST_TIME) != SetsView.REMOVED) {
                // An entry that points to another partition may have been on the previous page, so assume that the
                // page's first account has one.
                boolean mayBeMarked = key == from.key()
                        || (key == markedKey && mark == LinkStore.markOf(LinkStore.partitionIn(value)));
                boolean mayHaveOtherPart =
                        !isOwn(account, state.partition()) || (mayBeMarked && !isOwn(neighbour, state.partition()));
                page.add(
                        account,
                        neighbour,
                        entries.get(entry, FIRST_TIME),
                        entries.get(entry, LAST_TIME),
                        mayHaveOtherPart ? 1 : 0);
                page.appendBytesOf(entries, entry);
            }
        }
        Position next =
                entries.size() < PAGE_ENTRIES ? Position.ofKey(END) : Position.after(entries, entries.size() - 1);
        page.add(next.key(), next.value());
        page.appendBytes(next.bytes(), 0, next.bytes().length);
        return page;
    }

    private static Rows parts(Rows request, PartitionView state) {
        List<Position> places = IntStream.range(0, request.size())
                .mapToObj(row ->
                        new Position(request.get(row, FROM_KEY), request.get(row, FROM_VALUE), request.copyBytes(row)))
                .toList();
        List<Integer> inOrder = IntStream.range(0, request.size())
                .boxed()
                .sorted(Comparator.comparing(
                        places::get,
                        Comparator.comparingLong(Position::key)
                                .thenComparingLong(Position::value)
                                .thenComparing(Position::bytes, Arrays::compareUnsigned)))
                .toList();
        Rows parts = new Rows(SetsView.WIDTH);
        Kinds.find(
                state.setsWithLastTimes(LinkStore.LINKS),
                inOrder.stream().map(places::get).toList(),
                (wanted, entries, entry) -> {
                    if (entries.get(entry, FIRST_TIME) != SetsView.REMOVED) {
                        parts.add(
                                request.get(inOrder.get(wanted), NUMBER),
                                0,
                                entries.get(entry, FIRST_TIME),
                                entries.get(entry, LAST_TIME));
                    }
                });
        return parts;
    }

    private static Rows ids(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Rows answer = new Rows(2, request.size());
        for (int row = 0; row < request.size(); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            answer.set(AccountLayout.addKey(accounts, slot, answer), 1, request.get(row, 1));
        }
        return answer;
    }
}
