package dev.windlass.components.contraction.query;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Joins;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Finds the newest or the oldest hooks that one window gave a ring, if they are too many to list. Every partition goes
 * through its hooks of that window, and <em>offers</em> those that are newer (or older) than the best found so far. The
 * reader keeps the offers that belong to the ring, which are a large share since the ring got so many.
 */
final class HookScan {
    /**
     * Takes (0, an era's number), and answers with the first row of that era in the {@link Joins}, and the first row
     * after it.
     */
    static final Query ROWS = new Query("rows-of-window", Routing.BY_ADDRESS, HookScan::rows);

    /**
     * Scans a partition's hooks. A request has the address of the next row, and the fields below. The answer has a row
     * for each hook that beats the given time, and then the address at which to go on, or the end.
     */
    static final Query OFFERS = new Query("scan-hooks", Routing.BY_ADDRESS, HookScan::offers);

    /**
     * Takes rows of (an account's address, a row of the {@link Joins}), and answers with (address, parent). An account
     * that was not hooked before that row counts as its own parent.
     */
    static final Query PARENTS = new Query("parents-before-row", Routing.BY_ADDRESS, HookScan::parents);

    // In a request, these fields have the time and the tie-breaker that a hook must beat. In an answer they have those
    // of a hook, after its account's address.
    private static final int TIME = 1;
    private static final int TIE_BREAKER = 2;
    private static final int STOP_ROW = 3;
    private static final int DIRECTION = 4;
    private static final int MAX_OFFERS = 5;

    /**
     * The directions of a scan. Later passes mostly have later links, so the newest hooks are sought from a window's
     * last row backwards, and the oldest from its first forwards.
     */
    private static final int BACKWARDS = -1;

    private static final int FORWARDS = 1;

    /**
     * The most hooks that one call looks at. They take a few milliseconds, for which the partition's loop has to wait.
     */
    private static final int MAX_ROWS_IN_A_CALL = 1 << 17;

    private static final int MAX_OFFERS_IN_A_ROUND = 1 << 16;

    private final PublishedWindow published;
    private final long root;
    private final int[] firstRows;
    private final int[] endRows;

    /** Prepares to scan for the ring whose root, at the end of the era with that number, was {@code root}. */
    HookScan(PublishedWindow published, long era, long root) {
        this.published = published;
        this.root = root;
        Rows request = new Rows(2);
        request.add(0, era);
        List<Rows> answers = published.askAll(ROWS, request);
        firstRows = answers.stream().mapToInt(answer -> (int) answer.get(0, 0)).toArray();
        endRows = answers.stream().mapToInt(answer -> (int) answer.get(0, 1)).toArray();
    }

    /** Returns the accounts that have the newest hooks. */
    List<Long> newest(int wanted) {
        return scan(BACKWARDS, wanted);
    }

    long oldest() {
        return scan(FORWARDS, 1).getFirst();
    }

    private record Offer(long address, long time, long tieBreaker) {}

    private List<Long> scan(int direction, int wanted) {
        Comparator<Offer> bestFirst = Comparator.<Offer>comparingLong(offer -> direction * offer.time)
                .thenComparingLong(offer -> direction * offer.tieBreaker);
        List<Offer> best = new ArrayList<>();
        List<Long> positions = new ArrayList<>();
        for (int partition = 0; partition < firstRows.length; partition++) {
            if (firstRows[partition] < endRows[partition]) {
                positions.add(
                        Keys.address(partition, direction == FORWARDS ? firstRows[partition] : endRows[partition] - 1));
            }
        }
        for (int offers = 4 * wanted; !positions.isEmpty(); offers = Math.min(4 * offers, MAX_OFFERS_IN_A_ROUND)) {
            Offer toBeat = best.size() < wanted ? new Offer(0, direction * Long.MAX_VALUE, 0) : best.getLast();
            Rows request = request(positions, toBeat, direction, Math.ceilDiv(offers, positions.size()));
            positions.clear();
            Rows offered = new Rows(TIE_BREAKER + 1);
            for (Rows answer : published.ask(OFFERS, request)) {
                offered.addRange(answer, 0, answer.size() - 1);
                if (answer.get(answer.size() - 1, 0) != PublishedWindow.END) {
                    positions.add(answer.get(answer.size() - 1, 0));
                }
            }
            addThoseInRing(offered, best);
            best.sort(bestFirst);
            best.subList(Math.min(wanted, best.size()), best.size()).clear();
        }
        return best.stream().map(Offer::address).toList();
    }

    private Rows request(List<Long> positions, Offer toBeat, int direction, int maxOffers) {
        Rows request = new Rows(MAX_OFFERS + 1, positions.size());
        for (long position : positions) {
            int partition = Keys.addressPartition(position);
            int stop = direction == FORWARDS ? endRows[partition] : firstRows[partition] - 1;
            int row = request.add(position, toBeat.time, toBeat.tieBreaker, stop);
            request.set(row, DIRECTION, direction);
            request.set(row, MAX_OFFERS, maxOffers);
        }
        return request;
    }

    private void addThoseInRing(Rows offered, List<Offer> out) {
        long[] tops = new long[offered.size()];
        for (int row = 0; row < tops.length; row++) {
            tops[row] = offered.get(row, 0);
        }
        climb(published, tops, root, partition -> endRows[partition]);
        for (int row = 0; row < tops.length; row++) {
            if (tops[row] == root) {
                out.add(new Offer(offered.get(row, 0), offered.get(row, TIME), offered.get(row, TIE_BREAKER)));
            }
        }
    }

    /**
     * Replaces each address by that of its root as of an earlier time. It follows only the hooks before each
     * partition's {@code endRow}, and stops at {@code root}.
     */
    static void climb(PublishedWindow published, long[] addresses, long root, IntUnaryOperator endRow) {
        KeyedRows parents = new KeyedRows(2);
        for (Rows request = climb(addresses, root, endRow, parents);
                !request.isEmpty();
                request = climb(addresses, root, endRow, parents)) {
            for (Rows answer : published.ask(PARENTS, request)) {
                for (int row = 0; row < answer.size(); row++) {
                    parents.set(parents.find(answer.get(row, 0)), 1, answer.get(row, 1));
                }
            }
        }
    }

    /**
     * Moves each address up as far as {@code parents} are known, and returns a request for the parents that are still
     * missing.
     */
    private static Rows climb(long[] addresses, long root, IntUnaryOperator endRow, KeyedRows parents) {
        Rows request = new Rows(2);
        for (int index = 0; index < addresses.length; index++) {
            while (addresses[index] != root) {
                int known = parents.size();
                int row = parents.insert(addresses[index]);
                if (row == known) {
                    parents.set(row, 1, addresses[index]);
                    request.add(addresses[index], endRow.applyAsInt(Keys.addressPartition(addresses[index])));
                }
                if (parents.get(row, 1) == addresses[index]) {
                    break;
                }
                addresses[index] = parents.get(row, 1);
            }
        }
        return request;
    }

    private static Rows rows(Rows request, PartitionView state) {
        Joins joins = new Joins(state);
        Rows answer = new Rows(2);
        answer.add(joins.firstFrom(request.get(0, 1)), joins.firstFrom(request.get(0, 1) + 1));
        return answer;
    }

    private static Rows offers(Rows request, PartitionView state) {
        Joins joins = new Joins(state);
        int direction = (int) request.get(0, DIRECTION);
        long timeToBeat = request.get(0, TIME);
        int stop = (int) request.get(0, STOP_ROW);
        int row = Keys.addressIndex(request.get(0, 0));
        Rows answer = new Rows(TIE_BREAKER + 1);
        for (int left = MAX_ROWS_IN_A_CALL;
                row != stop && left > 0 && answer.size() < request.get(0, MAX_OFFERS);
                left--) {
            long time = joins.time(row);
            int order = time != timeToBeat
                    ? Long.compare(time, timeToBeat)
                    : Long.compare(joins.tieBreaker(row), request.get(0, TIE_BREAKER));
            if (direction * order < 0 && joins.isCurrent(row)) {
                answer.add(Keys.address(state.partition(), joins.slot(row)), time, joins.tieBreaker(row));
            }
            boolean noneCanBeat = direction == BACKWARDS && joins.latestTimeUpTo(row) < timeToBeat;
            row = noneCanBeat ? stop : row + direction;
        }
        answer.add(row == stop ? PublishedWindow.END : Keys.address(state.partition(), row));
        return answer;
    }

    private static Rows parents(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Rows answer = new Rows(2, request.size());
        for (int row = 0; row < request.size(); row++) {
            long address = request.get(row, 0);
            int slot = Keys.addressIndex(address);
            boolean wasRoot = Forest.isRoot(accounts, slot) || Forest.hook(accounts, slot) >= request.get(row, 1);
            answer.add(address, wasRoot ? address : Forest.parent(accounts, slot));
        }
        return answer;
    }
}
