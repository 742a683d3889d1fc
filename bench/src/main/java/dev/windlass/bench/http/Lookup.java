package dev.windlass.bench.http;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the cluster says about one account in one window. An account not seen by then has no label and size 0. */
public record Lookup(long window, String account, @Nullable String label, long size, Map<String, Long> tags) {
    public Lookup(long window, String account, @Nullable String label, long size) {
        this(window, account, label, size, Map.of());
    }
}
