package dev.windlass.components.contraction.store;

import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;

/**
 * Reads the size, label and main part of the rings of one partition's roots, and adds them to a {@link Group}. It is
 * valid for one call of a loop.
 */
public final class RootRings {
    /** The root that was read last. */
    final RootRow root;

    final MainParts mainParts;
    final Era era;

    public RootRings(LoopPhase phase, LoopContext context) {
        era = phase instanceof ForestPhase forest ? forest.era() : new Era(context.window(), 0);
        root = new RootRow(phase, era);
        mainParts = new MainParts(phase, context.partition());
    }

    public void add(int slot, Group group) {
        root.read(slot);
        group.size += root.size();
        root.offerLabel(group.label);
        mainParts.consider(root, group.main);
    }
}
