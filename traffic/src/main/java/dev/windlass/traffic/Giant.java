package dev.windlass.traffic;

import static dev.windlass.traffic.Scramble.below;
import static dev.windlass.traffic.Scramble.draw;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * A graph with one huge component, for timing the removal of links anywhere in it. Its accounts are numbered from 0. Its links are distinct,
 * and each is {@linkplain #pair two numbers in one long}. They are numbered in the order in which they are sent:
 *
 * <ol>
 *   <li>the ordinary links, in random order, which any removal is drawn from
 *   <li>the <em>keystone</em>: the bridge or the hub's links, which are removed together
 *   <li>spare links, which are sent while others are removed, so that the graph keeps its shape
 * </ol>
 */
public final class Giant {
    /** The number of the hub account in a graph of {@link Kind#HUB}. */
    public static final int HUB = 0;

    private static final int RING_ACCOUNTS = 30;
    private static final int HUB_LINKS_PER_RING = 10;

    /** A prime above any number of links, so that multiplying by it shuffles them. */
    private static final long STRIDE = 2_654_435_761L;

    /** The shape of the graph. */
    public enum Kind {
        /** Random links, with a mean degree of 3. */
        RANDOM,
        /** Random links, with a mean degree of 1.2. The giant has a third of the accounts, and long thin branches. */
        THIN,
        /** One cycle through all accounts. It has no spare links. */
        CYCLE,
        /** Two halves like {@link #RANDOM}, and one link between them. */
        BRIDGE,
        /** Three tenths of the accounts are in rings of 30, which only a hub ties to a giant like {@link #RANDOM}. A ninth of all accounts are its neighbours. */
        HUB,
        /** Like {@link #RANDOM}, but degrees follow a power law with the exponent 2.5. The busiest of 5 million accounts has about 80,000 links. */
        POWER,
        /**
         * A square grid that lacks a quarter of its links, like a map of roads. The distance between two accounts can be twice the
         * length of its side.
         */
        GRID
    }

    private final Kind kind;
    private final int accounts;
    private final long seed;
    private final long[] links;
    private final int ordinary;
    private final int loaded;
    private long draws;

    /** Generates a graph, with up to {@code spare} spare links that can be sent later. */
    public Giant(Kind kind, int accounts, int spare, long seed) {
        this.kind = kind;
        this.accounts = accounts;
        this.seed = seed;
        long[] fixed = fixedLinks();
        long[] random = shuffled(
                distinct(LongStream.generate(this::randomLink).limit(kind == Kind.CYCLE ? 0 : randomLinks() + spare)));
        int spareFrom = Math.max(0, random.length - spare);
        long[] first = shuffled(LongStream.concat(Arrays.stream(fixed), Arrays.stream(random, 0, spareFrom))
                .toArray());
        long[] keystone = shuffled(keystoneLinks(first));
        ordinary = first.length;
        loaded = ordinary + keystone.length;
        links = Arrays.copyOf(first, loaded + random.length - spareFrom);
        System.arraycopy(keystone, 0, links, ordinary, keystone.length);
        System.arraycopy(random, spareFrom, links, loaded, random.length - spareFrom);
    }

    public static long pair(int one, int other) {
        return (long) Math.min(one, other) << Integer.SIZE | Math.max(one, other);
    }

    public static int low(long link) {
        return (int) (link >>> Integer.SIZE);
    }

    public static int high(long link) {
        return (int) link;
    }

    public Kind kind() {
        return kind;
    }

    /** Returns the number of accounts, which are numbered from 0. Some of them have no link. */
    public int accounts() {
        return accounts;
    }

    public long link(int number) {
        return links[number];
    }

    /** Counts the ordinary links. The keystone's links have the next numbers. */
    public int ordinary() {
        return ordinary;
    }

    /** Counts the links that are sent at the start: the ordinary ones and the keystone, but not the spare ones. */
    public int loaded() {
        return loaded;
    }

    public int links() {
        return links.length;
    }

    /** Returns the number of the link to remove after {@code earlier} removals. The order is shuffled, and has each ordinary link once. */
    public int removed(int earlier) {
        return (int) (earlier * STRIDE % ordinary);
    }

    private int rings() {
        return kind == Kind.HUB ? accounts / 100 : 0;
    }

    private long randomLinks() {
        return switch (kind) {
            case THIN -> accounts * 6L / 10;
            // Drawing this many random links, with repeats, hits three quarters of the grid's links.
            case GRID -> accounts * 11L / 4;
            case RANDOM, CYCLE, BRIDGE, HUB, POWER -> (accounts - rings() * RING_ACCOUNTS) * 3L / 2;
        };
    }

    private long randomLink() {
        return switch (kind) {
            case POWER -> pair(skewedAccount(), skewedAccount());
            case GRID -> linkOfGrid();
            case RANDOM, THIN, CYCLE, BRIDGE, HUB -> evenLink();
        };
    }

    private int skewedAccount() {
        return (int) (accounts * StrictMath.pow((double) next(Integer.MAX_VALUE) / Integer.MAX_VALUE, 3));
    }

    /** Returns a random link of the grid. At the grid's edge it may return a link from an account to itself, which is dropped. */
    private long linkOfGrid() {
        int side = (int) Math.sqrt(accounts);
        int account = next(accounts);
        int other = next(2) == 0 ? account + side : (account + 1) % side == 0 ? account : account + 1;
        return pair(account, other < accounts ? other : account);
    }

    private long evenLink() {
        int first = kind == Kind.HUB ? firstOfRing(rings()) : 0;
        int count = accounts - first;
        if (kind == Kind.BRIDGE) {
            count /= 2;
            first = next(2) * count;
        }
        return pair(first + next(count), first + next(count));
    }

    private long[] fixedLinks() {
        LongStream.Builder fixed = LongStream.builder();
        for (int account = 0; kind == Kind.CYCLE && account < accounts; account++) {
            fixed.add(pair(account, (account + 1) % accounts));
        }
        for (int ring = 0; ring < rings(); ring++) {
            int first = firstOfRing(ring);
            for (int member = 1; member < RING_ACCOUNTS; member++) {
                fixed.add(pair(first + member, first + next(member)));
            }
            for (int chord = 0; chord < RING_ACCOUNTS / 4; chord++) {
                fixed.add(pair(first + next(RING_ACCOUNTS), first + next(RING_ACCOUNTS)));
            }
        }
        return distinct(fixed.build());
    }

    private long[] keystoneLinks(long[] others) {
        if (kind == Kind.BRIDGE) {
            return new long[] {pair(busiest(others, 0, accounts / 2), busiest(others, accounts / 2, accounts))};
        }
        LongStream.Builder ofHub = LongStream.builder();
        int firstOfGiant = firstOfRing(rings());
        for (int ring = 0; ring < rings(); ring++) {
            for (int member = 0; member < HUB_LINKS_PER_RING; member++) {
                ofHub.add(pair(HUB, firstOfRing(ring) + member));
            }
            ofHub.add(pair(HUB, firstOfGiant + next(accounts - firstOfGiant)));
        }
        return distinct(ofHub.build());
    }

    /**
     * Returns the account with the most links among those numbered from {@code from} up to {@code to}. It is in that range's giant
     * component.
     */
    private int busiest(long[] among, int from, int to) {
        int[] degrees = new int[accounts];
        for (long ends : among) {
            degrees[low(ends)]++;
            degrees[high(ends)]++;
        }
        int busiest = from;
        for (int account = from; account < to; account++) {
            busiest = degrees[account] > degrees[busiest] ? account : busiest;
        }
        return busiest;
    }

    private static int firstOfRing(int ring) {
        return HUB + 1 + ring * RING_ACCOUNTS;
    }

    private static long[] distinct(LongStream pairs) {
        long[] sorted = pairs.filter(link -> low(link) != high(link)).toArray();
        Arrays.parallelSort(sorted);
        int count = 0;
        for (long link : sorted) {
            if (count == 0 || sorted[count - 1] != link) {
                sorted[count++] = link;
            }
        }
        return Arrays.copyOf(sorted, count);
    }

    private long[] shuffled(long[] values) {
        for (int last = values.length - 1; last > 0; last--) {
            int other = next(last + 1);
            long value = values[other];
            values[other] = values[last];
            values[last] = value;
        }
        return values;
    }

    private int next(int bound) {
        return (int) below(draw(seed, draws++), bound);
    }
}
