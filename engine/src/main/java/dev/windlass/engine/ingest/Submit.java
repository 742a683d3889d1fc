package dev.windlass.engine.ingest;

import dev.windlass.api.Keys;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import java.nio.charset.StandardCharsets;

/** Carries a submission to the partition of its key. */
public record Submit(int partition, Submission submission) implements Request<Verdict> {
    public static Submit of(Submission submission, int partitions) {
        byte[] key = submission.key().getBytes(StandardCharsets.UTF_8);
        return new Submit(Keys.partitionOf(Keys.hash(key, 0, key.length), partitions), submission);
    }

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
