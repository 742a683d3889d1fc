package dev.windlass.bench.http;

import org.jspecify.annotations.Nullable;

/** What the cluster says about one account in one window. An account not seen by then has no label and size 0. */
public record Lookup(long window, String account, @Nullable String label, long size) {}
