package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Lets many nodes share one read of a key's version. A read that is sure to be current is a write to the voters, so a key that every
 * node keeps checking would otherwise cost as many writes as there are nodes.
 *
 * <p>Each node asks one voter, which gathers the questions of a moment and reads once after the last of them has come.
 */
public final class VersionDesk {
    /** Holds a cluster of 1,000 nodes to 25 reads of a key a second, and delays a small one by nothing. */
    private static final int NODES_PER_GATHERING_MILLI = 5;

    private static final long PATIENCE_MILLIS = 250;

    private final NodeContext node;
    private final Fibers fibers;
    private final Map<String, CompletableFuture<Integer>> gathering = new HashMap<>();

    /** Asks a voter for a version with every change that was confirmed before. */
    public record Question(String key) implements Request<Answer> {}

    /** The version that a {@link Question} has asked for. */
    public record Answer(int version) {}

    public VersionDesk(NodeContext node) {
        this.node = node;
        this.fibers = node.fibers();
        node.rpc().serve(Question.class, question -> new Answer(fibers.await(nextRead(question.key()))));
    }

    /** Returns nothing if this node's voter does not answer promptly. The caller then reads for itself. */
    public OptionalInt ask(String key) {
        int voter = node.id() % node.lineup().voters();
        try {
            return node.view().isDown(voter)
                    ? OptionalInt.empty()
                    : OptionalInt.of(node.rpc()
                            .call(voter, new Question(key), gatheringMillis() + PATIENCE_MILLIS, () -> true)
                            .version());
        } catch (EngineException _) {
            return OptionalInt.empty();
        }
    }

    private CompletableFuture<Integer> nextRead(String key) {
        return gathering.computeIfAbsent(
                key,
                _ -> fibers.begin(() -> {
                    fibers.sleep(gatheringMillis());
                    gathering.remove(key);
                    return fibers.await(node.platform().metadata().version(key));
                }));
    }

    private long gatheringMillis() {
        return node.lineup().count() / NODES_PER_GATHERING_MILLI;
    }
}
