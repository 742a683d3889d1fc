package dev.windlass.components.read;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How many accounts of a ring have each tag. They are unpacked whenever they are read, since a map takes ten times the heap. */
public final class TagCounts extends AbstractMap<String, Long> {
    private static final int OBJECT_BYTES = 48;

    private final byte[] packed;

    private TagCounts(byte[] packed) {
        this.packed = packed;
    }

    /** Takes over what {@link #pack} has made. */
    public static Map<String, Long> of(byte[] packed) {
        return packed.length == 0 ? Map.of() : new TagCounts(packed);
    }

    public static byte[] pack(Map<String, Long> counts) {
        byte[] packed = new byte
                [counts.keySet().stream()
                        .mapToInt(name -> 1 + name.length() + Long.BYTES)
                        .sum()];
        ByteBuffer out = ByteBuffer.wrap(packed);
        counts.forEach((name, count) ->
                out.put((byte) name.length()).put(name.getBytes(US_ASCII)).putLong(count));
        return packed;
    }

    /** For counts that {@link #of} has returned. One that is there several times counts once. */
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
    public Set<Entry<String, Long>> entrySet() {
        Map<String, Long> counts = new LinkedHashMap<>();
        for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
            byte[] name = new byte[in.get()];
            in.get(name);
            counts.put(new String(name, US_ASCII), in.getLong());
        }
        return Collections.unmodifiableMap(counts).entrySet();
    }
}
