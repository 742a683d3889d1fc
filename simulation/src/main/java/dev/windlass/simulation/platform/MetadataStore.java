package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.platform.Metadata.Versioned;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The values that the voters agree on. */
public final class MetadataStore {
    private final Map<String, Versioned> values = new HashMap<>();

    public int keys() {
        return values.size();
    }

    public long bytes() {
        return values.values().stream().mapToLong(v -> v.value().length).sum();
    }

    /** Changes a value behind the nodes' backs, as to stand for one that an earlier release has left. */
    public void rewrite(String key, UnaryOperator<byte[]> change) {
        values.computeIfPresent(key, (_, old) -> new Versioned(change.apply(old.value()), old.version() + 1));
    }

    Optional<Versioned> read(String key) {
        return Optional.ofNullable(values.get(key))
                .map(v -> new Versioned(v.value().clone(), v.version()));
    }

    public boolean compareAndSet(String key, int expectedVersion, byte[] value) {
        Versioned current = values.get(key);
        if ((current == null ? Metadata.ABSENT : current.version()) != expectedVersion) {
            return false;
        }
        values.put(key, new Versioned(value, expectedVersion + 1));
        return true;
    }

    boolean delete(String key) {
        return values.remove(key) != null;
    }
}
