package dev.windlass.engine.worker;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Finds out whether a node is cut off from the ledgers or the metadata. Those have ports of their own, so it may still
 * answer the coordinator. It checks when its journals are stuck, when several stores fail to answer its writes, and
 * when another node has found itself cut off.
 *
 * <p>It tries only the voters' stores. Any two nodes, and any zone that may be lost, have a minority of the voters. So
 * of the two sides of such a cut only the smaller finds itself cut off, however large the cluster is.
 */
final class StoreReach {
    private static final long INTERVAL_MILLIS = 1_000;

    /** The metadata key that is read as a test. It has no value, so the answer is small. */
    private static final String PROBE_KEY = "reach";

    private final NodeContext node;
    private final Fibers fibers;
    private final BooleanSupplier isStuck;
    private String cut = "";
    private boolean watching;
    private Set<Integer> cutOffNodes = Set.of();
    private boolean hasNewsOfACut;

    StoreReach(NodeContext node, BooleanSupplier isStuck) {
        this.node = node;
        this.fibers = node.fibers();
        this.isStuck = isStuck;
    }

    /**
     * Notes the nodes that are cut off, and checks this node if there are new ones. It may be behind the same network
     * fault, and would otherwise find that only once it has been given their partitions.
     */
    void noteCutOff(Set<Integer> nodes) {
        hasNewsOfACut |= !cutOffNodes.containsAll(nodes);
        cutOffNodes = nodes;
    }

    /**
     * Returns what this node is cut off from, in words, or nothing. That lasts as long as the fault, even once the node
     * has lost its partitions.
     */
    String cut() {
        if (!watching && hasReasonToLook()) {
            watching = true;
            fibers.spawn(this::watch);
        }
        return cut;
    }

    private void watch() {
        do {
            fibers.sleep(fibers.spaced(INTERVAL_MILLIS));
            cut = cut.isEmpty() && !hasReasonToLook() ? "" : findCut();
        } while (!cut.isEmpty());
        watching = false;
    }

    private boolean hasReasonToLook() {
        return hasNewsOfACut
                || isStuck.getAsBoolean()
                || node.platform().ledgers().meetsSilence();
    }

    private String findCut() {
        hasNewsOfACut = false;
        int voters = node.lineup().voters();
        CompletableFuture<Boolean> readsMetadata =
                node.platform().metadata().glance(PROBE_KEY).handle((_, failure) -> failure == null);
        List<Boolean> reached = fibers.awaitAll(IntStream.range(0, voters)
                .mapToObj(node.platform().ledgers()::reaches)
                .toList());
        List<Integer> silent = IntStream.range(0, voters)
                .filter(voter -> !reached.get(voter))
                .boxed()
                .toList();
        if (2 * silent.size() > voters) {
            return "it cannot reach the storage port of nodes " + silent;
        }
        return fibers.await(readsMetadata) ? "" : "it cannot reach the metadata on the voters";
    }
}
