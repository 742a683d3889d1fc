package dev.windlass.engine.protocol;

/**
 * The nodes that must know of a commit before it is shown. They are the first few, and only ever become more.
 *
 * <p>A majority of three need not meet a majority of five. So while their number grows, a quorum is a majority of both
 * sets, as in Raft's joint consensus. That lasts until most of the former voters know of the change, and so can tell
 * any reader that still asks only them.
 *
 * @param former the same as {@code present}, unless the number is growing
 */
public record Voters(int former, int present) {
    /** The value before the first coordinator has stored the number of voters. */
    public static final Voters UNKNOWN = new Voters(0, 0);

    public static Voters of(int count) {
        return new Voters(count, count);
    }

    public boolean isGrowing() {
        return former < present;
    }

    /** Tells whether some nodes, given as one bit each, are a quorum. */
    public boolean hasQuorumIn(int nodes) {
        return isMajority(nodes, former) && isMajority(nodes, present);
    }

    Voters orLater(Voters other) {
        return other.former > former || other.present > present ? other : this;
    }

    private static boolean isMajority(int nodes, int count) {
        return 2 * Integer.bitCount(nodes & ((1 << count) - 1)) > count;
    }
}
