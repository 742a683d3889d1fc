package dev.windlass.engine.loop;

import dev.windlass.api.Combiner;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;

/** Applies a channel's combiner, at the sender and at the receiver alike. */
final class Combining {
    private Combining() {}

    /** Returns one message for each distinct key among the batches. */
    static Rows fold(Combiner combiner, int width, Iterable<Rows> batches) {
        KeyedRows combined = new KeyedRows(width);
        for (Rows batch : batches) {
            for (int row = 0; row < batch.size(); row++) {
                int distinctKeys = combined.size();
                int slot = combined.insertKeyOf(batch, row);
                if (slot < distinctKeys) {
                    combiner.combine(combined.rows(), slot, batch, row);
                } else {
                    for (int field = 1; field < width; field++) {
                        combined.set(slot, field, batch.get(row, field));
                    }
                }
            }
        }
        return combined.rows();
    }
}
