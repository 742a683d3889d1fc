package dev.windlass.engine.coordinator;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.Shape;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** Compares a node's {@link Shape} with the one in the control record. A misfit is an {@link IllegalStateException}. */
public final class StoredShape {
    private StoredShape() {}

    /**
     * Throws if this node's settings or job do not fit the stored shape. It is for a node whose engine has not started
     * yet.
     */
    public static void requireFit(EngineSettings settings, JobPlan job, Metadata metadata)
            throws ExecutionException, InterruptedException {
        read(metadata).ifPresent(stored -> Shape.of(settings, job).requireSameAs(stored.withGainsOf(job)));
    }

    /** Returns the cluster's shape, unless no coordinator has run yet. */
    public static Optional<Shape> read(Metadata metadata) throws ExecutionException, InterruptedException {
        return metadata.read(Control.KEY)
                .get()
                .map(found -> Control.FORMAT.decode(found.value()).plan().shape());
    }

    static void requireFit(Shape own, JobPlan job, Control control) {
        own.requireSameAs(control.plan().shape().withGainsOf(job));
    }
}
