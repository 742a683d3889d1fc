package dev.windlass.bench.whole;

import dev.windlass.traffic.Giant;
import org.jspecify.annotations.Nullable;

/**
 * Says which blocks are born, tagged and cut when. Live windows are counted from 0 here, and called steps.
 *
 * <p>The preloaded blocks begin with the groups, one for each step, and end with those that the hub glues. A group is tagged in its step, and cut
 * a few steps later.
 */
public final class Schedule {
    /** Tags are counted for a while before their rings split. */
    static final int STEPS_FROM_TAG_TO_CUT = 2;

    private static final int LINKS_PER_NEW_LINK = 10;
    private static final long HUB_LINKS_PER_BLOCK =
            Block.GLUED_TIES.stream().filter(link -> link.to() == Block.HUB).count();

    private final Load load;
    private final long preloaded;
    private final long[] bornBy;
    private final @Nullable Cuts cuts;

    public Schedule(Load load) {
        this.load = load;
        preloaded = Math.max(1, Math.ceilDiv(load.accounts(), Block.ACCOUNTS));
        bornBy = new long[load.warmUpWindows() + load.phases().size() * load.phaseWindows()];
        int perStep = (int) Math.ceilDiv(load.removals() * load.windowMs(), 1000);
        cuts = load.giant() == null
                ? null
                : new Cuts(
                        new Giant(
                                load.giant(),
                                load.giantAccounts(),
                                Math.multiplyExact(perStep, steps()),
                                load.graph().seed()),
                        perStep,
                        steps());
        double blocks = 0;
        for (int step = 0; step < steps(); step++) {
            blocks += (double) links(step) / LINKS_PER_NEW_LINK / Block.LINKS;
            bornBy[step] = preloaded + (long) blocks;
            if (links(step) < 2 * Block.LINKS) {
                throw new IllegalArgumentException("a window needs at least " + 2 * Block.LINKS + " links");
            }
            if (Links.ofStep(this, 0, step).newLinks() > links(step)) {
                throw new IllegalArgumentException("the load falls too far in " + phase(step)
                        + ", which must tie the accounts of the window before"
                        + (cuts == null ? "" : ", and replace the giant's removed links"));
            }
        }
        long lacking = steps() * groupBlocks() - firstGlued();
        if (lacking > 0) {
            throw new IllegalArgumentException("so many removals and so large a hub need --accounts "
                    + (preloaded + lacking) * Block.ACCOUNTS + " or more");
        }
    }

    Load load() {
        return load;
    }

    /** Returns the schedule of the giant's retractions, or null if this run has no giant. */
    @Nullable
    Cuts cuts() {
        return cuts;
    }

    /** Counts the giant's links that have been sent by the end of a step. */
    long giantLinks(long step) {
        return cuts == null ? 0 : cuts.sent(step);
    }

    /** Returns how many links one retraction names. */
    long linksPerRetraction() {
        return cuts == null ? groupBlocks() * Block.CUT.size() : cuts.perStep();
    }

    int steps() {
        return bornBy.length;
    }

    /** Returns the number of a step's phase, which is negative in the warm-up. */
    int phaseNumber(int step) {
        return Math.floorDiv(step - load.warmUpWindows(), load.phaseWindows());
    }

    int firstStepOf(int phase) {
        return load.warmUpWindows() + phase * load.phaseWindows();
    }

    /** The warm-up has the first phase's load. */
    Phase phase(int step) {
        int number = phaseNumber(step);
        return number < 0 ? load.phases().getFirst().calmed() : load.phases().get(number);
    }

    int links(int step) {
        return (int) (phase(step).linksFactor() * load.links() * load.windowMs() / 1000);
    }

    /** Counts the blocks that exist at the end of any step, also one before the first or after the last. */
    long born(long step) {
        return step < 0 ? preloaded : bornBy[(int) Math.min(step, steps() - 1)];
    }

    /** Counts those of them that have their ties. */
    long tied(long step) {
        return born(Math.min(step, steps() - 1) - 1);
    }

    long preloaded() {
        return preloaded;
    }

    long firstGlued() {
        return preloaded - Math.ceilDiv(load.hubLinks(), HUB_LINKS_PER_BLOCK);
    }

    /** Groups are tagged even if nothing is removed. */
    long groupBlocks() {
        long removals = load.giant() == null ? load.removals() : 0;
        return Math.max(1, Math.ceilDiv(removals * load.windowMs(), 1000L * Block.CUT.size()));
    }
}
