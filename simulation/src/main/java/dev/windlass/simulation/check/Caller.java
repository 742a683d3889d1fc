package dev.windlass.simulation.check;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.World;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Calls nodes as a real client does: it gives up on a silent node and tries another, while the first call lives on. */
final class Caller {
    private static final int PATIENCE_MILLIS = 3_000;
    private static final int MAX_BACK_OFF_MILLIS = 400;

    /** The Java client probes a quiet node, and so finds this soon that it has stopped. */
    private static final int PROBED_MILLIS = 300;

    // The longest that a client may take, if its records are never to be late.
    private static final int SLOWEST_PATIENCE_MILLIS = 4_000;
    private static final int SLOWEST_RETRY_MILLIS = 2_000;

    /** Longer than a call's few seconds and any pause of its node together. */
    private static final long MAX_CALL_MICROS = 45_000_000;

    private final Cluster cluster;
    private final World world;
    private final Set<Integer> silentNodes = new HashSet<>();
    private Set<Integer> unlisted = Set.of();
    private IntSupplier firstNode;
    private boolean isSlowest;
    private boolean probes;
    private boolean avoidsSilentNodes;
    private boolean retriesAtRandom;
    private int retryAfterMillis;
    private int refusals;
    private String lastRefusal = "none";

    Caller(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.firstNode = cluster::anyNode;
    }

    /** Returns a caller that does its part against late records, and nothing more. */
    static Caller slowest(Cluster cluster) {
        Caller caller = new Caller(cluster);
        caller.isSlowest = true;
        caller.avoidSilentNodes();
        caller.retryAfter(SLOWEST_RETRY_MILLIS);
        return caller;
    }

    /** Runs a call on a thread of the node's process, and returns its answer if one comes in time. */
    <T> Optional<T> ask(int node, String name, Function<Engine, T> call) {
        NodeProcess process = cluster.process(node);
        // A machine without power is silent. Only a client that would meet it again and again is spared the wait.
        if (avoidsSilentNodes ? process.refusesConnections() : !process.isAlive()) {
            return Optional.empty();
        }
        Engine engine = cluster.engine(node);
        CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
        process.start(() -> {
            process.after(
                    MAX_CALL_MICROS,
                    () -> Invariant.CALLS_END.check(answer.isDone(), () -> name + " hangs on node " + node));
            try {
                answer.complete(Optional.ofNullable(call.apply(engine)));
            } catch (EngineException e) {
                refusals++;
                lastRefusal = name + " on node " + node + ": " + e.getMessage();
                Invariant.CALLS_END.check(isTemporary(e), () -> e.reason() + " from " + lastRefusal);
                answer.complete(Optional.empty());
            }
        });
        process.whileConnected(() -> await(answer, process), () -> answer.complete(Optional.empty()));
        if (!answer.isDone() && avoidsSilentNodes) {
            silentNodes.add(node);
        }
        return answer.getNow(Optional.empty());
    }

    private boolean await(CompletableFuture<?> answer, NodeProcess process) {
        if (!probes) {
            return world.await(answer, isSlowest ? SLOWEST_PATIENCE_MILLIS : PATIENCE_MILLIS);
        }
        int waitedMillis = PROBED_MILLIS;
        while (!world.await(answer, PROBED_MILLIS) && process.isRunning() && waitedMillis < PATIENCE_MILLIS) {
            waitedMillis += PROBED_MILLIS;
        }
        return answer.isDone();
    }

    /** These are a 503 or a 429 over HTTP. */
    private static boolean isTemporary(EngineException refusal) {
        return refusal.reason() == EngineException.Reason.UNAVAILABLE
                || refusal.reason() == EngineException.Reason.OVERTAKEN
                || refusal.reason() == EngineException.Reason.OVERLOADED;
    }

    void leaveOut(Set<Integer> nodes) {
        unlisted = nodes;
    }

    void beginAt(int node) {
        firstNode = () -> node;
    }

    void avoidSilentNodes() {
        avoidsSilentNodes = true;
    }

    void leaveStoppedNodes() {
        probes = true;
        avoidSilentNodes();
    }

    void retryAtRandom() {
        retriesAtRandom = true;
    }

    void retryAfter(int millis) {
        retryAfterMillis = millis;
    }

    int refusals() {
        return refusals;
    }

    /** Tries the nodes in turn, from a random one unless told otherwise, until one answers. */
    <T> T insist(IntFunction<Optional<T>> attempt) {
        for (int node = firstNode.getAsInt();
                ;
                node = retriesAtRandom
                        ? cluster.anyNode()
                        : (node + 1) % cluster.settings().nodes()) {
            silentNodes.removeIf(silent -> cluster.process(silent).isRunning());
            if (unlisted.contains(node)
                    || (silentNodes.contains(node)
                            && silentNodes.size() + unlisted.size()
                                    < cluster.settings().nodes())) {
                continue;
            }
            Optional<T> answer = attempt.apply(node);
            if (answer.isPresent()) {
                return answer.get();
            }
            world.sleep(Math.max(retryAfterMillis, world.random().nextInt(1, MAX_BACK_OFF_MILLIS)));
        }
    }

    /** Runs {@code work} on a thread of its own, and fails the run unless it ends in time. */
    void within(long limitMillis, String goal, Runnable work, Supplier<String> diagnosis) {
        Invariant.MAKES_PROGRESS.check(
                world.await(world.fork(work), limitMillis),
                () -> "Could not " + goal + " in " + limitMillis + " ms. Last refusal: " + lastRefusal + ". "
                        + diagnosis.get());
    }
}
