package dev.windlass.cluster.ledgers;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import dev.windlass.cluster.DirectBuffers;
import dev.windlass.engine.platform.LedgerSealed;
import dev.windlass.engine.platform.Ledgers;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends to one ledger. BookKeeper confirms entries in order, and closes the ledger at the first failure. */
final class LedgerWriter extends LedgerReader implements Ledgers.Writer, StallWatch.Watched {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerWriter.class);
    private static final byte[] HEADER = {'W', 'L', 1};
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final StallWatch stallWatch;
    private final WriteHandle handle;
    private final Executor inOrder;

    private final Notary notary;

    /**
     * Records how far the ledger reaches outside its copies: with its {@link Notary}, or for {@link SoleCopies} in the
     * catalog.
     */
    private final GroupCommit confirmedEnd;

    private final AtomicLong started = new AtomicLong();
    private final AtomicLong finished = new AtomicLong();
    private volatile boolean closed;

    /** The outcomes of the appends under way, oldest first. */
    private final Queue<Outcome> unfinished = new ConcurrentLinkedQueue<>();

    private volatile boolean givenUp;

    /** The latest try to name a notary without an append. Only the {@link StallWatch}'s thread uses it. */
    private CompletableFuture<Void> naming = DONE;

    private record Outcome(CompletableFuture<Void> future) {}

    private LedgerWriter(LedgerClient client, Catalog catalog, WriteHandle handle) {
        super(client, handle);
        this.stallWatch = client.stallWatch();
        this.handle = handle;
        this.inOrder = MoreExecutors.newSequentialExecutor(client.callbacks());
        LedgerMetadata ledger = handle.getLedgerMetadata();
        this.notary = client.notaryOf(ledger);
        this.confirmedEnd = new GroupCommit(entryId -> {
            if (LedgerRecords.hasOneCopy(ledger)) {
                return catalog.noteConfirmed(ledger, entryId);
            }
            // The ledger's header entry needs no receipt at the notary, since sealing never cuts a ledger off before
            // it.
            return entryId < Entries.FIRST_ENTRY_ID ? DONE : notary.record(entryId, nodes());
        });
    }

    static CompletableFuture<Ledgers.Writer> create(LedgerClient client, Catalog catalog, String owner) {
        return client.create(owner).thenCompose(handle -> {
            LedgerWriter writer = new LedgerWriter(client, catalog, handle);
            writer.stallWatch.watch(writer);
            return writer.append(HEADER).<Ledgers.Writer>thenApply(_ -> writer).exceptionallyCompose(failure -> {
                writer.close();
                return catalog.delete(writer.id())
                        .handle((_, _) -> failure)
                        .thenCompose(CompletableFuture::failedFuture);
            });
        });
    }

    @Override
    public CompletableFuture<Void> append(byte[] entry) {
        return append(List.of(ByteBuffer.wrap(entry)));
    }

    @Override
    public CompletableFuture<Void> append(List<ByteBuffer> parts) {
        int length = 0;
        for (ByteBuffer part : parts) {
            length += part.remaining();
        }
        if (length > Ledgers.MAX_ENTRY_BYTES) {
            // Later appends must fail too, or the ledger would have a gap that its writer does not expect.
            close();
            return failedFuture(new IllegalArgumentException(
                    "An entry may have " + Ledgers.MAX_ENTRY_BYTES + " bytes, not " + length));
        }
        if (closed) {
            return failedFuture(new IllegalStateException("Ledger " + id() + " is closed"));
        }
        started.incrementAndGet();
        stallWatch.wake();
        // Copy it into one direct buffer, or each connection would make its own copy outside the heap.
        ByteBuf entry = DirectBuffers.POOL.directBuffer(length);
        parts.forEach(entry::writeBytes);
        return watched(send(entry).thenCompose(confirmedEnd::include))
                .whenComplete((_, _) -> finished.incrementAndGet())
                .exceptionallyCompose(failure -> {
                    // BookKeeper's client learns that the ledger is sealed either from a bookie, or from the catalog
                    // when it tries to replace a bookie.
                    int code = BKException.getExceptionCode(failure);
                    boolean sealed = code == BKException.Code.LedgerFencedException
                            || (code == BKException.Code.LedgerClosedException && !closed);
                    close();
                    return failedFuture(
                            sealed ? new LedgerSealed("Ledger " + id() + " is sealed: " + failure) : failure);
                });
    }

    /** Returns the outcome of an append, which {@link #giveUp} can end without any help from BookKeeper's client. */
    private CompletableFuture<Void> watched(CompletableFuture<Void> confirmed) {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        unfinished.add(new Outcome(outcome));
        var _ = confirmed.whenComplete((_, failure) -> {
            if (givenUp) {
                outcome.completeExceptionally(lostAppend());
            } else if (failure != null) {
                outcome.completeExceptionally(failure);
            } else {
                outcome.complete(null);
            }
            unfinished.remove(new Outcome(outcome));
        });
        if (givenUp) {
            outcome.completeExceptionally(lostAppend());
        }
        return outcome;
    }

    @Override
    public void giveUp() {
        givenUp = true;
        IOException failure = lostAppend();
        unfinished.forEach(outcome -> outcome.future().completeExceptionally(failure));
        close();
        LOG.warn("{}, so its writer goes on in another ledger", failure.getMessage());
    }

    private IOException lostAppend() {
        return new IOException(
                "An entry of ledger %d was not confirmed, although nodes %s answer".formatted(id(), awaited()));
    }

    /**
     * Appends an entry. The client picks an entry's nodes first, and queues it next. If a move of the ledger ended in
     * between, the entry would be confirmed by the old nodes, and a new node would not have it. So both are done on the
     * thread that ends moves.
     */
    private CompletableFuture<Long> send(ByteBuf entry) {
        try {
            return DONE.thenComposeAsync(_ -> handle.appendAsync(entry), inOrder);
        } catch (RejectedExecutionException e) {
            entry.release();
            return failedFuture(e);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // If closing fails, whoever reads the ledger seals it.
    public void close() {
        closed = true;
        stallWatch.forget(this);
        handle.closeAsync();
    }

    @Override
    public long appendsStarted() {
        return started.get();
    }

    @Override
    public long appendsFinished() {
        return finished.get();
    }

    @Override
    public List<Integer> nodes() {
        return LedgerRecords.lastNodes(handle.getLedgerMetadata());
    }

    @Override
    public boolean lacksNotary() {
        return notary.isMissing();
    }

    @Override
    public void nameNotary() {
        if (naming.isDone()) {
            naming = confirmedEnd.runBetweenCommits(
                    entryId -> notary.record(entryId < Entries.FIRST_ENTRY_ID ? -1 : entryId, nodes())
                            .exceptionally(failure -> {
                                if (Futures.isDeletedLedger(failure)) {
                                    close();
                                }
                                return null;
                            }));
        }
    }

    @Override
    public List<Integer> awaited() {
        return Stream.concat(nodes().stream(), notary.node().stream()).toList();
    }

    /**
     * Moves the ledger off a node. BookKeeper's client replaces only a bookie that has failed, so it is told that this one has, on
     * the thread that owns the handle.
     */
    @Override
    public void replace(int node) {
        Runnable reportFailure = () -> {
            int place = nodes().indexOf(node);
            if (place >= 0 && !closed) {
                callHandle("handleBookieFailure", Map.of(place, Peers.bookieOf(node)));
            }
        };
        callHandle("executeOrdered", reportFailure);
    }

    private void callHandle(String method, Object argument) {
        try {
            MethodUtils.invokeMethod(handle, /* forceAccess= */ true, method, argument);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }
}
