package dev.windlass.bench.whole;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The components of a block in one state. */
final class Pieces {
    private static final Map<Block.State, Pieces> BY_STATE = new ConcurrentHashMap<>();

    private final int[] pieceOf = IntStream.rangeClosed(0, Block.HUB).toArray();
    private final int[][] members = new int[Block.ACCOUNTS][];
    private final int[] inGiant;
    private final long rings;

    private Pieces(Block.State state) {
        state.links().forEach(link -> join(pieceOf[link.from()], pieceOf[link.to()]));
        Arrays.setAll(members, account -> state == Block.State.UNBORN ? new int[0] : membersOf(pieceOf[account]));
        inGiant = membersOf(pieceOf[Block.MERCHANT]);
        rings = IntStream.range(0, Block.ACCOUNTS)
                .filter(account -> !isInGiant(account) && members[account].length > 0 && members[account][0] == account)
                .count();
    }

    static Pieces of(Block.State state) {
        return BY_STATE.computeIfAbsent(state, Pieces::new);
    }

    boolean isInGiant(int account) {
        return pieceOf[account] == pieceOf[Block.MERCHANT];
    }

    /**
     * Returns the block's accounts that are connected to the given one, or none if that does not exist. The caller must not change
     * the array.
     */
    int[] members(int account) {
        return members[account];
    }

    IntStream inGiant() {
        return Arrays.stream(inGiant);
    }

    /** Counts the components outside the giant. */
    long rings() {
        return rings;
    }

    private void join(int one, int other) {
        Arrays.setAll(pieceOf, account -> pieceOf[account] == one ? other : pieceOf[account]);
    }

    private int[] membersOf(int piece) {
        return IntStream.range(0, Block.ACCOUNTS)
                .filter(account -> pieceOf[account] == piece)
                .toArray();
    }
}
