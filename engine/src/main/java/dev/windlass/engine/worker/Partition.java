package dev.windlass.engine.worker;

import dev.windlass.api.LoopContext;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Kept;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.ingest.Admission;
import dev.windlass.engine.ingest.InputLog;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.OpeningLimit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.replica.Committed;
import dev.windlass.engine.replica.Replica;
import dev.windlass.engine.replica.Tidying;
import dev.windlass.engine.replica.Upkeep;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition while this process owns it. Its input and its state are restored side by side, so that it accepts input
 * again before its state is back.
 */
final class Partition {
    private static final Logger LOG = LoggerFactory.getLogger(Partition.class);

    private final NodeContext node;
    private final Shared shared;
    private final int number;
    private final long ownedSince;
    private final Scope scope;

    private final Side<InputLog> input = new Side<>("input");
    private final Side<StateLog> state = new Side<>("state");
    private @Nullable Preparer preparer;
    private boolean isHandedOver;

    /**
     * What the partitions of one node share.
     *
     * @param restoring limits the states that are read at once
     * @param onChange told when what the node has to report may have changed
     */
    record Shared(
            Admission admission,
            OpeningLimit opening,
            Permits restoring,
            Permits preparing,
            Upkeep upkeep,
            Runnable onChange) {}

    Partition(NodeContext node, Shared shared, Plan plan, int number, Replica replica) {
        this.node = node;
        this.shared = shared;
        this.number = number;
        this.ownedSince = plan.ownedSince()[number];
        this.scope = node.fibers().newScope();

        scope.spawn(() -> runInput(replica));
        Committed kept = new Committed(node.view().progress().published(), plan.base());
        scope.spawn(() -> replica.use(() -> runState(replica, kept)));
    }

    int number() {
        return number;
    }

    long ownedSince() {
        return ownedSince;
    }

    Optional<InputLog> input() {
        return Optional.ofNullable(input.log);
    }

    Optional<StateLog> state() {
        return Optional.ofNullable(state.log);
    }

    /** Returns the state once it can answer for a window that is published. */
    Optional<StateLog> stateAsOf(long window) {
        return state().filter(log -> log.isExactThrough(window));
    }

    /** Tells whether the state has met a damaged local file, and so has to be restored again. */
    boolean isDamaged() {
        return damage().isPresent();
    }

    /** Says what is wrong with a state that {@link #isDamaged}. */
    Optional<String> damage() {
        return Optional.ofNullable(state.log)
                .map(log -> log.state().damage())
                .filter(CompletableFuture::isDone)
                .map(CompletableFuture::join);
    }

    /** Returns the windows that its state and its input have not forgotten, as far as they are restored. */
    Kept kept() {
        return new Kept(state.log == null ? 0 : state.log.firstKept(), input.log == null ? 0 : input.log.firstKept());
    }

    boolean isAccepting() {
        return input.log != null && input.trouble().isEmpty();
    }

    /** Returns why the partition cannot use its journals, or nothing. */
    String trouble() {
        return input.trouble().isEmpty() ? state.trouble() : input.trouble();
    }

    /** Returns what divides this partition's input into passes. The input must be restored. */
    Preparer preparer() {
        return Objects.requireNonNull(preparer);
    }

    void dropPublished() {
        if (input.log != null) {
            input.log.dropPublished();
            preparer().dropThrough(node.view().progress().published());
        }
    }

    /**
     * Tries to keep the state in memory as a standby's copy, and tells whether it could. Call it just before
     * {@link #close}.
     */
    boolean handOver(Plan next) {
        isHandedOver = state.log != null && state.log.handOver(next);
        return isHandedOver;
    }

    void close() {
        scope.cancel();
    }

    private void runInput(Replica replica) {
        InputLog log = input.restore(journal -> {
            shared.admission().screening().catchUp(ownedSince);
            InputLog restored = new InputLog(node, journal, shared.admission(), this::noteInput);
            try {
                restored.restore(number);
            } catch (RuntimeException e) {
                restored.close();
                throw e;
            }
            restored.dropPublished();
            shared.admission().credit().inherit(restored.backlogBytes());
            preparer = new Preparer(node, number, restored);
            return restored;
        });
        log.keepVerdictsIn(scope);
        scope.spawn(() -> preparer().run(shared.preparing()));
        try (log) {
            // The partition for ordered submissions keeps its input during a backup, which also holds those of later
            // windows.
            keepTidy(() -> shared.upkeep()
                    .run(() ->
                            log.tidy(number == LoopContext.ORDERED_PARTITION ? replica.backedUp() : Long.MAX_VALUE)));
        }
    }

    /**
     * Loads the local copy ahead of the restore. If this fails, the restore loads the copy itself, and keeps trying.
     */
    private void loadAhead(Replica replica) {
        try {
            shared.restoring().hold(replica::load);
        } catch (EngineException e) {
            LOG.debug("The local copy of partition {} cannot be loaded yet: {}", number, e.getMessage());
        }
    }

    private void runState(Replica replica, Committed kept) {
        try {
            node.fibers().forEach(List.<Runnable>of(state::open, () -> loadAhead(replica)), Runnable::run);
            StateLog log =
                    state.restore(journal -> shared.restoring().call(() -> new StateLog(node, journal, replica, kept)));
            var _ = log.state().damage().thenRun(() -> node.fibers().runInTurn(shared.onChange()));
            Tidying tidying = new Tidying(node, shared.upkeep());
            keepTidy(() -> tidying.runIfDue(() -> log.tidy(shared.upkeep())));
        } finally {
            if (!isHandedOver) {
                replica.unload();
            }
        }
    }

    private void noteInput(long window) {
        preparer().noteInput();
        if (window < node.view().progress().firstOpen()) {
            shared.onChange().run();
        }
    }

    private void keepTidy(Runnable tidy) {
        while (true) {
            node.fibers().awaitHousekeeping();
            try {
                tidy.run();
            } catch (EngineException e) {
                LOG.debug("Partition {} will tidy up later: {}", number, e.getMessage());
            }
        }
    }

    /** One of the partition's two journals, and the log on top of it once that is restored. */
    private final class Side<L> {
        private final String name;
        private @Nullable Journal journal;
        private @Nullable L log;
        private String restoreFailure = "";

        Side(String name) {
            this.name = name;
        }

        /** Takes the journal over, unless that has been done. */
        Journal open() {
            if (journal == null) {
                // Open the state's journal before any input's, since reads wait only for the state.
                boolean urgent = this == state;
                journal = insist(() -> Journal.open(
                        node.storage(),
                        name + "-" + number,
                        ownedSince,
                        shared.opening(),
                        urgent,
                        scope,
                        shared.onChange()));
            }
            return journal;
        }

        L restore(Function<Journal, L> restore) {
            Journal opened = open();
            L restored = insist(() -> restore.apply(opened));
            log = restored;
            shared.onChange().run();
            return restored;
        }

        String trouble() {
            String trouble = log != null && journal != null ? journal.trouble() : restoreFailure;
            return trouble.isEmpty() ? "" : "the " + name + " of partition " + number + " " + trouble;
        }

        private <T> T insist(Supplier<T> step) {
            T result = node.fibers().retry(step, failure -> {
                restoreFailure = "cannot be restored: " + failure.getMessage();
                shared.onChange().run();
            });
            restoreFailure = "";
            return result;
        }
    }
}
