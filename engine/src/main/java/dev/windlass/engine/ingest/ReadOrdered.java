package dev.windlass.engine.ingest;

import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;

/**
 * Asks for the records of ordered submissions in a window and all later ones, whether or not those are published. Those with times of their own may be missing. Other records may come
 * with them.
 */
public record ReadOrdered(ReadInput from) implements Request<ReadInput.Page> {
    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
