package dev.windlass.api;

import java.nio.charset.StandardCharsets;
import java.util.SortedMap;

/**
 * How long after its last time a value of some {@link Sets} comes <em>due</em>, by its bytes. No age is negative.
 *
 * @param byText the ages of the values whose bytes are these texts in UTF-8
 */
public record Ages(SortedMap<String, Long> byText, long ofOthers) {
    public static final long NEVER = Long.MAX_VALUE;

    public long of(byte[] bytes) {
        return byText.getOrDefault(new String(bytes, StandardCharsets.UTF_8), ofOthers);
    }
}
