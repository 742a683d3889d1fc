package dev.windlass.bench.whole;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The pattern that the graph repeats: 256 accounts in 16 cells, with 384 distinct links. Each cell is cut into cycles of 4, 8 or 16. Every
 * other cell holds shoppers, who also pay merchants, and the rest have chords.
 *
 * <p>A merchant is account 0 of an earlier block, which is in the giant whatever is retracted. So a block's components follow from its own
 * {@link State}, and a check needs no memory for the graph.
 */
final class Block {
    static final int ACCOUNTS = 256;

    /** Stands for the far end of a link to a merchant. */
    static final int MERCHANT = ACCOUNTS;

    /** Stands for the junk hub. */
    static final int HUB = ACCOUNTS + 1;

    private static final int CELL_ACCOUNTS = 16;
    private static final int[] RING_SIZES = {4, 4, 8, 16};

    /** The links that come when the block is born. */
    static final List<Pair> CYCLES = IntStream.range(0, ACCOUNTS)
            .mapToObj(from -> new Pair(from, along(from, 1)))
            .toList();

    /** The links that come one window later, and so join components that have been published. */
    static final List<Pair> TIES = ties(/* glued= */ false);

    /** The ties of a block whose rings the hub glues to the giant. */
    static final List<Pair> GLUED_TIES = ties(/* glued= */ true);

    static final int LINKS = CYCLES.size() + TIES.size();

    /** What a retraction removes. By the size of the ring it splits off one account, a piece of the giant, or nothing. */
    static final List<Pair> CUT = IntStream.range(1, ACCOUNTS / CELL_ACCOUNTS)
            .map(cell -> cell * CELL_ACCOUNTS)
            .mapToObj(first ->
                    List.of(CYCLES.get(first), CYCLES.get(first + 1), TIES.get(first / 2), TIES.get(first / 2 + 1)))
            .flatMap(List::stream)
            .toList();

    /** The links that are sent again. Nothing ever removes them, so a repeat changes no answer. */
    static final List<Pair> REPEATED = repeated();

    /** A link between two of the block's accounts, or from one to {@link #MERCHANT} or {@link #HUB}. */
    record Pair(int from, int to) {}

    /** Which of its links a block has in some window. */
    enum State {
        UNBORN,
        BORN,
        TIED,
        CUT,
        GLUED,
        UNGLUED;

        List<Pair> links() {
            List<Pair> links = new ArrayList<>(this == UNBORN ? List.of() : CYCLES);
            switch (this) {
                case UNBORN, BORN -> {}
                case TIED, CUT -> links.addAll(TIES);
                case GLUED, UNGLUED -> links.addAll(GLUED_TIES);
            }
            links.removeIf(link -> (this == CUT && Block.CUT.contains(link)) || (this == UNGLUED && link.to() == HUB));
            return links;
        }
    }

    private Block() {}

    /** Tells whether an account gets the tag when its block is tagged. */
    static boolean isSuspect(int account) {
        return account % 7 == 3;
    }

    private static List<Pair> ties(boolean glued) {
        return IntStream.range(0, ACCOUNTS / 2)
                .map(tie -> 2 * tie + tie % 2)
                .mapToObj(from -> new Pair(from, farEnd(from, glued)))
                .toList();
    }

    private static int farEnd(int from, boolean glued) {
        if (from / CELL_ACCOUNTS % 2 == 0) {
            return glued && from % CELL_ACCOUNTS == CELL_ACCOUNTS - 1 ? HUB : MERCHANT;
        }
        return glued ? HUB : along(from, 2);
    }

    private static int along(int account, int steps) {
        int size = RING_SIZES[account / CELL_ACCOUNTS / 2 % RING_SIZES.length];
        return account / size * size + (account + steps) % size;
    }

    private static List<Pair> repeated() {
        List<Pair> links = new ArrayList<>(TIES);
        links.retainAll(GLUED_TIES);
        links.addAll(CYCLES);
        links.removeAll(CUT);
        return List.copyOf(links);
    }
}
