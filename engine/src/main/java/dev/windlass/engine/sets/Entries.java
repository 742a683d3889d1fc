package dev.windlass.engine.sets;

import dev.windlass.api.HeapGate;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView;
import java.util.Arrays;

/**
 * Unpacked entries of sets, stored as columns. An entry is either a <em>span</em> of sightings from a first to a last time, or a
 * <em>tombstone</em>, which removes the sightings before its first time.
 *
 * <p>The <em>end</em> column, which is unsigned, tells the two apart. A span's end is twice its last time. A read adds one if that
 * time is only a bound, because a later sighting has replaced the true one. So when two spans are joined, the greater end is the
 * right one.
 *
 * <p>A tombstone's end is twice its first time, minus one, minus its lane. For an {@linkplain Sets#removeOpenly open} tombstone it
 * is two less again.
 */
public final class Entries {
    /** The heap that one entry takes, apart from its text. */
    static final int BYTES_PER_ENTRY = 4 * Long.BYTES + Integer.BYTES;

    private static final int LEAST_CAPACITY = 16;
    private static final int QUICK_GROWTH_BELOW = 1 << 14;

    long[] keys = {};
    long[] values = {};
    long[] firsts = {};
    long[] ends = {};
    int[] textNumbers = {};
    int size;

    /** The texts that the entries refer to by number. All {@code Entries} that exchange entries share this object. */
    final Texts texts;

    private int firstCapacity = LEAST_CAPACITY;

    public Entries() {
        this(new Texts());
    }

    Entries(Texts texts) {
        this.texts = texts;
    }

    public int size() {
        return size;
    }

    /**
     * Tells whether adding one more entry might take the heap that these use, with any growth of their arrays, beyond
     * so many bytes.
     */
    public boolean wouldOutgrow(long bytes) {
        long entries = size < keys.length ? size : (long) size + nextGrowth();
        return entries * BYTES_PER_ENTRY + texts.heapBytes() > bytes;
    }

    private int nextGrowth() {
        return size == 0 ? firstCapacity : size < QUICK_GROWTH_BELOW ? 3 * size : size;
    }

    /** Returns empty entries that reuse the arrays of these, which must not be used any more. */
    public Entries emptied() {
        Entries empty = new Entries();
        empty.keys = keys;
        empty.values = values;
        empty.firsts = firsts;
        empty.ends = ends;
        empty.textNumbers = textNumbers;
        return empty;
    }

    /** Returns empty entries that allocate nothing yet, and at their first use a little more than these have filled. */
    public Entries successor() {
        Entries empty = new Entries();
        empty.firstCapacity += size + size / 8;
        return empty;
    }

    public void add(long key, long value, long firstTime, long lastTime, byte[] bytes, int offset, int length) {
        if (size == keys.length) {
            reserve(nextGrowth());
        }
        keys[size] = key;
        values[size] = value;
        firsts[size] = firstTime;
        ends[size] = lastTime << 1;
        textNumbers[size] = texts.numberOf(bytes, offset, length);
        size++;
    }

    public void addTombstone(int lane, long key, long value, long until, byte[] bytes, int offset, int length) {
        add(key, value, until, until, bytes, offset, length);
        ends[size - 1] -= 1 + lane;
    }

    /** Marks the tombstone that was added last as {@linkplain Sets#removeOpenly open}. */
    public void openLastTombstone() {
        ends[size - 1] -= Sets.LANES;
    }

    /** Returns all entries or the last of each value, as {@link SetsView} describes them. */
    public Rows toRows(boolean all) {
        Rows rows = new Rows(SetsView.WIDTH, size);
        for (int i = 0; i < size; i++) {
            if (all || i + 1 == size || !isSameValue(i, i + 1)) {
                long last = isTombstone(i) ? firsts[i] : (ends[i] >>> 1) ^ -(ends[i] & 1);
                rows.add(keys[i], values[i], isTombstone(i) ? SetsView.REMOVED : firsts[i], last);
                rows.appendBytesOf(texts.rows(), textNumbers[i]);
            }
        }
        return rows;
    }

    /** Returns for how many values there are entries, which must be sorted. */
    public int countValues() {
        int count = 0;
        for (int i = 0; i < size; i++) {
            count += i == 0 || !isSameValue(i - 1, i) ? 1 : 0;
        }
        return count;
    }

    /**
     * Drops the tombstones that have no span before them, from the start of some value on. Call it only if no other run
     * can have earlier entries.
     */
    public void dropIdleTombstones(int from) {
        int end = size;
        size = from;
        for (int i = from; i < end; i++) {
            if (!isTombstone(i) || (size > from && isSameValue(size - 1, i))) {
                addReserved(this, i);
            }
        }
    }

    /** Returns the first position after the last entry. */
    public SetsView.Position positionAfter() {
        byte[] text = texts.rows().copyBytes(textNumbers[size - 1]);
        return new SetsView.Position(keys[size - 1], values[size - 1], Arrays.copyOf(text, text.length + 1));
    }

    void addRange(Entries source, int from, int to) {
        int count = to - from;
        reserve(count);
        System.arraycopy(source.keys, from, keys, size, count);
        System.arraycopy(source.values, from, values, size, count);
        System.arraycopy(source.firsts, from, firsts, size, count);
        System.arraycopy(source.ends, from, ends, size, count);
        System.arraycopy(source.textNumbers, from, textNumbers, size, count);
        size += count;
    }

    /**
     * Adds another's entries, which all come after these, sorted by {@code order}, which it overwrites. Entries for the
     * same value become one. Repeats come at random, so it does not branch on them.
     */
    void addFolded(Entries source, int[] order, Folding.Listener listener) {
        reserve(source.size);
        int[] repeats = new int[2 * source.size];
        int distinct = addDistinct(source, order, repeats);
        gather(source.firsts, order, distinct, firsts);
        gather(source.ends, order, distinct, ends);
        for (int at = 0; at < 2 * (source.size - distinct); at += 2) {
            int kept = repeats[at + 1];
            firsts[kept] = Math.min(firsts[kept], source.firsts[repeats[at]]);
            extendTo(kept, source.ends[repeats[at]], listener);
        }
        size += distinct;
    }

    /** Extends a span to {@code end}, unless it ends later already. */
    void extendTo(int index, long end, Folding.Listener listener) {
        listener.folded(index, ends[index], end);
        ends[index] = Math.max(ends[index] + Long.MIN_VALUE, end + Long.MIN_VALUE) - Long.MIN_VALUE;
    }

    /** Adds a span of one sighting at {@code time}, with the key and value of an entry of {@code source}. */
    void addAt(long time, Entries source, int index) {
        reserve(1);
        addReserved(source, index);
        firsts[size - 1] = time;
        ends[size - 1] = time << 1;
    }

    /**
     * Writes each value once, without its times, and returns how many there are. It leaves their numbers at the start of {@code order},
     * and lists each further entry with the place of its value.
     */
    private int addDistinct(Entries source, int[] order, int[] repeats) {
        int start = size;
        // Copying one column at a time fits the processor's cache, and lets cache misses overlap.
        gather(source.keys, order, source.size, keys);
        gather(source.values, order, source.size, values);
        boolean hasTexts = texts.size() > 1;
        int distinct = 0;
        long key = 0;
        long value = 0;
        int text = -1;
        for (int rank = 0; rank < source.size; rank++) {
            int i = order[rank];
            int nextText = hasTexts ? source.textNumbers[i] : Texts.NONE;
            long difference = (key ^ keys[start + rank]) | (value ^ values[start + rank]) | (text ^ nextText);
            key = keys[start + rank];
            value = values[start + rank];
            text = nextText;
            keys[start + distinct] = key;
            values[start + distinct] = value;
            textNumbers[start + distinct] = text;
            order[distinct] = i;
            repeats[2 * (rank - distinct)] = i;
            repeats[2 * (rank - distinct) + 1] = start + distinct - 1;
            distinct += (int) ((difference | -difference) >>> (Long.SIZE - 1));
        }
        return distinct;
    }

    private void gather(long[] source, int[] order, int count, long[] column) {
        int start = size;
        for (int rank = 0; rank < count; rank++) {
            column[start + rank] = source[order[rank]];
        }
    }

    /** Returns these entries sorted, with each value's spans joined as far as {@code folding} allows. */
    Entries folded(Folding folding) {
        Entries folded = new Entries(texts);
        folding.fold(this, new EntrySort().orderOf(this), folded, Folding.Listener.NONE);
        return folded;
    }

    void addReserved(Entries source, int index) {
        keys[size] = source.keys[index];
        values[size] = source.values[index];
        firsts[size] = source.firsts[index];
        ends[size] = source.ends[index];
        textNumbers[size++] = source.textNumbers[index];
    }

    boolean isSameValue(int index, int other) {
        return values[index] == values[other] && keys[index] == keys[other] && textNumbers[index] == textNumbers[other];
    }

    boolean isTombstone(int index) {
        return ends[index] >>> 1 < firsts[index];
    }

    /**
     * Tells whether an entry is a tombstone whose time is at most the one given for its {@linkplain Sets#LANES lane}.
     */
    boolean isTombstoneThrough(int index, long[] times) {
        return isTombstone(index) && firsts[index] <= times[(int) (~ends[index] & 1)];
    }

    boolean isOpenTombstoneThrough(int index, long time) {
        return ends[index] >>> 1 < firsts[index] - 1 && firsts[index] <= time;
    }

    boolean hasTombstones() {
        long signs = 0;
        for (int i = 0; i < size; i++) {
            signs |= (ends[i] >>> 1) - firsts[i];
        }
        return signs < 0;
    }

    int compareTimes(int index, int other) {
        return firsts[index] != firsts[other]
                ? Long.compare(firsts[index], firsts[other])
                : Long.compareUnsigned(ends[index], ends[other]);
    }

    void dropFirst(int count) {
        int end = size;
        size = 0;
        addRange(this, count, end);
    }

    int compare(int index, Entries other, int otherIndex) {
        int order = compare(index, other.keys[otherIndex], other.values[otherIndex]);
        return order != 0 ? order : texts.compare(textNumbers[index], other.textNumbers[otherIndex]);
    }

    int compare(int index, SetsView.Position position) {
        int order = compare(index, position.key(), position.value());
        return order != 0 ? order : texts.compare(textNumbers[index], position.bytes(), 0, position.bytes().length);
    }

    /** Compares an entry with a key and a value, ignoring its text. */
    int compare(int index, long key, long value) {
        return keys[index] != key ? Long.compare(keys[index], key) : Long.compare(values[index], value);
    }

    void reserve(int more) {
        if (size + more > keys.length) {
            int capacity = Math.max(size + more, Math.max(LEAST_CAPACITY, 2 * keys.length));
            values = HeapGate.copyOf(values, capacity);
            firsts = HeapGate.copyOf(firsts, capacity);
            ends = HeapGate.copyOf(ends, capacity);
            textNumbers = HeapGate.copyOf(textNumbers, capacity);
            keys = HeapGate.copyOf(keys, capacity);
        }
    }
}
