package dev.windlass.components.contraction.near;

import dev.windlass.api.KeyedRows;
import dev.windlass.components.contraction.near.Visit.Neighbour;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The accounts that one breadth-first search has reached, numbered from its start, the nearest first. Those at the greatest distance are its
 * <em>frontier</em>. Their neighbours are offered as <em>candidates</em>, which {@link #advance} makes the next frontier.
 *
 * <p>Nothing depends on the order of the offers: candidates are taken in the order of their addresses, each with its earliest link.
 */
final class Reached {
    /** The heap for one account: its row, the table's spare capacity, its hash bucket and the reference to its link's kind. */
    private static final int BYTES_PER_ACCOUNT = 72;

    private static final int EMPTY_BYTES = 800;

    /**
     * The fields of an account's row, after its address: the number of the account from which it was reached, and the time of that
     * link.
     */
    private static final int PARENT = 1;

    private static final int TIME = 2;

    private final Table accounts = new Table();
    private Table candidates = new Table();

    /**
     * Once the candidates for the next hop have been trimmed to a limit, the greatest address that was kept. Any
     * greater one would be trimmed too, so it is not added.
     */
    private long greatestUseful = Long.MAX_VALUE;

    private int frontier;
    private int distance;

    private static final class Table {
        final KeyedRows rows = new KeyedRows(TIME + 1);
        final List<String> kinds = new ArrayList<>();

        void add(long address, long parent, long time, String kind) {
            int row = rows.insert(address);
            rows.set(row, PARENT, parent);
            rows.set(row, TIME, time);
            kinds.add(kind);
        }

        void addFrom(Table other, int row) {
            add(other.rows.get(row, 0), other.rows.get(row, PARENT), other.rows.get(row, TIME), other.kinds.get(row));
        }

        /** Adds the {@code count} rows of another table that have the smallest addresses, in the order of those. */
        void addLeast(Table other, int count) {
            long[] addresses = new long[other.rows.size()];
            Arrays.setAll(addresses, row -> other.rows.get(row, 0));
            Arrays.sort(addresses);
            for (int i = 0; i < Math.min(count, addresses.length); i++) {
                addFrom(other, other.rows.find(addresses[i]));
            }
        }
    }

    Reached(long start) {
        accounts.add(start, 0, 0, "");
    }

    int size() {
        return accounts.rows.size();
    }

    /**
     * Returns the number of the first account at the greatest distance so far. All later ones are at that distance too.
     */
    int frontier() {
        return frontier;
    }

    /** Returns how many links away from the start the furthest accounts are. */
    int distance() {
        return distance;
    }

    long address(int account) {
        return accounts.rows.get(account, 0);
    }

    /** Returns an account's number, or {@link KeyedRows#ABSENT}. */
    int find(long address) {
        return accounts.rows.find(address);
    }

    /** Returns the number of the account from which {@code account} was reached. The start, number 0, has none. */
    int parent(int account) {
        return (int) accounts.rows.get(account, PARENT);
    }

    /** Returns the link by which an account was reached from its {@link #parent}. */
    Step stepTo(int account) {
        return new Step(
                address(parent(account)),
                address(account),
                accounts.rows.get(account, TIME),
                accounts.kinds.get(account));
    }

    long heapBytes() {
        return EMPTY_BYTES + (long) BYTES_PER_ACCOUNT * (size() + candidates());
    }

    int candidates() {
        return candidates.rows.size();
    }

    long candidateAddress(int candidate) {
        return candidates.rows.get(candidate, 0);
    }

    long candidateTime(int candidate) {
        return candidates.rows.get(candidate, TIME);
    }

    /** Offers the neighbours of an account on the frontier as candidates. {@code links} must be sorted by address. */
    void offerAll(int parent, List<Neighbour> links) {
        for (int i = 0; i < links.size() && links.get(i).address() <= greatestUseful; i++) {
            offer(parent, links.get(i));
        }
    }

    void offer(int parent, Neighbour link) {
        if (find(link.address()) != KeyedRows.ABSENT) {
            return;
        }
        KeyedRows rows = candidates.rows;
        int known = rows.find(link.address());
        if (known == KeyedRows.ABSENT) {
            candidates.add(link.address(), parent, link.time(), link.kind());
        } else if (link.time() == rows.get(known, TIME)
                ? parent < rows.get(known, PARENT)
                : link.time() < rows.get(known, TIME)) {
            rows.set(known, PARENT, parent);
            rows.set(known, TIME, link.time());
            candidates.kinds.set(known, link.kind());
        }
    }

    /**
     * Keeps only the {@code count} candidates with the smallest addresses. The others could never get back among the
     * smallest, so nothing that is needed is lost.
     */
    void keepLeastCandidates(int count) {
        Table kept = new Table();
        kept.addLeast(candidates, count);
        if (count > 0 && kept.rows.size() == count) {
            greatestUseful = kept.rows.get(count - 1, 0);
        }
        candidates = kept;
    }

    void keepCandidates(IntPredicate isKept) {
        Table kept = new Table();
        IntStream.range(0, candidates()).filter(isKept).forEach(row -> kept.addFrom(candidates, row));
        candidates = kept;
    }

    /** Makes up to {@code most} candidates, those with the smallest addresses, the new frontier, and drops the others. */
    void advance(int most) {
        frontier = size();
        distance++;
        greatestUseful = Long.MAX_VALUE;
        accounts.addLeast(candidates, most);
        candidates = new Table();
    }
}
