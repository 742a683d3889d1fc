package dev.windlass.checker.traffic;

import dev.windlass.checker.traffic.Links.Flaw;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/**
 * Uneven traffic: small rings, repeats, a few very busy accounts, a giant that grows, and long chains. About one link in
 * fifty is invalid, or has a time that is late, in the future or on the edge of either.
 */
public record Traffic(long seed, long windowMs, long graceMs) {
    /** A timely link is at most this much older than its batch. */
    public static final int TIMELY_MS = 100;

    /** A cluster takes links for this many windows past its current one. */
    public static final int FUTURE_WINDOWS = 8;

    /** Accounts in a ring, the unit within which most links stay. */
    public static final int RING = 16;

    /** Rings fall into this many families. One feeds the giant, one forms chains, and the rest stay small. */
    private static final int FAMILIES = 8;

    private static final int STRIDE = RING * FAMILIES;
    private static final int HUBS = 3;
    private static final int RECENT_ACCOUNTS = 20_000;
    private static final String[] KINDS = {"", "", "card", "device", "transfer"};
    private static final Flaw[] FLAWS = {Flaw.EMPTY_ID, Flaw.LONG_ID, Flaw.BAD_TIME};

    public Links links(Batch batch) {
        var random = new SplittableRandom(HashCommon.murmurHash3(seed) + batch.number());
        var links = new Links(batch.size());
        boolean binary = batch.encoding() == Encoding.BINARY;
        for (int i = 0; i < batch.size(); i++) {
            chooseEnds(random, batch.population(), links, i);
            links.timeMs()[i] = chooseTime(random, batch.timeMs());
            links.kind()[i] = binary ? "" : KINDS[random.nextInt(KINDS.length)];
            links.flaw()[i] = binary || random.nextInt(200) > 0 ? Flaw.NONE : FLAWS[random.nextInt(FLAWS.length)];
            if (binary) {
                links.src()[i] = Accounts.withIntegerId(links.src()[i]);
                links.dst()[i] = Accounts.withIntegerId(links.dst()[i]);
            }
        }
        return links;
    }

    public long window(long timeMs) {
        return Math.floorDiv(timeMs, windowMs);
    }

    /** When a window is due to close on the wall clock. */
    public long dueMs(long window) {
        return (window + 1) * windowMs + graceMs;
    }

    public static boolean isTimely(Batch batch, long timeMs) {
        return timeMs <= batch.timeMs() && timeMs >= batch.timeMs() - TIMELY_MS;
    }

    /** Mostly a recent account, whose component is still changing; sometimes an old or an awkward one. */
    public static int chooseAccount(SplittableRandom random, int population) {
        int draw = random.nextInt(1000);
        if (draw < 5) {
            return random.nextInt(STRIDE);
        }
        return random.nextInt(draw < 300 ? 0 : Math.max(0, population - RECENT_ACCOUNTS), population);
    }

    public static int chooseHub(SplittableRandom random) {
        return random.nextInt(HUBS) * STRIDE;
    }

    private static void chooseEnds(SplittableRandom random, int population, Links links, int i) {
        int src = chooseAccount(random, population);
        int dst = src / RING * RING + random.nextInt(RING);
        int draw = random.nextInt(100);
        if (draw < 12) {
            src = inFamily(src, 0);
            dst = chooseHub(random);
        } else if (draw < 15) {
            src = inFamily(src, 1);
            dst = src + STRIDE;
        } else if (draw == 15 && random.nextInt(20) == 0) {
            dst = random.nextInt(population);
        }
        links.src()[i] = src;
        links.dst()[i] = dst;
    }

    private static int inFamily(int account, int family) {
        return account / STRIDE * STRIDE + family * RING + account % RING;
    }

    private long chooseTime(SplittableRandom random, long nowMs) {
        return switch (random.nextInt(400)) {
            case 0 -> nowMs - graceMs - random.nextLong(20 * windowMs);
            case 1, 2 -> nowMs - graceMs - random.nextLong(windowMs);
            case 3 -> window(nowMs - graceMs) * windowMs - random.nextInt(2);
            case 4 -> nowMs + random.nextLong(12 * windowMs);
            case 5 -> nowMs + 100_000 * windowMs;
            default -> nowMs - random.nextInt(TIMELY_MS);
        };
    }
}
