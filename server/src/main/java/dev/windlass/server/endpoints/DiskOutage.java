package dev.windlass.server.endpoints;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import org.jspecify.annotations.Nullable;

/**
 * Names this node's own disk as the cause of an outage, while a fault of that disk keeps its voter down. Every
 * other part of the node sees only that the voters or the coordinator do not answer, and would send an operator
 * looking for a fault in the network.
 */
public record DiskOutage(NodeConfig node) {
    /** The message that blames the disk. Callers without a token see it too, so it names no path. */
    private static final String CAUSE =
            "This node's disk is full or fails writes. The node goes on by itself once the disk takes writes again";

    public Route explaining(Route route) {
        Route threadedInOutage =
                route.aroundQuick(quick -> call -> node.known().isDiskRefusingWrites() ? null : quick.start(call));
        return threadedInOutage.answeredBy((call, reply) -> {
            try {
                route.endpoint().answer(call, reply);
            } catch (Problem problem) {
                throw explained(problem);
            }
        });
    }

    public Guard explaining(Guard guard) {
        return new Guard() {
            @Override
            public Visit admit(Arrival arrival) throws InterruptedException {
                try {
                    return guard.admit(arrival);
                } catch (Problem problem) {
                    throw explained(problem);
                }
            }

            @Override
            public boolean admitsAtOnce(Arrival arrival) {
                return guard.admitsAtOnce(arrival);
            }

            @Override
            public boolean isStranger(Arrival arrival) {
                return guard.isStranger(arrival);
            }

            @Override
            public boolean knows(@Nullable String authorization) {
                return guard.knows(authorization);
            }

            @Override
            public void ifTokenIsNew(Arrival arrival, Runnable task) {
                guard.ifTokenIsNew(arrival, task);
            }
        };
    }

    ClusterStatus explained(ClusterStatus status) {
        return status.coordinator() == null && node.known().isDiskRefusingWrites()
                ? ClusterStatus.unsure(status.clock(), status.epoch(), explained(status.blockedBy()), status.nodes())
                : status;
    }

    private Problem explained(Problem problem) {
        return problem.status() == 503 && node.known().isDiskRefusingWrites()
                ? problem.with("detail", explained(String.valueOf(problem.getMessage())))
                : problem;
    }

    /**
     * Returns the message that blames the disk. With several voters it adds the symptom, since this disk may not be
     * the only cause.
     */
    private String explained(String symptom) {
        return node.voters().size() == 1 ? CAUSE : CAUSE + ". " + symptom;
    }
}
