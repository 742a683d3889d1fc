package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.store.Binding;
import java.util.stream.IntStream;

/**
 * The retracted and expired accounts that no link of a {@link Rebuild} has named yet. A link that does not {@linkplain Binding bind} leaves no trace in the
 * forest, so being alone there does not tell. A cluster in which all links bind has no rows. It is valid for one call of a loop.
 */
public final class Unlinked {
    /** A slot divided by 64, and a bit for each of those slots. */
    static final TableSpec TABLE = new TableSpec("unlinked-slots", 2).startingEmpty();

    private final Table accounts;

    public Unlinked(LoopPhase phase) {
        accounts = phase.table(TABLE);
    }

    /** Comes before the rebuild's first link. */
    void addRetracted(LoopPhase phase, Cut cut) {
        IntStream.range(0, accounts.size())
                .filter(row -> accounts.get(row, 1) != 0)
                .forEach(row -> accounts.set(row, 1, 0));
        Removed.slotsNeedingLink(phase, cut).forEach(this::flip);
    }

    public void noteLink(int slot) {
        if (has(slot)) {
            flip(slot);
        }
    }

    boolean has(int slot) {
        int row = accounts.size() == 0 ? KeyedRows.ABSENT : accounts.find(slot / Long.SIZE);
        return row != KeyedRows.ABSENT && (accounts.get(row, 1) & 1L << slot) != 0;
    }

    private void flip(int slot) {
        int row = accounts.insert(slot / Long.SIZE);
        accounts.set(row, 1, accounts.get(row, 1) ^ 1L << slot);
    }
}
