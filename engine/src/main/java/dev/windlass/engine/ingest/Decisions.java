package dev.windlass.engine.ingest;

import static java.util.stream.Collectors.partitioningBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.protocol.NodeContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The verdicts that one partition must still give again if their batches are retried. The last few thousand are in the
 * heap, and follow from the journal's checkpoint and records. All others are in {@link Runs}, which a restore does not
 * read.
 *
 * <p>Their age is taken from a clock of their own, since a jump of any wall clock must not expire them. It runs at the
 * monotonic rate and, after a restore, goes on from the latest decision. So it may lose time, but never gains any.
 */
final class Decisions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Decisions.class);

    /** About what a decision takes in the heap, besides its key and note. */
    private static final int OVERHEAD_BYTES = 200;

    /** Keys are kept a little longer than promised, because a verdict is decided before a client hears it. */
    private static final int SLACK_DIVISOR = 16;

    private final NodeContext node;
    private final KeyRoom room;
    private final Runs runs;
    private final Map<String, Decision> recent = new LinkedHashMap<>();
    private long clockOffset;
    private long recentBytes;

    Decisions(NodeContext node, Journal journal, KeyRoom room) {
        this.node = node;
        this.room = room;
        this.runs = new Runs(node, journal, room);
        this.clockOffset = runs.newestAt() - node.fibers().now();
    }

    long now() {
        return node.fibers().now() + clockOffset;
    }

    /**
     * Returns a key's verdict, or null. It may wait for reads, but a null is still true on return, since no wait
     * follows the last check.
     */
    @Nullable
    Decision find(String key) {
        long hash = Decision.hashOf(key);
        List<Run> searched = new ArrayList<>();
        List<Decision> found = new ArrayList<>();
        while (!recent.containsKey(key)) {
            Run run = runs.candidate(hash, searched);
            if (run == null) {
                return found.stream().reduce(Decision::later).orElse(null);
            }
            runs.search(run, key, hash).ifPresent(found::add);
            searched.add(run);
        }
        return recent.get(key);
    }

    /** Tells whether a key is known to have no verdict, without any read. */
    boolean surelyLacks(String key) {
        return !recent.containsKey(key) && runs.candidate(Decision.hashOf(key), List.of()) == null;
    }

    void add(Decision decision) {
        clockOffset += Math.max(0, decision.decidedAt() - now());
        // Remove and put, so that the map stays in order of age.
        Decision replaced = recent.remove(decision.key());
        recent.put(decision.key(), decision);
        recentBytes += bytesOf(decision) - (replaced == null ? 0 : bytesOf(replaced));
    }

    /**
     * Lets recent verdicts expire, and moves them to a stored {@link Run} if they are many. Tells whether it has moved
     * them.
     */
    boolean tidyRecent() {
        Expiry expiry = expiry();
        expireRecent(expiry);
        if (recentBytes <= room.recentBytesPerPartition()) {
            return false;
        }
        // A stored run expires as a whole, so verdicts that never expire get a run of their own.
        Map<Boolean, List<Decision>> byKind = recent.values().stream()
                .collect(partitioningBy(decision -> decision.lastWindow() == Decision.FOR_GOOD));
        byKind.values().stream().filter(kind -> !kind.isEmpty()).forEach(kind -> moveToRun(kind, expiry));
        return true;
    }

    /**
     * Loads, merges and expires the stored {@link Runs} until the scope is cancelled. Most partitions never have one.
     */
    void keepRunsIn(Scope scope) {
        runs.whenAny(() -> scope.spawn(this::keepRuns));
    }

    /** Returns the verdicts that no stored {@link Run} is known to hold, oldest first. */
    List<Decision> recent() {
        return List.copyOf(recent.values());
    }

    long recentBytes() {
        return recentBytes;
    }

    @Override
    public void close() {
        runs.close();
    }

    private void moveToRun(List<Decision> moved, Expiry expiry) {
        runs.add(moved, expiry);
        for (Decision decision : moved) {
            // Remove only this very verdict, since a submission with a higher turn number may have replaced it during
            // the write.
            if (recent.remove(decision.key(), decision)) {
                recentBytes -= bytesOf(decision);
            }
        }
    }

    private void keepRuns() {
        while (true) {
            Expiry _ = node.fibers().retry(this::tidyRuns, Decisions::logFailure);
            node.fibers().awaitHousekeeping();
        }
    }

    private Expiry tidyRuns() {
        Expiry expiry = expiry();
        runs.tidy(expiry);
        return expiry;
    }

    private void expireRecent(Expiry expiry) {
        for (Iterator<Decision> all = recent.values().iterator(); all.hasNext(); ) {
            Decision decision = all.next();
            if (!expiry.isOld(decision.decidedAt())) {
                return;
            }
            if (expiry.covers(decision)) {
                all.remove();
                recentBytes -= bytesOf(decision);
            }
        }
    }

    private Expiry expiry() {
        long millis = node.settings().keyRetention().toMillis();
        return new Expiry(
                now() - millis - millis / SLACK_DIVISOR, node.view().progress().published());
    }

    private static void logFailure(EngineException failure) {
        LOG.debug("Runs of verdicts will be tidied later: {}", failure.getMessage());
    }

    private static long bytesOf(Decision decision) {
        return (long) OVERHEAD_BYTES + decision.variableBytes();
    }
}
