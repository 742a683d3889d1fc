package dev.windlass.kafka.source.closing;

import dev.windlass.client.Status;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.time.ClusterClock;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a change of a tag from landing in a window earlier than the time when its record was written. On the manual
 * clock a change gets the first open window, and in a restored cluster that lies in the past. So there a change
 * waits until the windows have reached its record's timestamp.
 */
final class ChangeDates {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeDates.class);

    /** A record's timestamp that is more than this far in the future is not trusted as the time when it was written. */
    private static final long MAX_CLOCK_LEAD_MILLIS = 60_000;

    /**
     * If the windows are more than 30 years behind a timestamp, the links use a time scale of their own, such as
     * one from 0, and the two cannot be compared.
     */
    private static final long MAX_HISTORY_MILLIS = Duration.ofDays(30 * 365).toMillis();

    private final ClusterClock clock;
    private final long startMillis;
    private boolean hasTold;

    ChangeDates(ClusterClock clock) {
        this.clock = clock;
        startMillis = clock.millis();
    }

    /** Returns a time in the window that a change must wait for in a replay, or 0 if its timestamp tells nothing. */
    long dateOf(ParsedRecord change, long openFrom) {
        long written = writtenAt(change);
        return written - openFrom <= MAX_HISTORY_MILLIS ? Math.max(0, written) : 0;
    }

    private long writtenAt(ParsedRecord change) {
        return change.timestamp() > clock.millis() + MAX_CLOCK_LEAD_MILLIS ? startMillis : change.timestamp();
    }

    boolean isDue(ParsedRecord change, Status cluster, long openFrom) {
        if (!cluster.restored() || !cluster.isOnManualClock() || writtenAt(change) < openFrom + cluster.windowMs()) {
            return true;
        }
        boolean isComparable = dateOf(change, openFrom) > 0;
        if (!hasTold) {
            hasTold = true;
            LOG.info(
                    isComparable
                            ? "Changes wait until this restored cluster has reached the time when they were written, or until 'windlass go-live'"
                            : "This restored cluster's windows are decades before the records' timestamps, so changes get the first open window");
        }
        return !isComparable;
    }
}
