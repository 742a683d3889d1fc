package dev.windlass.api;

import java.nio.charset.StandardCharsets;
import java.util.SortedMap;

/**
 * How long after it was last added a value in some {@link Sets} is <em>due</em>, for example to expire. That depends on the value's
 * bytes. No age is negative.
 *
 * @param byText the age for the values whose bytes are each of these texts in UTF-8. All other values have {@code ofOthers}.
 */
public record Ages(SortedMap<String, Long> byText, long ofOthers) {
    public static final long NEVER = Long.MAX_VALUE;

    public long of(byte[] bytes) {
        return byText.getOrDefault(new String(bytes, StandardCharsets.UTF_8), ofOthers);
    }
}
