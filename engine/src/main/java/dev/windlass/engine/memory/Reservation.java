package dev.windlass.engine.memory;

import dev.windlass.engine.EngineException;
import java.util.concurrent.CompletableFuture;

/** Some bytes of a {@link MemoryAccount}, which are held until this is closed. Any thread may use it. */
public final class Reservation implements AutoCloseable {
    private final MemoryAccount account;
    private final Use use;
    private final long number;
    private volatile long bytes;
    private boolean closed;

    Reservation(MemoryAccount account, Use use, long number) {
        this.number = number;
        this.account = account;
        this.use = use;
    }

    public Use use() {
        return use;
    }

    public long bytes() {
        return bytes;
    }

    /** Changes the size if there is room now, and tells whether there was. */
    public boolean tryResize(long newBytes) {
        return account.tryResize(this, newBytes);
    }

    /** Like {@link #tryResize}, but throws the {@link #refusal} if there is no room. */
    public void require(long newBytes) {
        if (!tryResize(newBytes)) {
            throw refusal(newBytes);
        }
    }

    /** Grows to at least a size as soon as there is room. The wait is given up by {@link #resize} or {@link #close}. */
    public CompletableFuture<Void> growWhenFree(long newBytes) {
        return account.growWhenFree(this, newBytes);
    }

    /**
     * Changes the size without checking for room. Growing like this is for memory that is in use already, and makes
     * others wait.
     */
    public void resize(long newBytes) {
        account.resize(this, newBytes);
    }

    /** Tells whether no other reservation of its use comes before this one. */
    public boolean isOldest() {
        return account.isOldest(this);
    }

    /**
     * Keeps this reservation's bytes, but gives up its place in the order of age, so that another can be the oldest and
     * grow past the pool. It is for a holder that is about to lie idle.
     */
    public void stepAside() {
        account.stepAside(this);
    }

    /** Ends {@link #stepAside}. The reservation then counts as younger than all that are open now. */
    public void rejoin() {
        account.rejoin(this);
    }

    /** Tells whether this reservation is served before another: the more urgent one first, and then the older. */
    boolean comesBefore(Reservation other) {
        return use.urgency() == other.use.urgency()
                ? number < other.number
                : use.urgency().compareTo(other.use.urgency()) < 0;
    }

    long limitBytes() {
        return account.limitBytes(use);
    }

    /** Tells whether a size could be had if the node did nothing else. */
    public boolean canEverHave(long newBytes) {
        return newBytes <= account.largestBytes(use);
    }

    /** Returns what to tell a client for whom a size could not be had. */
    public EngineException refusal(long newBytes) {
        return canEverHave(newBytes)
                ? new EngineException(
                        EngineException.Reason.OVERLOADED,
                        "A node's memory for " + use.description() + " is in use for now")
                : new EngineException(
                        EngineException.Reason.TOO_LARGE,
                        ("The call needs %d MiB or more, and a node can spare %d MiB for one:"
                                        + " ask for less at a time, or give the nodes more --memory")
                                .formatted(Math.ceilDiv(newBytes, 1 << 20), account.largestBytes(use) >> 20));
    }

    @Override
    public void close() {
        account.close(this);
    }

    void setBytes(long newBytes) {
        bytes = newBytes;
    }

    boolean isClosed() {
        return closed;
    }

    void markClosed() {
        closed = true;
    }
}
