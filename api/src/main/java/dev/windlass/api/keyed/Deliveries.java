package dev.windlass.api.keyed;

import dev.windlass.api.Combiner;
import dev.windlass.api.HeapGate;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One round's messages of one kind, by the slot of their key: folded as they are read if there is a combiner, and
 * otherwise grouped by a counting sort. The cost follows the messages and not the keys, so a round with few messages is
 * cheap however large the partition is.
 */
final class Deliveries<M> {
    private static final int KEPT_BYTES = 64 << 10;

    private final Pairs<?, M> pairs;
    private final @Nullable Combiner combiner;

    /** Whole messages if they are folded, and otherwise only their values. */
    private final Rows rows;

    private int[] counts = {};
    private int[] starts = {};
    private int[] receivers = {};

    Deliveries(Messages<?, M> messages) {
        this(
                messages.pairs,
                messages.inPlace,
                new Rows(messages.inPlace == null ? messages.pairs.values().width() : messages.pairs.width()));
    }

    /** Groups values into {@code rows}, in the order of their receivers' slots. */
    Deliveries(Pairs<?, M> pairs, Rows rows) {
        this(pairs, null, rows);
    }

    private Deliveries(Pairs<?, M> pairs, @Nullable Combiner combiner, Rows rows) {
        this.pairs = pairs;
        this.combiner = combiner;
        this.rows = rows;
    }

    /** Replaces the last round's messages, and adds the keys that are new. */
    void load(Iterable<Rows> inbox, KeyedRows keys) {
        for (int slot : receivers) {
            counts[slot] = 0;
        }
        rows.truncate(0);
        Slots distinct = new Slots();
        List<int[]> slotsOfBatches = new ArrayList<>();
        for (Rows batch : inbox) {
            int[] slots = slotsOf(batch, keys);
            if (combiner != null) {
                fold(combiner, batch, slots, distinct);
            } else {
                count(slots, distinct);
                slotsOfBatches.add(slots);
            }
        }
        receivers = distinct.sortedDistinct(keys.size());
        if (combiner == null) {
            place(inbox, slotsOfBatches.iterator());
        }
    }

    /** Frees the round's messages unless they are few, or a node would hold those of all its partitions at once. */
    void endRound() {
        if (rows.encodedBytes() > KEPT_BYTES) {
            rows.clear();
        }
    }

    void forEachReceiver(IntConsumer action) {
        Arrays.stream(receivers).forEach(action);
    }

    List<M> of(int slot) {
        return countOf(slot) == 0
                ? List.of()
                : new RowList<>(pairs.values(), rows, combiner == null ? 0 : Pairs.VALUE, starts[slot], counts[slot]);
    }

    int countOf(int slot) {
        return slot < counts.length ? counts[slot] : 0;
    }

    private int[] slotsOf(Rows batch, KeyedRows keys) {
        int[] slots;
        if (pairs.values().hasText()) {
            slots = HeapGate.newInts(batch.size());
            Arrays.setAll(
                    slots,
                    row -> keys.insert(
                            batch.get(row, 0), batch.bytes(), batch.bytesOffset(row), pairs.keyLength(batch, row)));
        } else {
            slots = keys.insertKeysOf(batch);
        }
        if (keys.size() > counts.length) {
            counts = HeapGate.copyOf(counts, keys.size() + keys.size() / 2);
            starts = HeapGate.copyOf(starts, counts.length);
        }
        return slots;
    }

    private void fold(Combiner fold, Rows batch, int[] slots, Slots distinct) {
        for (int row = 0; row < slots.length; row++) {
            int slot = slots[row];
            if (counts[slot] == 0) {
                counts[slot] = 1;
                starts[slot] = rows.addCopy(batch, row);
                distinct.add(slot);
            } else {
                fold.combine(rows, starts[slot], batch, row);
            }
        }
    }

    private void count(int[] slots, Slots distinct) {
        for (int slot : slots) {
            if (counts[slot]++ == 0) {
                distinct.add(slot);
            }
        }
    }

    /** Each receiver's start begins at the end of its range, and counts down as its values are placed. */
    private void place(Iterable<Rows> inbox, Iterator<int[]> slotsOfBatches) {
        int total = 0;
        for (int slot : receivers) {
            total = Math.addExact(total, counts[slot]);
            starts[slot] = total;
        }
        if (pairs.values().hasText()) {
            placeWithText(inbox, slotsOfBatches, total);
            return;
        }
        Slots.addRows(rows, total);
        for (Rows batch : inbox) {
            int[] slots = slotsOfBatches.next();
            for (int row = 0; row < slots.length; row++) {
                int place = --starts[slots[row]];
                for (int field = 0; field < rows.width(); field++) {
                    rows.set(place, field, batch.get(row, Pairs.VALUE + field));
                }
            }
        }
    }

    /** Bytes can only be appended, so these are copied in their final order. */
    private void placeWithText(Iterable<Rows> inbox, Iterator<int[]> slotsOfBatches, int total) {
        Rows unsorted = new Rows(rows.width(), total);
        int[] order = HeapGate.newInts(total);
        for (Rows batch : inbox) {
            int[] slots = slotsOfBatches.next();
            for (int row = 0; row < slots.length; row++) {
                order[--starts[slots[row]]] = unsorted.size();
                pairs.values().write(pairs.value(batch, row), unsorted);
            }
        }
        for (int row : order) {
            rows.addCopy(unsorted, row);
        }
    }
}
