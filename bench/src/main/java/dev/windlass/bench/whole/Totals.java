package dev.windlass.bench.whole;

import dev.windlass.bench.whole.Block.State;

/** The sums over all blocks in one window. */
final class Totals {
    private long accounts;
    private long components = 1;
    private long giantSize;
    private long giantTagged;

    Totals(Schedule schedule, Effects effects, long firstWindow, long window) {
        long step = window - firstWindow;
        for (int group = 0; group < schedule.steps(); group++) {
            Effects.Done done = effects.doneTo(group, window);
            add(done.cut() ? State.CUT : State.TIED, schedule.groupBlocks(), done.tagged());
        }
        long glued = schedule.preloaded() - schedule.firstGlued();
        boolean hubIsGone = effects.doneTo(Effects.HUB, window).cut();
        add(hubIsGone ? State.UNGLUED : State.GLUED, glued, /* tagged= */ false);
        add(State.TIED, schedule.tied(step) - glued - schedule.steps() * schedule.groupBlocks(), /* tagged= */ false);
        add(State.BORN, schedule.born(step) - schedule.tied(step), /* tagged= */ false);
        if (glued > 0 && !hubIsGone) {
            accounts++;
            giantSize++;
        }
    }

    long accounts() {
        return accounts;
    }

    long components() {
        return components;
    }

    long giantSize() {
        return giantSize;
    }

    long giantTagged() {
        return giantTagged;
    }

    private void add(State state, long blocks, boolean tagged) {
        Pieces pieces = Pieces.of(state);
        accounts += blocks * Block.ACCOUNTS;
        components += blocks * pieces.rings();
        giantSize += blocks * pieces.inGiant().count();
        giantTagged +=
                tagged ? blocks * pieces.inGiant().filter(Block::isSuspect).count() : 0;
    }
}
