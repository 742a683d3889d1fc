package dev.windlass.components.read;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.Rows;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * How many accounts of a ring have each tag. The counts are kept packed, and are unpacked whenever they are read, since
 * a map takes ten times the heap.
 */
public final class TagCounts extends AbstractMap<String, Long> {
    private static final int OBJECT_BYTES = 48;

    private final byte[] packed;

    private TagCounts(byte[] packed) {
        this.packed = packed;
    }

    /** Returns a map over the counts that {@link #append} has packed. It keeps the array, without a copy. */
    public static Map<String, Long> of(byte[] packed) {
        return packed.length == 0 ? Map.of() : new TagCounts(packed);
    }

    /** Appends one tag's name and count to the bytes of the last row. Tags must be appended in the order of their names. */
    public static void append(Rows out, byte[] name, long count) {
        byte[] packed = ByteBuffer.allocate(1 + name.length + Long.BYTES)
                .put((byte) name.length)
                .put(name)
                .putLong(count)
                .array();
        out.appendBytes(packed, 0, packed.length);
    }

    /** Returns the heap that some maps from {@link #of} take. A map that is in the list several times counts once. */
    public static long heapBytesOf(List<Map<String, Long>> all) {
        Set<Map<String, Long>> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
        distinct.addAll(all);
        return distinct.stream()
                .mapToLong(counts -> counts instanceof TagCounts own ? OBJECT_BYTES + own.packed.length : 0)
                .sum();
    }

    @Override
    public boolean isEmpty() {
        return packed.length == 0;
    }

    @Override
    public void forEach(BiConsumer<? super String, ? super Long> action) {
        for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
            int length = in.get();
            String name = new String(packed, in.position(), length, US_ASCII);
            action.accept(name, in.position(in.position() + length).getLong());
        }
    }

    @Override
    public Set<Entry<String, Long>> entrySet() {
        Map<String, Long> counts = new LinkedHashMap<>();
        forEach(counts::put);
        return Collections.unmodifiableMap(counts).entrySet();
    }
}
