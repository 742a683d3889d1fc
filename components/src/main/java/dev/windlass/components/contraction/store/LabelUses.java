package dev.windlass.components.contraction.store;

import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.common.AccountLayout;

/**
 * Records which of a partition's {@link AccountLayout#LABEL_TEXTS} each {@link Generation} has used as a label since it was last
 * cleared. The history of former rings refers to those texts too, so each is needed until its forest is replaced. A forest that has
 * never been cleared keeps no such record, so none of its texts can be freed.
 */
public final class LabelUses {
    /**
     * Two bit sets of texts' slots, one for each generation. The row with the key {@code slot / 64}, which is also its position, has
     * 64 bits of each.
     */
    static final TableSpec TABLE = new TableSpec("label-uses", 3).startingEmpty();

    private LabelUses() {}

    /** Removes the label texts in a range of slots that the live forest has never used. The other forest must be empty. */
    public static void removeUnused(ForestPhase live, int from, int to) {
        if (live.generation().notesLabels.get(live) == 0) {
            return;
        }
        Table texts = live.table(AccountLayout.LABEL_TEXTS);
        Table uses = live.table(TABLE);
        for (int slot = from; slot < Math.min(to, texts.size()); slot++) {
            long bits = slot / Long.SIZE < uses.size() ? uses.get(slot / Long.SIZE, fieldOf(live)) : 0;
            if ((bits & 1L << slot) == 0 && !texts.isVacant(slot)) {
                texts.remove(slot);
            }
        }
    }

    static void note(ForestPhase forest, int slot) {
        if (forest.generation().notesLabels.get(forest) != 0) {
            Table uses = forest.table(TABLE);
            while (uses.size() <= slot / Long.SIZE) {
                uses.insert(uses.size());
            }
            long bits = uses.get(slot / Long.SIZE, fieldOf(forest));
            if ((bits & 1L << slot) == 0) {
                uses.set(slot / Long.SIZE, fieldOf(forest), bits | 1L << slot);
            }
        }
    }

    static void clear(ForestPhase forest) {
        Table uses = forest.table(TABLE);
        for (int row = 0; row < uses.size(); row++) {
            if (uses.get(row, fieldOf(forest)) != 0) {
                uses.set(row, fieldOf(forest), 0);
            }
        }
        forest.generation().notesLabels.set(forest, 1);
    }

    private static int fieldOf(ForestPhase forest) {
        return forest.generation() == Generation.FIRST ? 1 : 2;
    }
}
