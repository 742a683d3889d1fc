package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.backup.Page;
import dev.windlass.engine.backup.Pager;
import dev.windlass.engine.budget.MemoryForecast;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.replica.StateRecord;
import dev.windlass.engine.state.Version;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills one partition from a backup. The pages go into its state in memory, which after the last one is stored as a
 * checkpoint. So the partition's next owner finds either all of them or none.
 */
final class Loader {
    private final NodeContext node;
    private final StateLog log;
    private final Permits oneAtATime;
    private final Signal stopped;
    private long wanted = Page.FIRST;
    private boolean storing;
    private boolean wasUsed;
    private String lastFailure = "";

    Loader(NodeContext node, StateLog log) {
        this.node = node;
        this.log = log;
        this.oneAtATime = new Permits(node.fibers(), 1);
        this.stopped = new Signal(node.fibers());
    }

    /** Takes a page if it is the one wanted, and returns the next position. {@link Page#END} means durable. */
    long load(long window, @Nullable Page page) {
        wasUsed = true;
        if (page != null) {
            oneAtATime.hold(() -> apply(window, page));
        }
        if (wanted == Page.END && !log.hasCheckpoint()) {
            awaitStored(window);
        }
        return log.hasCheckpoint() ? Page.END : wanted;
    }

    boolean wasUsed() {
        return wasUsed;
    }

    private void apply(long window, Page page) {
        if (page.window() != window) {
            throw EngineException.cannotRestore("The page is of window " + page.window() + ", and not of " + window);
        }
        if (log.hasCheckpoint() || wanted == Page.END || page.position() != wanted) {
            return;
        }
        PagePool pages = node.platform().pages();
        if (pages.usedBytes() > pages.capacityBytes() * MemoryForecast.LIMIT_SHARE) {
            throw EngineException.unavailable(
                    "Node " + node.id() + " is short of memory for this backup. Raise --memory, or use more nodes");
        }
        try {
            node.fibers().compute(1, () -> {
                if (page.position() == Page.FIRST) {
                    log.state().rollBackTo(Version.EMPTY);
                }
                log.state().apply(page.rows(), 0);
            });
            wanted = page.next();
        } catch (RuntimeException e) {
            // Start again from the first page, since a part of this one may be in the state.
            wanted = Page.FIRST;
            throw EngineException.unavailable("Partition " + page.partition() + " could not take a page: " + e);
        }
    }

    /**
     * Stores the loaded state, and waits a while for that. Storing may take longer than a call, so it goes on between
     * the calls that ask about it.
     */
    private void awaitStored(long window) {
        if (!storing) {
            storing = true;
            node.fibers().spawn(() -> store(window));
        }
        stopped.await(() -> !storing, TimeLimits.RESEND_MILLIS / 2);
        if (!log.hasCheckpoint()) {
            throw EngineException.unavailable(
                    ("Partition " + log.state().partition() + " is still storing its pages. " + lastFailure).strip());
        }
    }

    private void store(long window) {
        try {
            log.startFrom(window, () -> new Pages(window));
        } catch (EngineException e) {
            lastFailure = String.valueOf(e.getMessage());
        } finally {
            storing = false;
            stopped.raise();
        }
    }

    /**
     * The loaded state as pages of a checkpoint. Each must be read before the next is asked for, since only then is it
     * known whether there is one.
     */
    private final class Pages implements Iterator<Supplier<byte[]>> {
        private final long window;
        private long position = Page.FIRST;

        Pages(long window) {
            this.window = window;
        }

        @Override
        public boolean hasNext() {
            return position != Page.END;
        }

        @Override
        public Supplier<byte[]> next() {
            return () -> {
                Page page = Pager.read(node, log.state(), window, position);
                position = page.next();
                return StateRecord.CHECKPOINT_PAGE.encode(page.rows());
            };
        }
    }
}
