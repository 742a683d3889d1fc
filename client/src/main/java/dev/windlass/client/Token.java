package dev.windlass.client;

import java.util.List;

/**
 * A token of a secured cluster, without its secret.
 *
 * @param roles some of {@code read}, {@code ingest} and {@code admin}
 * @param createdAt milliseconds since 1970
 */
public record Token(String name, List<String> roles, long createdAt) {}
