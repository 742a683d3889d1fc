package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.Plan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the reports of damaged local copies. One mishap may harm all of a node's files, and is mended at once. But
 * damage that <em>recurs</em>, in a partition that the node was given after its previous damage, points to its disk.
 * That node then owns nothing for a time.
 */
final class Damage {
    private static final Logger LOG = LoggerFactory.getLogger(Damage.class);

    private static final long FIRST_REST_MILLIS = 30_000;
    private static final long MAX_REST_MILLIS = 30 * 60_000;

    private final LongSupplier millis;
    private final Roster roster;
    private final Map<Integer, Incident> byNode = new HashMap<>();
    private long lastRecurredEpoch = -1;

    /** {@code epoch} is that of the plan in which the node's latest damage was first reported. */
    private record Incident(long epoch, Timeout since, Backoff rest) {}

    Damage(LongSupplier millis, Roster roster) {
        this.millis = millis;
        this.roster = roster;
    }

    /** Returns the partitions whose owners under a plan have reported damage. */
    List<Integer> partitionsUnder(Plan plan) {
        return plan.members().stream()
                .flatMap(member -> roster.current(member, plan).stream())
                .flatMapToInt(report -> Arrays.stream(report.loop().damaged()))
                .boxed()
                .toList();
    }

    /** Takes in the reports about a plan. */
    void review(Plan plan) {
        for (int partition : partitionsUnder(plan)) {
            int node = plan.owners()[partition];
            Incident last = byNode.get(node);
            if (last == null || last.since().hasReached(2 * MAX_REST_MILLIS)) {
                Backoff rest = new Backoff(millis, FIRST_REST_MILLIS, MAX_REST_MILLIS, Backoff.NEVER_FORGETS);
                byNode.put(node, new Incident(plan.epoch(), Timeout.started(millis), rest));
            } else if (plan.ownedSince()[partition] > last.epoch()) {
                lastRecurredEpoch = plan.epoch();
                byNode.put(node, new Incident(plan.epoch(), Timeout.started(millis), last.rest()));
                if (!last.rest().isWaiting()) {
                    LOG.warn(
                            "Node {} keeps finding its local copies damaged, so check its disk."
                                    + " Other nodes take its partitions for {} s",
                            node,
                            last.rest().fail() / 1_000);
                }
            }
        }
    }

    boolean hasIncidents() {
        return !byNode.isEmpty();
    }

    boolean hasRecurredUnder(Plan plan) {
        return lastRecurredEpoch == plan.epoch();
    }

    /** Tells whether a node is to own nothing for now, because its damage has recurred. */
    boolean keepsOut(int node) {
        Incident last = byNode.get(node);
        return last != null && last.rest().isWaiting();
    }
}
