package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells every node what has been decided: at once when something changes, and again in every round. */
final class Herald {
    private static final long MIN_ROUND_MILLIS = 250;

    private final NodeContext node;
    private final Roster roster;
    private final Supplier<Control> control;
    private final Supplier<Optional<Batch>> batch;
    private final LongSupplier wroteAt;
    private long sequence;
    private long clusterTimeOffset;

    /** {@code wroteAt} tells when the last write of the control record began. */
    Herald(
            NodeContext node,
            Roster roster,
            Supplier<Control> control,
            Supplier<Optional<Batch>> batch,
            LongSupplier wroteAt) {
        this.node = node;
        this.roster = roster;
        this.control = control;
        this.batch = batch;
        this.wroteAt = wroteAt;
        this.clusterTimeOffset =
                node.platform().scheduler().wallMillis() - node.fibers().now();
    }

    /** Returns the length of a round, which holds the coordinator to about 2,000 reports a second. */
    long roundMillis() {
        return Math.max(MIN_ROUND_MILLIS, node.lineup().count() / 2);
    }

    /** Returns the cluster's time, carried forward from when a majority of the voters was last heard. */
    long clusterTime() {
        roster.clusterTime()
                .ifPresent(time -> clusterTimeOffset = time - node.fibers().now());
        return node.fibers().now() + clusterTimeOffset;
    }

    /** Sends every node a directive, and returns the sequence that their reports will echo. */
    long announce() {
        sequence++;
        Directive plain = directive(null);
        Directive withPlan = directive(control.get().plan());
        roster.nodes().forEach(target -> node.rpc().tell(target, lacksPlan(target) ? withPlan : plain));
        return sequence;
    }

    private boolean lacksPlan(int target) {
        return roster.live(target)
                .filter(report -> report.epoch() < control.get().plan().epoch())
                .isPresent();
    }

    private Directive directive(@Nullable Plan plan) {
        Control decided = control.get();
        return new Directive(
                decided.term(),
                sequence,
                roster.hearsMajorityOfVoters()
                        ? new Directive.Authority(clusterTime(), node.fibers().now() - wroteAt.getAsLong())
                        : null,
                roster.patience().describe(),
                decided.progress(),
                roster.nodes().filter(roster::isDown).toArray(),
                plan,
                batch.get().orElse(null));
    }
}
