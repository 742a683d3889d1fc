package dev.windlass.api.keyed;

import static dev.windlass.api.KeyedRows.ABSENT;

import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import java.util.AbstractSet;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Changes one partition's {@link LinkedSets} during one call of the engine, and presents each key's set as a {@link Set}. */
final class SetEditor<V> {
    private final LinkedSets<V> sets;
    private final Table keys;
    private final Table values;
    private final Table members;
    private final int fieldBytes;

    /** Counts the changes to the sets, so that an iterator can notice one that it did not make itself. */
    private int changes;

    SetEditor(SetStore<?, V> store, LoopPhase phase) {
        this.sets = new LinkedSets<>(store, phase::table);
        this.keys = phase.table(store.keyTable);
        this.values = phase.table(store.valueTable);
        this.members = phase.table(store.memberTable);
        this.fieldBytes = store.values().width() * Long.BYTES;
    }

    /** Returns a modifiable view of the set of the key in the given row. */
    Set<V> setOf(Rows loopKeys, int row) {
        return new KeySet(loopKeys, row);
    }

    private void linkFirst(int key, int member) {
        int next = sets.first(key);
        members.set(member, LinkedSets.LINKS, LinkedSets.links(ABSENT, next));
        if (next != ABSENT) {
            members.set(next, LinkedSets.LINKS, LinkedSets.links(member, sets.next(next)));
        }
        keys.setPair(key, LinkedSets.SIZE, sets.size(key) + 1L, member);
        changes++;
    }

    private void unlink(int key, int member) {
        int previous = sets.previous(member);
        int next = sets.next(member);
        if (previous != ABSENT) {
            members.set(previous, LinkedSets.LINKS, LinkedSets.links(sets.previous(previous), next));
        }
        if (next != ABSENT) {
            members.set(next, LinkedSets.LINKS, LinkedSets.links(previous, sets.next(next)));
        }
        members.set(member, LinkedSets.LINKS, LinkedSets.REMOVED);
        keys.setPair(key, LinkedSets.SIZE, sets.size(key) - 1L, previous == ABSENT ? next : sets.first(key));
        changes++;
    }

    private static int insertKeyOf(Rows rows, int row, Table table) {
        return table.insert(rows.get(row, 0), rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row));
    }

    private final class KeySet extends AbstractSet<V> {
        private final Rows loopKeys;
        private final int row;
        private int knownKey = ABSENT;

        KeySet(Rows loopKeys, int row) {
            this.loopKeys = loopKeys;
            this.row = row;
        }

        @Override
        public int size() {
            return sets.size(key());
        }

        @Override
        public boolean contains(@Nullable Object value) {
            return find(value) != ABSENT;
        }

        @Override
        public boolean add(V value) {
            Rows encoded = sets.encode(value);
            Cells.checkTextLength(encoded.bytesLength(0) - fieldBytes);
            if (knownKey == ABSENT) {
                knownKey = insertKeyOf(loopKeys, row, keys);
            }
            int member = members.insert(LinkedSets.memberKey(knownKey, insertKeyOf(encoded, 0, values)));
            // A new row is all zeros, so it reads as removed.
            boolean isNew = sets.isRemoved(member);
            if (isNew) {
                linkFirst(knownKey, member);
            }
            return isNew;
        }

        @Override
        public boolean remove(@Nullable Object value) {
            int member = find(value);
            if (member != ABSENT) {
                unlink(key(), member);
            }
            return member != ABSENT;
        }

        @Override
        public Iterator<V> iterator() {
            return new Walk(key());
        }

        @SuppressWarnings("unchecked") // The schema throws a ClassCastException for another type, as a Set may.
        private int find(@Nullable Object value) {
            return value == null ? ABSENT : sets.findMember(key(), (V) value);
        }

        /**
         * Returns the key's slot, or ABSENT. It looks again while that is ABSENT, since another view of this set may have added the
         * first value.
         */
        private int key() {
            if (knownKey == ABSENT) {
                knownKey = sets.findKey(loopKeys, row);
            }
            return knownKey;
        }
    }

    private final class Walk implements Iterator<V> {
        private final int key;
        private int next;
        private int last = ABSENT;
        private int expectedChanges = changes;

        Walk(int key) {
            this.key = key;
            this.next = sets.first(key);
        }

        @Override
        public boolean hasNext() {
            return next != ABSENT;
        }

        @Override
        public V next() {
            requireNoOtherChange();
            if (next == ABSENT) {
                throw new NoSuchElementException();
            }
            last = next;
            next = sets.next(last);
            return sets.valueOf(last);
        }

        @Override
        public void remove() {
            requireNoOtherChange();
            if (last == ABSENT) {
                throw new IllegalStateException("The iterator has no value to remove");
            }
            unlink(key, last);
            last = ABSENT;
            expectedChanges = changes;
        }

        private void requireNoOtherChange() {
            if (changes != expectedChanges) {
                throw new ConcurrentModificationException("The set was changed while a loop went through it");
            }
        }
    }
}
