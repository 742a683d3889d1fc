package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.NodeContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Gives verdicts on a group of small submissions in one go. Any that would make the others wait, for a read or a
 * restore, is sent back to be submitted alone.
 */
public final class GroupJudge {
    private static final CompletableFuture<Submits.Outcome> SENT_BACK =
            CompletableFuture.completedFuture(Submits.Outcome.SEND_ALONE);

    /**
     * After this long, submissions whose journal has stalled are sent back to wait by themselves. Doing that sooner
     * would give more work to a node that is merely busy.
     */
    private static final long STRAGGLER_MILLIS = 250;

    private final NodeContext node;
    private final IntFunction<Optional<InputLog>> logs;

    /** {@code logs} gives the input of a partition that this node can write now. */
    public GroupJudge(NodeContext node, IntFunction<Optional<InputLog>> logs) {
        this.node = node;
        this.logs = logs;
    }

    public Submits.Outcomes answer(Submits group) {
        List<CompletableFuture<Submits.Outcome>> outcomes = new ArrayList<>();
        Set<InputLog> touched = new LinkedHashSet<>();
        try {
            for (Submit request : group.all()) {
                Optional<InputLog> log = node.view().isInContact() ? logs.apply(request.partition()) : Optional.empty();
                log.ifPresent(touched::add);
                outcomes.add(log.flatMap(open -> open.gatherIfNew(request.submission()))
                        .map(logged -> logged.handle((decision, failure) ->
                                failure == null ? new Submits.Outcome(decision.verdict(), "") : outcomeOf(failure)))
                        .orElse(SENT_BACK));
            }
        } finally {
            touched.forEach(InputLog::flush);
        }
        node.fibers()
                .awaitDone(CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new)), STRAGGLER_MILLIS);
        return new Submits.Outcomes(outcomes.stream()
                .map(outcome -> outcome.getNow(Submits.Outcome.SEND_ALONE))
                .toList());
    }

    private static Submits.Outcome outcomeOf(Throwable failure) {
        return failure instanceof EngineException refusal && refusal.reason() == EngineException.Reason.OVERLOADED
                ? new Submits.Outcome(null, String.valueOf(refusal.getMessage()))
                : Submits.Outcome.SEND_ALONE;
    }
}
