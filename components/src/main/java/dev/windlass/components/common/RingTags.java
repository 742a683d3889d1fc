package dev.windlass.components.common;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Tells how many accounts of a root's component have each tag. In a row, that follows the label's text. */
public interface RingTags {
    RingTags NONE = new RingTags() {
        @Override
        public boolean areUsed(PartitionView state) {
            return false;
        }

        @Override
        public Map<String, Long> countsOf(PartitionView state, int root) {
            return Map.of();
        }
    };

    /** Tells whether any partition may have a count. */
    boolean areUsed(PartitionView state);

    /** Returns the counts that are not 0, in the order of their names. */
    Map<String, Long> countsOf(PartitionView state, int root);

    /** Appends a root's counts to the bytes of the last row. */
    default void appendTo(Rows out, PartitionView state, int root) {
        countsOf(state, root).forEach((name, count) -> {
            ByteBuffer bytes = ByteBuffer.allocate(1 + name.length() + Long.BYTES);
            bytes.put((byte) name.length()).put(name.getBytes(US_ASCII)).putLong(count);
            out.appendBytes(bytes.array(), 0, bytes.capacity());
        });
    }

    /** Reads the label whose key is in a field, and whose text is the first {@code length} bytes of a row. */
    static AccountId labelIn(Rows rows, int row, int field, int length) {
        Rows label = new Rows(1, 1);
        label.add(rows.get(row, field));
        label.appendBytes(rows.bytes(), rows.bytesOffset(row), length);
        return AccountId.read(label, 0, 0);
    }

    /** Reads the counts that follow the first {@code skipped} bytes of a row. */
    static Map<String, Long> read(Rows rows, int row, int skipped) {
        if (rows.bytesLength(row) == skipped) {
            return Map.of();
        }
        ByteBuffer bytes =
                ByteBuffer.wrap(rows.bytes(), rows.bytesOffset(row) + skipped, rows.bytesLength(row) - skipped);
        SortedMap<String, Long> counts = new TreeMap<>();
        while (bytes.hasRemaining()) {
            byte[] name = new byte[bytes.get()];
            bytes.get(name);
            counts.put(new String(name, US_ASCII), bytes.getLong());
        }
        return Collections.unmodifiableSortedMap(counts);
    }
}
