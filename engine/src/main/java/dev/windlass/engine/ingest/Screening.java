package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.StoredFormat;

/**
 * The oldest {@linkplain Submission#screening edition} of the rules for rejecting input, such as a deny-list, that a
 * node's new input may have been checked against.
 *
 * <p>An {@link InputSearch} stores it with the voters, and then tells the owners of the latest plan. An owner under any
 * later plan reads it there before it takes input.
 */
public final class Screening {
    private static final String KEY = "screening";
    private static final StoredFormat<Stored> FORMAT = new StoredFormat<>("least screening", Stored.class, "Screening");

    private record Stored(int edition) {}

    private final NodeContext node;
    private final Permits oneReader;
    private int least;
    private long readUnderEpoch;

    Screening(NodeContext node) {
        this.node = node;
        this.oneReader = new Permits(node.fibers(), 1);
    }

    /** Returns once the voters have this edition or a later one. It does not wait out their outage. */
    static void store(NodeContext node, int edition) {
        Cell<Stored> stored = read(node);
        if (stored.value().edition() < edition) {
            byte[] raised = FORMAT.encode(new Stored(edition));
            if (!node.fibers().await(node.platform().metadata().compareAndSet(KEY, stored.version(), raised))) {
                throw EngineException.unavailable("Another node has just stored an edition of the rules");
            }
        }
    }

    public void require(int edition) {
        least = Math.max(least, edition);
    }

    /**
     * Reads the required edition from the voters, once for each epoch. Call it before a newly owned partition takes
     * input.
     */
    public void catchUp(long epoch) {
        oneReader.hold(() -> {
            if (readUnderEpoch < epoch) {
                require(read(node).value().edition());
                readUnderEpoch = epoch;
            }
        });
    }

    boolean isOutdated(Submission submission) {
        return submission.screening() != 0 && submission.screening() < least && !Submission.isOrdered(submission.key());
    }

    private static Cell<Stored> read(NodeContext node) {
        return Cell.read(node.fibers(), node.platform().metadata(), KEY, FORMAT, new Stored(0));
    }
}
