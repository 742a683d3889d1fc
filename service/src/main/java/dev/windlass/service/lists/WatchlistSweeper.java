package dev.windlass.service.lists;

import dev.windlass.engine.EngineException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the {@link Watchlists} swept when a failed change has left a ledger behind. One that was never written cannot be moved,
 * so its nodes cannot retire until it is deleted.
 *
 * <p>A sweep is safe at any time, but makes the changes under way start again. So it takes a ledger that is unused at two looks.
 */
public final class WatchlistSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(WatchlistSweeper.class);

    /** Far longer than a change takes. */
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(30);

    private final Watchlists watchlists;
    private final BooleanSupplier onDuty;
    private List<Long> unusedBefore = List.of();

    public WatchlistSweeper(Watchlists watchlists, BooleanSupplier onDuty) {
        this.watchlists = watchlists;
        this.onDuty = onDuty;
    }

    /** Goes on until the process ends. */
    public void start() {
        Thread.ofVirtual().name("watchlist-sweeper").start(() -> lookEvery(LOOK_INTERVAL));
    }

    void lookEvery(Duration interval) {
        while (true) {
            try {
                Thread.sleep(interval);
                look();
            } catch (EngineException e) {
                LOG.debug("Unused ledgers of watchlists are left for a later sweep", e);
            } catch (RuntimeException e) {
                LOG.warn("Unused ledgers of watchlists cannot be deleted", e);
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    void look() {
        List<Long> unused = onDuty.getAsBoolean() ? watchlists.unusedLedgers() : List.of();
        if (!Collections.disjoint(unused, unusedBefore)) {
            watchlists.sweep();
        }
        unusedBefore = unused;
    }
}
