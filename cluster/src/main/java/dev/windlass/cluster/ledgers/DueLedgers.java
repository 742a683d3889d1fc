package dev.windlass.cluster.ledgers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Ledgers on which some work must be done, and tried again until it succeeds or the ledger is deleted. */
final class DueLedgers {
    /**
     * A round ends after so many failures. While other nodes are down most work fails, and trying all of it in each
     * round would flood ZooKeeper.
     */
    private static final int MAX_FAILURES_PER_ROUND = 8;

    /** How many ledgers are worked on at once. Most of the work on a small one is waiting for other nodes. */
    private static final int WORKERS = 8;

    private final SequencedSet<Long> waiting = new LinkedHashSet<>();
    private final List<Long> working = new ArrayList<>();

    interface Work {
        void on(long ledgerId) throws IOException, InterruptedException;
    }

    /** Adds a ledger. One that is added during the work on it is worked on once more. */
    synchronized void add(long ledgerId) {
        waiting.add(ledgerId);
    }

    synchronized boolean isEmpty() {
        return waiting.isEmpty() && working.isEmpty();
    }

    /** Returns those that are being worked on, and then the next ones. */
    synchronized List<Long> peek(int most) {
        return Stream.concat(working.stream(), waiting.stream()).limit(most).toList();
    }

    /** Tries each waiting ledger at most once, and throws the last failure. Those that fail go to the back. */
    void workOff(Work work, BooleanSupplier stop) throws IOException, InterruptedException {
        Round round = new Round(work, stop, size());
        List<Thread> workers = new ArrayList<>();
        for (int left = Math.min(WORKERS, size()); left > 0; left--) {
            workers.add(Thread.ofPlatform().name("ledger-work").daemon().start(round::work));
        }
        for (Thread worker : workers) {
            worker.join();
        }
        IOException last = round.failures.peekLast();
        if (last != null) {
            throw last;
        }
    }

    private synchronized int size() {
        return waiting.size();
    }

    private synchronized long take() {
        working.add(waiting.removeFirst());
        return working.getLast();
    }

    private synchronized void finish(long ledgerId, boolean done) {
        working.remove(Long.valueOf(ledgerId));
        if (!done) {
            waiting.add(ledgerId);
        }
    }

    private final class Round {
        private final Deque<IOException> failures = new ConcurrentLinkedDeque<>();
        private final Work work;
        private final BooleanSupplier stop;
        private final AtomicInteger left;

        Round(Work work, BooleanSupplier stop, int ledgers) {
            this.work = work;
            this.stop = stop;
            this.left = new AtomicInteger(ledgers);
        }

        void work() {
            while (failures.size() < MAX_FAILURES_PER_ROUND && !stop.getAsBoolean() && left.getAndDecrement() > 0) {
                long ledgerId = take();
                boolean done = false;
                try {
                    work.on(ledgerId);
                    done = true;
                } catch (IOException | InterruptedException | RuntimeException e) {
                    done = Futures.isDeletedLedger(e);
                    if (!done) {
                        failures.add(new IOException("ledger " + ledgerId + ": " + e.getMessage(), e));
                    }
                } finally {
                    finish(ledgerId, done);
                }
            }
        }
    }
}
