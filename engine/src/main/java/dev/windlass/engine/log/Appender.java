package dev.windlass.engine.log;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.platform.LedgerSealed;
import dev.windlass.engine.platform.Ledgers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writing end of a {@link Journal}: confirms each record exactly once and in order, however often ledgers fail.
 *
 * <p>When a ledger fails or is full, the manifest ends it after its last confirmed record, and the unconfirmed ones are
 * written again in a new one. If another node has opened the journal meanwhile, that change of the manifest fails, and
 * nothing is confirmed any more.
 */
final class Appender {
    private final Storage storage;
    private final Fibers fibers;
    private final Cell<Manifest> manifest;
    private final OwnedLedgers owned;
    private final Signal work;
    private final Runnable onChange;
    private final Deque<Append> unsent = new ArrayDeque<>();
    private final Deque<Sent> unconfirmed = new ArrayDeque<>();
    private Ledgers.@Nullable Writer ledger;
    private long end;
    private long segmentBytes;
    private boolean rollWanted;

    /**
     * A journal's first ledger gets a random size. All partitions fill at one pace, and would otherwise start new
     * ledgers at the same moment.
     */
    private boolean isFirstSegment = true;

    private String trouble = "is opening a ledger";

    /** {@code onChange} is told when {@link #trouble} has changed. */
    Appender(Storage storage, Cell<Manifest> manifest, OwnedLedgers owned, long end, Runnable onChange) {
        this.storage = storage;
        this.fibers = storage.fibers();
        this.manifest = manifest;
        this.owned = owned;
        this.work = new Signal(fibers);
        this.end = end;
        this.onChange = onChange;
    }

    CompletableFuture<Span> append(byte[] record) {
        Append append = new Append(record, new CompletableFuture<>());
        unsent.add(append);
        sendWaiting();
        work.raise();
        if (manifest.isLost()) {
            failAll();
        }
        return append.done();
    }

    /** Returns the position after the last confirmed record. */
    long end() {
        return end;
    }

    /** Returns where the last record will be if its ledger confirms it, or nothing if it is not under way to one. */
    Optional<Span> lastSent() {
        if (!unsent.isEmpty() || unconfirmed.isEmpty()) {
            return Optional.empty();
        }
        Span span = new Span(end, end);
        for (Sent sent : unconfirmed) {
            span = spanFrom(span.end(), sent);
        }
        return Optional.of(span);
    }

    /** Returns why records cannot be confirmed now, or nothing if they can. */
    String trouble() {
        return trouble;
    }

    Optional<Ledgers.Reader> openLedger(long ledgerId) {
        return Optional.<Ledgers.Reader>ofNullable(ledger).filter(open -> open.id() == ledgerId);
    }

    void requestRoll() {
        rollWanted = true;
        work.raise();
    }

    /** Runs until it is cancelled, or another node opens the journal. Creating the first ledger counts as opening it. */
    void run(OpeningLimit limit) {
        try {
            Supplier<Boolean> start = () -> isFirstSegment ? limit.call(false, this::startSegment) : startSegment();
            while (fibers.retry(start, e -> setTrouble("cannot create a ledger: " + e.getMessage()))) {
                setTrouble("");
                confirmUntilSegmentEnds();
                closeLedger();
            }
            setTrouble("has been taken over by another node");
        } finally {
            closeLedger();
            failAll();
        }
    }

    private boolean startSegment() {
        if (manifest.isLost()) {
            return false;
        }
        Ledgers.Writer created = owned.createSegment(Span.entryOf(end));
        ledger = created;
        end = Span.position(manifest.value().segments().getLast().number(), 0);
        segmentBytes = isFirstSegment ? new SplittableRandom(created.id()).nextLong(storage.segmentBytes()) : 0;
        isFirstSegment = false;
        rollWanted = false;
        sendWaiting();
        return true;
    }

    private void confirmUntilSegmentEnds() {
        while (!rollWanted || !unconfirmed.isEmpty()) {
            work.await(() -> rollWanted || !unconfirmed.isEmpty());
            Sent oldest = unconfirmed.peek();
            if (oldest == null) {
                return;
            }
            try {
                fibers.await(oldest.synced());
            } catch (EngineException e) {
                // A sealed ledger is no trouble, and is replaced like a full one. Every node that starts seals the
                // ledgers that it holds.
                if (!(e.getCause() instanceof LedgerSealed)) {
                    setTrouble("cannot append: " + e.getMessage());
                }
                while (!unconfirmed.isEmpty()) {
                    unsent.addFirst(unconfirmed.removeLast().append());
                }
                return;
            }
            // The queue is empty if, during the wait, another append found the journal taken over and failed all
            // records.
            if (unconfirmed.poll() == null) {
                return;
            }
            Span span = spanFrom(end, oldest);
            end = span.end();
            oldest.append().done().complete(span);
        }
    }

    private Span spanFrom(long start, Sent sent) {
        return new Span(
                start, start + Fragments.entryCount(storage, sent.append().record()));
    }

    private void sendWaiting() {
        while (ledger != null && !rollWanted && !unsent.isEmpty()) {
            Append append = unsent.remove();
            unconfirmed.add(new Sent(append, Fragments.append(storage, ledger, append.record())));
            segmentBytes += append.record().length;
            rollWanted = segmentBytes >= manifest.value().nextSegmentBytes(storage.segmentBytes());
        }
    }

    private void closeLedger() {
        if (ledger != null) {
            ledger.close();
            ledger = null;
        }
    }

    private void failAll() {
        EngineException moved = EngineException.unavailable("The partition has moved to another node");
        while (!unconfirmed.isEmpty()) {
            unconfirmed.remove().append().done().completeExceptionally(moved);
        }
        while (!unsent.isEmpty()) {
            unsent.remove().done().completeExceptionally(moved);
        }
    }

    private void setTrouble(String newTrouble) {
        if (!trouble.equals(newTrouble)) {
            trouble = newTrouble;
            onChange.run();
        }
    }

    private record Append(byte[] record, CompletableFuture<Span> done) {}

    private record Sent(Append append, CompletableFuture<Void> synced) {}
}
