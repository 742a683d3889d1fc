package dev.windlass.engine.ingest;

import dev.windlass.engine.Verdict;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the records of ordered submissions in a window and all later ones, whether or not those are published. Other records may come
 * with them.
 */
public record ReadOrdered(ReadInput from) implements Request<ReadInput.Page> {
    /** Asks which verdict the key of an ordered submission holds. */
    public record Question(String key) implements Request<Answer> {}

    public record Answer(@Nullable Verdict verdict) {}

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
