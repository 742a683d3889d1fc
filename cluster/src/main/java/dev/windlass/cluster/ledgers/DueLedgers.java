package dev.windlass.cluster.ledgers;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/** Ledgers on which some work must be done, and tried again until it succeeds or the ledger is deleted. */
final class DueLedgers {
    /** While other nodes are down most work fails, and trying all of it in each round would flood ZooKeeper. */
    private static final int MAX_FAILURES_PER_ROUND = 8;

    private final SequencedSet<Long> waiting = new LinkedHashSet<>();
    private boolean working;

    interface Work {
        void on(long ledgerId) throws IOException, InterruptedException;
    }

    /** A ledger that is added during the work on it is worked on once more. */
    synchronized void add(long ledgerId) {
        waiting.add(ledgerId);
    }

    synchronized boolean isEmpty() {
        return waiting.isEmpty() && !working;
    }

    /** Tries each waiting ledger at most once, and throws the last failure. Those that fail go to the back. */
    void workOff(Work work, BooleanSupplier stop) throws IOException, InterruptedException {
        IOException lastFailure = null;
        int failures = 0;
        for (int left = size(); left > 0 && failures < MAX_FAILURES_PER_ROUND && !stop.getAsBoolean(); left--) {
            long ledgerId = take();
            boolean done = false;
            try {
                work.on(ledgerId);
                done = true;
            } catch (IOException e) {
                done = Futures.isDeletedLedger(e);
                if (!done) {
                    failures++;
                    lastFailure = new IOException("ledger " + ledgerId + ": " + e.getMessage(), e);
                }
            } finally {
                finish(ledgerId, done);
            }
        }
        if (lastFailure != null) {
            throw lastFailure;
        }
    }

    private synchronized int size() {
        return waiting.size();
    }

    private synchronized long take() {
        working = true;
        return waiting.removeFirst();
    }

    private synchronized void finish(long ledgerId, boolean done) {
        working = false;
        if (!done) {
            waiting.add(ledgerId);
        }
    }
}
