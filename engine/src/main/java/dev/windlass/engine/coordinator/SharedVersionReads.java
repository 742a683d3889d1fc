package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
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
 * <p>Each node asks one voter, which gathers the questions of a moment and asks the coordinator once. That has just renewed its lease, and so
 * needs no further write. If it does not answer, the voter reads for itself.
 */
public final class SharedVersionReads {
    /**
     * A voter gathers questions for one millisecond for each this many nodes. That holds a cluster of 1,000 nodes to 25
     * reads of a key a second, and hardly delays a small one.
     */
    private static final int NODES_PER_GATHERING_MILLI = 5;

    private static final long PATIENCE_MILLIS = 200;

    private final NodeContext node;
    private final Fibers fibers;
    private final Map<String, CompletableFuture<Integer>> gathering = new HashMap<>();

    /** Asks for a version that is no older than {@link Engine#SHARED_VERSION_AGE}. */
    public record Question(String key, boolean isGathered) implements Request<Answer> {}

    /** The version that a {@link Question} has asked for. */
    public record Answer(int version) {}

    public SharedVersionReads(NodeContext node) {
        this.node = node;
        this.fibers = node.fibers();
        node.rpc()
                .serve(
                        Question.class,
                        question -> new Answer(
                                question.isGathered() ? read(question.key()) : fibers.await(nextRead(question.key()))));
    }

    /**
     * Asks this node's voter for a key's version. It returns nothing if the voter does not answer promptly, and the
     * caller then reads for itself.
     */
    public OptionalInt ask(String key) {
        return ask(
                node.id() % node.lineup().voters(),
                new Question(key, /* isGathered= */ false),
                gatheringMillis() + 2 * PATIENCE_MILLIS);
    }

    private OptionalInt ask(int voter, Question question, long patienceMillis) {
        try {
            return node.view().isDown(voter)
                    ? OptionalInt.empty()
                    : OptionalInt.of(node.rpc()
                            .call(voter, question, patienceMillis, () -> true)
                            .version());
        } catch (EngineException _) {
            return OptionalInt.empty();
        }
    }

    private int read(String key) {
        return fibers.await(node.platform().metadata().versionWithin(key, Engine.SHARED_VERSION_AGE));
    }

    private CompletableFuture<Integer> nextRead(String key) {
        return gathering.computeIfAbsent(
                key,
                _ -> fibers.begin(() -> {
                    fibers.sleep(gatheringMillis());
                    gathering.remove(key);
                    OptionalInt known = node.view().isInContact()
                            ? ask(node.view().coordinator(), new Question(key, /* isGathered= */ true), PATIENCE_MILLIS)
                            : OptionalInt.empty();
                    return known.orElseGet(() -> read(key));
                }));
    }

    private long gatheringMillis() {
        return node.lineup().count() / NODES_PER_GATHERING_MILLI;
    }
}
