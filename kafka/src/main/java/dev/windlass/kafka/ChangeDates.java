package dev.windlass.kafka;

import dev.windlass.client.BackupClient;
import dev.windlass.client.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps changes of a tag out of windows from before they were written. On the manual clock a change gets the first open window, and
 * a restored cluster goes through past ones. Only if its original did so too, as in a backfill, would their windows never come.
 */
final class ChangeDates {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeDates.class);

    /** A timestamp that is further ahead does not tell when its record was written. */
    private static final long MAX_CLOCK_LEAD_MILLIS = 60_000;

    private enum Original {
        UNKNOWN,
        LIVE,
        NOT_LIVE
    }

    private final BackupClient backups;
    private final ClusterClock clock;
    private final long startMillis;
    private volatile Original original = Original.UNKNOWN;
    private boolean hasTold;

    ChangeDates(BackupClient backups, ClusterClock clock) {
        this.backups = backups;
        this.clock = clock;
        startMillis = clock.millis();
    }

    /** Asks what a restored cluster's original was, unless that is known. Any thread may call this. */
    void learn(Status cluster) {
        if (original == Original.UNKNOWN && cluster.restored() && !Beginning.mayBeRestoring(cluster, backups)) {
            original = backups.savedTurn(Readers.LIVE_KEY).number() > 0 ? Original.LIVE : Original.NOT_LIVE;
        }
    }

    boolean isDue(Entry change, Status cluster, long openFrom) {
        long written = change.timestamp() > clock.millis() + MAX_CLOCK_LEAD_MILLIS ? startMillis : change.timestamp();
        Original known = original;
        if (!cluster.restored()
                || !cluster.isOnManualClock()
                || known == Original.NOT_LIVE
                || written < openFrom + cluster.windowMs()) {
            return true;
        }
        if (known == Original.LIVE && !hasTold) {
            hasTold = true;
            LOG.info(
                    "Changes wait until this restored cluster has reached the time when they were written, or until 'windlass go-live'");
        }
        return false;
    }
}
