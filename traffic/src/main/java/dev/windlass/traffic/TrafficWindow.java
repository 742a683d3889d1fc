package dev.windlass.traffic;

import static dev.windlass.traffic.Scramble.below;
import static dev.windlass.traffic.Scramble.draw;

/**
 * The links of one window.
 *
 * <p>Accounts live in <em>regions</em>, each a copy of the {@link Population} with a giant of its own. Only a bridge
 * joins two regions. Within a region, this window brings in the accounts from {@code firstNew} up to {@code end}.
 */
public final class TrafficWindow {
    private static final int BURST_FACTOR = 10;
    private static final int LINKS_PER_HUB_LINK = 8;
    /** A prime above any account number, so that its multiples visit every account before any comes twice. */
    private static final long HUB_STRIDE = 4_294_967_311L;

    // Payments, as running percentages. The rest are transfers between shoppers.
    private static final int NEW_RINGS = 45;
    private static final int OLD_RINGS = NEW_RINGS + 32;
    private static final int MERCHANTS = OLD_RINGS + 20;

    private final Shape shape;
    private final int links;
    private final long seed;
    private final Population population;
    private final int regions;
    private final int bridgesSoFar;
    private final long firstNew;
    private final long end;

    /** Makes the empty window that comes before the first. */
    TrafficWindow(long seed, int regions) {
        this.shape = Shape.PRELOAD;
        this.links = 0;
        this.seed = draw(seed, 1);
        this.population = new Population(draw(seed, 2));
        this.regions = regions;
        this.bridgesSoFar = 0;
        this.firstNew = 0;
        this.end = 0;
    }

    TrafficWindow(TrafficWindow previous, Shape shape, int usualLinks) {
        this.shape = shape;
        this.links = Math.multiplyExact(usualLinks, shape == Shape.BURST ? BURST_FACTOR : 1);
        this.seed = draw(previous.seed, -2);
        this.population = previous.population;
        this.regions = previous.regions;
        this.bridgesSoFar = previous.bridgesSoFar + (shape == Shape.BRIDGE ? 1 : 0);
        this.firstNew = previous.end;
        this.end = firstNew + newAccountsPerRegion();
    }

    public Shape shape() {
        return shape;
    }

    public int links() {
        return links;
    }

    /** Returns a bound on the indexes in this window and all before it. Not every index below it is used. */
    public long indexLimit() {
        return (end + 1) * regions;
    }

    /** Returns the {@link Link} at a position from 0 up to {@link #links}. */
    public long link(int position) {
        long bits = draw(seed, position);
        return switch (shape) {
            case PAYMENTS, BURST -> payment(bits);
            case HUB -> position % LINKS_PER_HUB_LINK == 0 ? spoke(position / LINKS_PER_HUB_LINK) : payment(bits);
            // Account 0 of a region is its busiest merchant, and that account's index is the region's number.
            case BRIDGE -> position == links / 2 ? Link.of(0, bridgesSoFar) : payment(bits);
            case MERGE -> within(0, newAccount(draw(bits, 0)), bits < 0 ? newAccount(draw(bits, 1)) : any(bits << 1));
            case CHAIN -> within(0, firstNew + position, firstNew + position + 1);
            case PRELOAD -> introduction(position % regions, firstNew + position / regions);
        };
    }

    private long newAccountsPerRegion() {
        return switch (shape) {
            case PAYMENTS, BURST, HUB, BRIDGE -> wholeCells(Math.ceilDiv(links, 2 * regions));
            case MERGE, CHAIN -> wholeCells(links);
            case PRELOAD -> wholeCells(Math.ceilDiv(links, regions));
        };
    }

    private long payment(long bits) {
        int region = (int) below(bits << Integer.SIZE, regions);
        long percent = below(bits, 100);
        long choice = draw(bits, 0);
        if (percent < OLD_RINGS) {
            long account = percent < NEW_RINGS ? newAccount(choice) : recent(choice);
            return within(region, account, population.partner(account, bits));
        }
        long shopper = Population.shopperNear(recent(choice));
        return within(
                region,
                shopper,
                percent < MERCHANTS ? population.merchant(shopper, bits) : Population.shopperNear(any(draw(bits, 1))));
    }

    private long spoke(int number) {
        return within(0, firstNew, (number + 1) * HUB_STRIDE % end);
    }

    private long introduction(int region, long account) {
        if (account % population.ringSize(account) != 0) {
            return within(region, account, account - 1);
        }
        boolean shops = Population.shopperNear(account) == account;
        return within(region, account, shops ? population.merchant(account, 0) : account + 1);
    }

    private long newAccount(long bits) {
        return firstNew + below(bits, end - firstNew);
    }

    private long any(long bits) {
        return below(bits, end);
    }

    /** Picks an account, a young one more likely than an old one. */
    private long recent(long bits) {
        return end - 1 - below(Math.unsignedMultiplyHigh(bits, bits), end);
    }

    private long within(int region, long src, long dst) {
        return Link.of(src * regions + region, dst * regions + region);
    }

    private static long wholeCells(long accounts) {
        return Math.ceilDiv(accounts, Population.CELL_ACCOUNTS) * Population.CELL_ACCOUNTS;
    }
}
