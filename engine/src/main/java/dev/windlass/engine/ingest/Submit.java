package dev.windlass.engine.ingest;

import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;

/** Carries a submission to the partition of its key. */
public record Submit(int partition, Submission submission) implements Request<Verdict> {
    public static int partitionOf(String key, int partitions) {
        return Submission.isOrdered(key)
                ? LoopContext.ORDERED_PARTITION
                : Keys.partitionOf(Decision.hashOf(key), partitions);
    }

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
