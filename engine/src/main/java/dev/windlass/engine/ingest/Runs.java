package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runs of verdicts that are attached to one input journal. */
final class Runs implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Runs.class);

    private final NodeContext node;
    private final Fibers fibers;
    private final Journal journal;
    private final KeyRoom room;
    private final Map<Attachment.Verdicts, Run> byName = new LinkedHashMap<>();
    private final Signal changed;
    private final CompletableFuture<Void> firstRun = new CompletableFuture<>();
    private boolean closed;

    /** Lists the journal's runs, without reading any. */
    Runs(NodeContext node, Journal journal, KeyRoom room) {
        this.node = node;
        this.fibers = node.fibers();
        this.journal = journal;
        this.room = room;
        this.changed = new Signal(fibers);
        followJournal();
    }

    /** Returns when the last verdict here was decided, or 0. */
    long newestAt() {
        return byName.keySet().stream().mapToLong(Attachment.Verdicts::newestAt).reduce(0, Math::max);
    }

    /** Runs an action as soon as there has been a run. */
    void whenAny(Runnable action) {
        var _ = firstRun.thenRun(action);
    }

    /** Returns a run that may hold a hash and is not among those {@code searched}, or null. It does not wait. */
    @Nullable
    Run candidate(long hash, List<Run> searched) {
        if (closed) {
            throw EngineException.unavailable("The partition has moved to another node");
        }
        for (Run run : byName.values()) {
            if (run.mayHold(hash) && !searched.contains(run)) {
                return run;
            }
        }
        return null;
    }

    /**
     * Looks for a key's verdict in one run. A run that was dropped meanwhile gives nothing: its verdicts have expired,
     * or are in a new run that {@link #candidate} returns.
     */
    Optional<Decision> search(Run run, String key, long hash) {
        if (!changed.await(() -> run.isLoaded() || run.isClosed(), TimeLimits.RESEND_MILLIS)) {
            throw EngineException.unavailable("Node " + node.id() + " is still reading earlier idempotency keys");
        }
        try {
            return run.isClosed() || !run.mayHold(hash) ? Optional.empty() : run.find(key, hash);
        } catch (EngineException e) {
            if (run.isClosed()) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Stores verdicts as a new run, which {@link #candidate} finds by the time that this returns. */
    void add(List<Decision> decisions, Expiry expiry) {
        write(0, decisions.size(), consumer -> consumer.accept(decisions), expiry, _ -> false);
    }

    /** Loads the runs that are not yet in memory, drops those that have expired, and merges some. */
    void tidy(Expiry expiry) {
        followJournal();
        List<Run> wanting = byName.values().stream().filter(Run::canLoadMore).toList();
        if (!wanting.isEmpty()) {
            long start = fibers.now();
            fibers.forEach(wanting, run -> {
                run.load();
                changed.raise();
            });
            LOG.debug(
                    "The filters of {} idempotency keys are read, from {} runs in {} ms",
                    wanting.stream().mapToLong(run -> run.name().keys()).sum(),
                    wanting.size(),
                    fibers.now() - start);
        }
        journal.detach(attachment ->
                attachment instanceof Attachment.Verdicts run && expiry.covers(run.newestAt(), run.lastWindow()));
        followJournal();
        int sliceBytes = node.tuning().limit(Limit.MERGE_SLICE_BYTES);
        Merge.choose(byName.values(), node.settings().keyRetention().toMillis(), expiry)
                .ifPresent(merge -> room.merging()
                        .hold(() -> write(
                                merge.level(),
                                merge.keys(),
                                slices -> merge.forEachSlice(sliceBytes, slices),
                                expiry,
                                merge::replaces)));
    }

    @Override
    public void close() {
        closed = true;
        followJournal();
    }

    private void write(
            int level,
            long maxKeys,
            Consumer<Consumer<List<Decision>>> slices,
            Expiry expiry,
            Predicate<Attachment> replaced) {
        KeyFilter filter = room.takeFilter(KeyFilter.bytesFor(maxKeys));
        List<RunIndex> index = new ArrayList<>(1);
        Attachment.Verdicts name;
        try {
            name = journal.attach(
                    out -> {
                        RunWriter writer = new RunWriter(fibers, node.tuning(), filter);
                        slices.accept(slice -> writer.add(slice, expiry, out));
                        RunWriter.Written written = writer.finish(
                                node.platform().scheduler().random().nextLong(), level, out);
                        index.add(written.index());
                        return written.name();
                    },
                    replaced);
        } catch (RuntimeException | Error e) {
            room.give(filter);
            throw e;
        }
        followJournal();
        Run run = byName.get(name);
        boolean keepsFilter = run != null && !room.isOverfull();
        if (!keepsFilter) {
            room.give(filter);
        }
        if (run != null) {
            run.keep(index.getFirst(), keepsFilter ? filter : null);
            changed.raise();
        }
    }

    /**
     * Brings the list of runs in line with the journal's manifest. The manifest decides, since a change of it that
     * seemed to fail may take effect later.
     */
    private void followJournal() {
        List<Attachment> attached = closed ? List.of() : journal.attachments();
        byName.values().stream().filter(run -> !attached.contains(run.name())).forEach(Run::close);
        byName.values().removeIf(Run::isClosed);
        for (Attachment attachment : attached) {
            if (attachment instanceof Attachment.Verdicts name) {
                byName.computeIfAbsent(name, _ -> new Run(fibers, room, name, journal.openAttachment(name)));
                firstRun.complete(null);
            }
        }
        changed.raise();
    }
}
