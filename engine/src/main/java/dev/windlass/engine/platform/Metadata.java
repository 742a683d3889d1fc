package dev.windlass.engine.platform;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A small replicated store of versioned values, which never loses a write that it has confirmed.
 *
 * <p>A key is a short name of letters, digits, dots and hyphens. Every future completes within a few seconds. One that
 * fails leaves the outcome unknown: the write may have happened, or may still happen.
 */
public interface Metadata {
    /** The version of a key that has no value. */
    int ABSENT = -1;

    /** The largest value that can be stored. */
    int MAX_VALUE_BYTES = 900_000;

    /** The coordinator's record. Windows and its lease depend on it, so its writes wait for no others. */
    String CONTROL_KEY = "control";

    /** Reads a value that is at least as new as every write confirmed, to any node, before this call. */
    CompletableFuture<Optional<Versioned>> read(String key);

    /** Reads a value that was once stored, and may be old. Unlike {@link #read}, it need not cost the voters a synced write. */
    default CompletableFuture<Optional<Versioned>> glance(String key) {
        return read(key);
    }

    /** Returns the version that {@link #read} would find, or {@link #ABSENT}, at less cost if the value is large. */
    default CompletableFuture<Integer> version(String key) {
        return read(key).thenApply(found -> found.map(Versioned::version).orElse(ABSENT));
    }

    /** Like {@link #version}, but it may miss the writes of the last moments. For a node that has just written, that costs the voters no write. */
    default CompletableFuture<Integer> versionWithin(String key, Duration maxAge) {
        return version(key);
    }

    /**
     * Stores a value if the key's version is still {@code expectedVersion}, and tells whether it was. The new version
     * is {@code expectedVersion + 1}. An answer of false means that this call changed nothing.
     */
    CompletableFuture<Boolean> compareAndSet(String key, int expectedVersion, byte[] value);

    /** Removes a key, if it is there. */
    CompletableFuture<Void> delete(String key);

    /**
     * Names the nodes that are slow, so that calls neither go through them nor wait for them as leaders. It replaces the last
     * such hint.
     */
    default void avoidSlow(Set<Integer> nodes) {}

    /** Like {@link #avoidSlow}, for the nodes that a coordinator counts as down while it hears most voters. */
    default void avoidDown(Set<Integer> nodes) {}

    /** A value and its version. */
    record Versioned(byte[] value, int version) {}
}
