package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.store.Binding;

/**
 * The retracted accounts that no link of a {@link Rebuild} has named yet. A link that does not {@linkplain Binding bind} leaves no trace in the
 * forest, so being alone there does not tell. A cluster in which all links bind has no rows. It is valid for one call of a loop.
 */
public final class Unlinked {
    /** A slot, and 1 while that holds. */
    static final TableSpec TABLE = new TableSpec("unlinked-accounts", 2).startingEmpty();

    private final Table accounts;

    public Unlinked(LoopPhase phase) {
        accounts = phase.table(TABLE);
    }

    /** Comes before the rebuild's first link. */
    void addRetracted(LoopPhase phase, Cut cut) {
        Removed.retractedSlots(phase, cut).forEach(slot -> accounts.set(accounts.insert(slot), 1, 1));
    }

    public void noteLink(int slot) {
        if (has(slot)) {
            accounts.set(accounts.find(slot), 1, 0);
        }
    }

    boolean has(int slot) {
        int row = accounts.size() == 0 ? KeyedRows.ABSENT : accounts.find(slot);
        return row != KeyedRows.ABSENT && accounts.get(row, 1) != 0;
    }
}
