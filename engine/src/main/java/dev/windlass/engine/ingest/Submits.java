package dev.windlass.engine.ingest;

import dev.windlass.engine.Verdict;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Carries small submissions to the node that owns all their partitions. */
public record Submits(List<Submit> all) implements Request<Submits.Outcomes> {
    /** An outcome for each submission, in their order. */
    public record Outcomes(List<Outcome> all) {}

    /** With neither a verdict nor a refusal for want of room, the submission is to be sent again by itself. */
    record Outcome(@Nullable Verdict verdict, String overload) {
        static final Outcome SEND_ALONE = new Outcome(null, "");
    }

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
