package dev.windlass.bench.whole;

import static dev.windlass.traffic.Scramble.below;
import static dev.windlass.traffic.Scramble.draw;

import dev.windlass.bench.load.Spelling;
import dev.windlass.traffic.Scramble;

/** Gives the accounts of all blocks their ids, which are scattered so that the cluster gains nothing from the pattern. */
public record Graph(long seed, Spelling spelling) {
    /** The smallest of all ids, which account 0 of block 0 has. */
    static final long GIANT_LABEL = Long.MIN_VALUE;

    private static final long HUB_NUMBER = -1;

    /** An account's number is that of its block times the size of a block, plus its place there. */
    long id(long number) {
        return Scramble.apply(number ^ salt()) ^ Scramble.apply(salt()) ^ GIANT_LABEL;
    }

    long number(long id) {
        return Scramble.invert(id ^ GIANT_LABEL ^ Scramble.apply(salt())) ^ salt();
    }

    long id(long block, int account) {
        return id(block * Block.ACCOUNTS + account);
    }

    /** Returns the id of an account of the giant. Those accounts take the numbers just below the hub's, counting down. */
    long idInGiant(int account) {
        return id(HUB_NUMBER - 1 - account);
    }

    /** Returns the giant's account for an account number. The result is negative for the hub and for a block's account. */
    static long inGiant(long number) {
        return HUB_NUMBER - 1 - number;
    }

    long hub() {
        return id(HUB_NUMBER);
    }

    long farEnd(long block, Block.Pair link) {
        return switch (link.to()) {
            case Block.HUB -> hub();
            case Block.MERCHANT -> id(skewed(draw(seed, block * Block.ACCOUNTS + link.from()), Math.max(1, block)), 0);
            default -> id(block, link.to());
        };
    }

    /** Returns a number below a bound. The k-th has about 1/k of the first one's chance. */
    static long skewed(long bits, long bound) {
        long octaveStart = 1L << below(bits, Long.SIZE - Long.numberOfLeadingZeros(bound));
        return (octaveStart - 1 + (bits & (octaveStart - 1))) % bound;
    }

    private long salt() {
        return draw(seed, -1L << 40);
    }
}
