package dev.windlass.api.keyed;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * One round's messages of one kind, grouped by the slot of their key. It is a counting sort whose cost follows the
 * messages and not the keys, so a round with few messages is cheap however large the partition is.
 */
final class Deliveries<M> {
    private final Pairs<?, M> pairs;
    private int[] counts = {};
    private int[] starts = {};
    private int[] receivers = {};
    private Rows values;

    Deliveries(Pairs<?, M> pairs) {
        this.pairs = pairs;
        this.values = new Rows(pairs.values().width());
    }

    /** Replaces the last round's messages, and adds the keys that are new. */
    void load(Iterable<Rows> inbox, KeyedRows keys) {
        for (int slot : receivers) {
            counts[slot] = 0;
        }
        Ints slots = new Ints();
        for (Rows batch : inbox) {
            for (int row = 0; row < batch.size(); row++) {
                slots.add(keys.insert(
                        batch.get(row, 0), batch.bytes(), batch.bytesOffset(row), pairs.keyLength(batch, row)));
            }
        }
        count(slots, keys.size());
        values = new Rows(values.width(), slots.size());
        if (pairs.values().hasText()) {
            placeWithText(inbox, slots);
        } else {
            placeFields(inbox, slots);
        }
    }

    void forEachReceiver(IntConsumer action) {
        Arrays.stream(receivers).forEach(action);
    }

    List<M> of(int slot) {
        return slot < counts.length && counts[slot] > 0
                ? new RowList<>(pairs.values(), values, starts[slot], counts[slot])
                : List.of();
    }

    /** Returns the values in the order of their receivers' slots. */
    Rows values() {
        return values;
    }

    int countOf(int slot) {
        return slot < counts.length ? counts[slot] : 0;
    }

    /** Leaves each receiver's start at the end of its range, from where placing counts down. */
    private void count(Ints slots, int keyCount) {
        if (keyCount > counts.length) {
            counts = new int[keyCount + keyCount / 4];
            starts = new int[counts.length];
        }
        Ints distinct = new Ints();
        for (int index = 0; index < slots.size(); index++) {
            if (counts[slots.get(index)]++ == 0) {
                distinct.add(slots.get(index));
            }
        }
        receivers = distinct.sortedDistinct(keyCount);
        int end = 0;
        for (int slot : receivers) {
            end += counts[slot];
            starts[slot] = end;
        }
    }

    private void placeFields(Iterable<Rows> inbox, Ints slots) {
        for (int index = 0; index < slots.size(); index++) {
            values.add();
        }
        int index = 0;
        for (Rows batch : inbox) {
            for (int row = 0; row < batch.size(); row++) {
                int place = --starts[slots.get(index++)];
                for (int field = 0; field < values.width(); field++) {
                    values.set(place, field, batch.get(row, Pairs.VALUE + field));
                }
            }
        }
    }

    /** Bytes can only be appended, so these are copied in their final order. */
    private void placeWithText(Iterable<Rows> inbox, Ints slots) {
        Rows unsorted = new Rows(values.width(), slots.size());
        int[] order = new int[slots.size()];
        for (Rows batch : inbox) {
            for (int row = 0; row < batch.size(); row++) {
                order[--starts[slots.get(unsorted.size())]] = unsorted.size();
                pairs.values().write(pairs.value(batch, row), unsorted);
            }
        }
        for (int row : order) {
            values.addCopy(unsorted, row);
        }
    }
}
