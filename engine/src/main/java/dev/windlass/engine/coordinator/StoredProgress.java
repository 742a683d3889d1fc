package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Progress;

/** Reads the control record from the voters, for a node that must be sure of all that was decided before it asked. */
public final class StoredProgress {
    private StoredProgress() {}

    public static Progress read(NodeContext node) {
        return node.fibers()
                .await(node.platform().metadata().read(Control.KEY))
                .map(found -> Control.FORMAT.decode(found.value()).progress())
                .orElseThrow(() -> EngineException.unavailable("The cluster is starting"));
    }
}
