package dev.windlass.engine.ingest;

import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;

/**
 * Asks for the records of ordered submissions, such as changes of tags, in a window and all later ones, published or not. Records
 * with times of their own may be missing from the answer, and other records may be in it.
 */
public record ReadOrdered(ReadInput from) implements Request<ReadInput.Page> {
    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
