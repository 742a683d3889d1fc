package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.simulation.world.NodeProcess;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** One process's client of the {@link MetadataStore}. */
record SimMetadata(Site site, NodeProcess process) implements Metadata {
    private static final Pattern KEY = Pattern.compile("[A-Za-z0-9.-]+");

    @Override
    public CompletableFuture<Optional<Versioned>> read(String key) {
        return call(Operation.METADATA_READ, () -> site.metadata().read(key));
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(String key, int expectedVersion, byte[] value) {
        if (!KEY.matcher(key).matches() || value.length > MAX_VALUE_BYTES) {
            throw new AssertionError("The store would refuse " + value.length + " bytes under the key " + key);
        }
        byte[] copy = value.clone();
        site.world().trace(Arrays.hashCode(copy));
        return call(Operation.METADATA_WRITE, () -> site.metadata().compareAndSet(key, expectedVersion, copy));
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
        return call(Operation.METADATA_DELETE, () -> site.metadata().delete(key))
                .thenAccept(_ -> {});
    }

    @Override
    public void avoidSlow(Set<Integer> nodes) {
        if (nodes.contains(process.node())) {
            site.quorum().stepDown(process.node());
        }
    }

    private <T> CompletableFuture<T> call(Operation operation, StoreCall.Effect<T> effect) {
        return StoreCall.start(site, process, operation, () -> site.quorum().serves(process.node()), effect);
    }
}
