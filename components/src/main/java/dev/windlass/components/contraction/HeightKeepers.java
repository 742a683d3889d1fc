package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.heights.HeightKeeper;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Generation;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * A pass's {@link HeightKeeper} for each of the two forests. The forest of a rebuild gets heights only once it has all stored links,
 * and keeps them when it becomes the live one. Messages about a forest that is not in use are dropped.
 */
final class HeightKeepers {
    private final LoopContext context;
    private final int sliceEntries;
    private final Map<Generation, HeightKeeper> keepers = new EnumMap<>(Generation.class);

    /** The forests that were in use when this superstep began. */
    private List<ForestPhase> forests = List.of();

    HeightKeepers(LoopContext context, int sliceEntries) {
        this.context = context;
        this.sliceEntries = sliceEntries;
    }

    HeightKeeper live() {
        return of(forests.getFirst());
    }

    HeightKeeper second() {
        return of(forests.get(1));
    }

    /**
     * Tells whether the live forest's flood of heights had no spare memory or disk in this pass, so that another pass
     * for it would be useless.
     */
    boolean lackedRoom(Finish finish) {
        return of(ForestPhase.live(finish, context.window())).lackedRoom();
    }

    boolean needsAnotherPass() {
        return forests.stream().anyMatch(forest -> of(forest).needsAnotherPass());
    }

    private HeightKeeper of(ForestPhase forest) {
        return keepers.computeIfAbsent(
                forest.generation(), generation -> new HeightKeeper(context, generation, sliceEntries));
    }

    /** Lets each forest's keeper handle its incoming messages. Call it first in each superstep. */
    void receive(Superstep step) {
        forests = inUse(step);
        forests.forEach(forest -> of(forest).receive(forest));
    }

    /**
     * Lets each forest's keeper flood and send, and tells whether this partition's floods have more to do. Call it last in each
     * superstep.
     */
    boolean send(HeightKeeper.Allowance live, HeightKeeper.Allowance second) {
        boolean floods = false;
        for (ForestPhase forest : forests) {
            floods |= of(forest).send(forest, forest.isBuilding() ? second : live);
        }
        return floods;
    }

    void finish(Finish finish) {
        inUse(finish).forEach(forest -> of(forest).finish(forest));
    }

    private List<ForestPhase> inUse(LoopPhase phase) {
        ForestPhase live = ForestPhase.live(phase, context.window());
        return Rebuild.phase(phase).compareTo(Rebuild.Phase.COUNTED) >= 0
                ? List.of(live, ForestPhase.building(phase))
                : List.of(live);
    }
}
