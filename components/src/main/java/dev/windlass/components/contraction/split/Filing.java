package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.SortedRows;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Records how rings have split before a rebuild switches to its forest, a slice at a time, if there are too many splits
 * to record during the switch. It first writes the {@linkplain Pieces#EARLY_PIECES pieces}, and then each old ring's
 * heir, its largest piece. Neither forest is repaired from then on, so rings only grow, and the switch looks only at
 * those that have.
 */
final class Filing {
    /**
     * The candidates for each old ring's largest piece that all slices have found, as rows of
     * {@link Inheritance#CLAIMS}.
     */
    static final ArchiveSpec CLAIMS = new ArchiveSpec("early-claims", Inheritance.CLAIMS.width());

    final NextKeys suspects;
    final NextKeys claims;

    Filing(LoopContext context) {
        suspects = new NextKeys(context, Suspects.ARCHIVE);
        claims = new NextKeys(context, CLAIMS);
    }

    static void begin(ForestPhase live) {
        Register.FILED.set(live, 0);
        Register.HOOKS_AT_FILING.set(live, Joins.next(live) + 1L);
    }

    static boolean hasBegun(LoopPhase phase) {
        return Register.HOOKS_AT_FILING.get(phase) != 0;
    }

    static void endPieces(LoopPhase phase) {
        phase.archive(Suspects.ARCHIVE).clear();
        Register.FILED.set(phase, 0);
    }

    static void end(LoopPhase phase) {
        phase.archive(CLAIMS).clear();
        Register.HOOKS_AT_FILING.set(phase, 0);
    }

    static SortedRows heirs(LoopPhase building) {
        ArchiveView rows = building.archive(Pieces.EARLY_HEIRS);
        return new SortedRows(rows, rows.size());
    }

    /**
     * Returns the old roots whose heir has been stored ahead of the switch, and whose rings the live forest has since
     * merged into others.
     */
    static IntStream attachedRoots(ForestPhase live, ForestPhase building, int partition) {
        Joins hooks = new Joins(live, partition);
        SortedRows heirs = heirs(building);
        return IntStream.range(
                        heirs.size() == 0 ? hooks.size() : (int) Register.HOOKS_AT_FILING.get(live) - 1, hooks.size())
                .map(hooks::slot)
                .sorted()
                .filter(node -> heirs.find(node) != Forest.NONE);
    }

    boolean leavesAny() {
        return suspects.leavesAny() || claims.leavesAny();
    }

    LongStream foundSuspects() {
        KeyedRows found = suspects.found();
        return IntStream.range(0, found.size()).mapToLong(row -> found.get(row, 0));
    }

    /** Stores the largest piece of each old ring that this slice has picked. */
    void storeHeirs(ForestPhase live, ForestPhase building) {
        building.archive(Pieces.EARLY_HEIRS)
                .append(Inheritance.heirsOf(claims.found(), live, live.table(Forest.ACCOUNTS), _ -> false));
        claims.pass(building);
    }
}
