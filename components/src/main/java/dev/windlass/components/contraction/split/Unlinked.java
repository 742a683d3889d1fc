package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.store.Binding;
import java.util.stream.IntStream;

/**
 * The retracted and expired accounts for which a {@link Rebuild} has not yet met any link. Being alone in the forest does not show
 * that, since a link that does not {@linkplain Binding bind} leaves no trace there. The table is empty in a cluster where all links
 * bind. An instance is valid for one call of a loop.
 */
public final class Unlinked {
    /** A bit set of slots. Each row has the key {@code slot / 64}, and one bit for each of those 64 slots. */
    static final TableSpec TABLE = new TableSpec("unlinked-slots", 2).startingEmpty();

    private final Table accounts;

    public Unlinked(LoopPhase phase) {
        accounts = phase.table(TABLE);
    }

    /**
     * Resets the set to all accounts that {@code cut} has retracted or that have expired. Call it before the rebuild joins its first
     * link.
     */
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
