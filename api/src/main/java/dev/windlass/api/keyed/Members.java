package dev.windlass.api.keyed;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import java.util.List;

/** The keys of one partition that take part in a loop, with their input. All of it is loop state. */
final class Members<K, V> {
    final KeyedRows keys;

    private final Blueprint<K, V> blueprint;
    private final LoopContext context;
    private final Rows input;

    /** Where the input of each key that had an entry ends. */
    private final Rows inputEnds;

    Members(Blueprint<K, V> blueprint, LoopContext context) {
        this.blueprint = blueprint;
        this.context = context;
        this.keys = context.keyedRows("keys", 1);
        this.input = context.rows("input", blueprint.input.values().width());
        this.inputEnds = context.rows("input ends", 1);
    }

    /** Takes in the keys that have input or are included. */
    void enter(Iterable<Rows> inbox) {
        Deliveries<V> grouped = new Deliveries<>(blueprint.input, input);
        grouped.load(inbox, keys);
        Rows included = new Rows(1);
        for (K key : blueprint.included) {
            int row = blueprint.input.keys().add(key, included);
            if (Keys.partitionOf(included.get(row, 0), context.partitions()) == context.partition()) {
                keys.insertKeyOf(included, row);
            }
        }
        for (int slot = 0, end = 0; slot < keys.size(); slot++) {
            end += grouped.countOf(slot);
            inputEnds.add(end);
        }
    }

    K id(int slot) {
        return blueprint.input.keys().read(keys.rows(), slot);
    }

    List<V> input(int slot) {
        int last = inputEnds.size() - 1;
        int start = endOf(Math.min(slot - 1, last));
        return new RowList<>(blueprint.input.values(), input, 0, start, endOf(Math.min(slot, last)) - start);
    }

    private int endOf(int slot) {
        return slot < 0 ? 0 : (int) inputEnds.get(slot, 0);
    }
}
