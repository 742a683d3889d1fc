package dev.windlass.engine.ingest;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Scheduler;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Retries;

/**
 * Notices a pause of this process around the moment at which a window is due. It may be too short for the coordinator to miss the
 * node, and afterwards the node may answer the coordinator before it has read the requests that came meanwhile.
 */
final class PauseWatch {
    private static final long TICK_MILLIS = 50;

    /** The shortest pause that counts. A shorter one is ordinary latency, which the grace covers. */
    private static final long PAUSE_MILLIS = 200;

    private static final long CATCH_UP_MILLIS = 100;

    private final NodeContext node;
    private final Fibers fibers;
    private long tickedAt = Long.MAX_VALUE;
    private long behindUntil = Long.MIN_VALUE;
    private volatile long beatAt;
    private volatile long wokeAt = Long.MIN_VALUE;

    /** {@code onCaughtUp} is told when {@link #isBehind} has stopped being true. */
    PauseWatch(NodeContext node, Runnable onCaughtUp) {
        this.node = node;
        this.fibers = node.fibers();
        this.beatAt = fibers.now();
        Scheduler scheduler = node.platform().scheduler();
        scheduler.followPulse((_, _) -> noteBeat(scheduler.monotonicMillis()));
        fibers.spawn(() -> watch(onCaughtUp));
    }

    /** Tells whether this process has just been paused for so long that the senders of what it now reads may have gone elsewhere. */
    boolean hasJustWoken() {
        return fibers.now() - beatAt >= Retries.RETRY_MILLIS || wokeAt >= fibers.now() - Retries.RETRY_MILLIS;
    }

    private void noteBeat(long now) {
        if (now - beatAt >= Retries.RETRY_MILLIS) {
            wokeAt = now;
        }
        beatAt = now;
    }

    boolean isBehind() {
        long pausedMillis = fibers.now() - Math.min(fibers.now(), tickedAt);
        if (pausedMillis >= PAUSE_MILLIS) {
            tickedAt = fibers.now();
            // Report only a short pause. The coordinator notices one of more than two rounds by itself, and waits for
            // the node's clients.
            if (pausedMillis <= 2 * Directive.roundMillis(node.lineup()) + TICK_MILLIS) {
                behindUntil = tickedAt + CATCH_UP_MILLIS;
            }
        }
        return fibers.now() < behindUntil;
    }

    private void watch(Runnable onCaughtUp) {
        ClusterView view = node.view();
        view.changed().await(() -> view.progress().clock() == ClockMode.WALL && view.isInContact());
        long windowMillis = node.settings().window().toMillis();
        while (true) {
            long untilDue = Math.floorMod(node.settings().grace().toMillis() - view.clusterTime(), windowMillis);
            fibers.sleep(Math.max(0, untilDue - PAUSE_MILLIS));
            long until = fibers.now() + Math.min(untilDue, PAUSE_MILLIS) + TICK_MILLIS;
            while (fibers.now() < until) {
                tickedAt = fibers.now();
                fibers.sleep(TICK_MILLIS);
                if (isBehind()) {
                    tickedAt = Long.MAX_VALUE;
                    fibers.sleep(behindUntil - fibers.now());
                    onCaughtUp.run();
                }
            }
            tickedAt = Long.MAX_VALUE;
        }
    }
}
