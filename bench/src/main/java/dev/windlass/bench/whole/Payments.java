package dev.windlass.bench.whole;

import static dev.windlass.traffic.Scramble.below;
import static dev.windlass.traffic.Scramble.draw;

import dev.windlass.traffic.Giant;
import java.util.List;

/** Chooses the four accounts that are looked up for a payment. */
record Payments(Schedule schedule) {
    /** Most retractions are applied within so many windows. */
    private static final int RECENT_GROUPS = 16;

    /**
     * Returns the four accounts to look up for a payment: two of one block, which may not exist yet, a merchant, and one of a group
     * that was lately tagged or cut. With a giant, the second is instead an account whose link was lately removed from that.
     */
    List<String> parties(long bits, int step) {
        long block = Links.activeBlock(draw(bits, 0), schedule.born(step));
        long group = Math.max(0, step - below(draw(bits, 1), RECENT_GROUPS));
        Cuts cuts = schedule.cuts();
        return List.of(
                anyOf(block, draw(bits, 2)),
                cuts == null || cuts.perStep() == 0 ? anyOf(block, draw(bits, 3)) : endIn(cuts, group, draw(bits, 3)),
                spell(Graph.skewed(draw(bits, 4), schedule.tied(step)), 0),
                anyOf(group * schedule.groupBlocks() + below(draw(bits, 5), schedule.groupBlocks()), draw(bits, 6)));
    }

    private String endIn(Cuts cuts, long group, long bits) {
        Giant giant = cuts.giant();
        long link = giant.link(giant.removed((int) (group * cuts.perStep() + below(bits, cuts.perStep()))));
        Graph graph = schedule.load().graph();
        return graph.spelling().spell(graph.idInGiant((bits & 1) == 0 ? Giant.low(link) : Giant.high(link)));
    }

    private String anyOf(long block, long bits) {
        return spell(block, (int) below(bits, Block.ACCOUNTS));
    }

    private String spell(long block, int account) {
        Graph graph = schedule.load().graph();
        return graph.spelling().spell(graph.id(block, account));
    }
}
