package dev.windlass.components.common;

import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.TagCounts;
import java.util.Arrays;
import java.util.Map;

/**
 * Tells how many accounts of a root's component have each tag. In an answer's row, those counts follow the label's text
 * in the bytes.
 */
public interface RingTags {
    RingTags NONE = new RingTags() {
        @Override
        public boolean areUsed(PartitionView state) {
            return false;
        }

        @Override
        public Appender in(PartitionView state) {
            return (_, _) -> {};
        }
    };

    /** Writes the counts of tags of one partition's roots into an answer. */
    interface Appender {
        /** Appends a root's counts of tags, except those of 0, to the bytes of the last row of {@code out}. */
        void appendTo(Rows out, int root);
    }

    /** Tells whether any partition may have a count of tags. */
    boolean areUsed(PartitionView state);

    Appender in(PartitionView state);

    /** Reads the label whose key is in a field, and whose text is the first {@code length} bytes of a row. */
    static AccountId labelIn(Rows rows, int row, int field, int length) {
        Rows label = new Rows(1, 1);
        label.add(rows.get(row, field));
        label.appendBytes(rows.bytes(), rows.bytesOffset(row), length);
        return AccountId.read(label, 0, 0);
    }

    /** Reads the counts of tags that follow the first {@code skipped} bytes of a row. */
    static Map<String, Long> read(Rows rows, int row, int skipped) {
        int start = rows.bytesOffset(row);
        int length = rows.bytesLength(row);
        return length == skipped
                ? Map.of()
                : TagCounts.of(Arrays.copyOfRange(rows.bytes(), start + skipped, start + length));
    }
}
