package dev.windlass.kafka;

import static java.util.stream.Collectors.toCollection;

import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Keeps restamped links out of retractions that they came after. A restored cluster goes through past windows again, with its backup's
 * retractions still ahead. A link that its original had restamped past one would now get an earlier time, and be removed.
 *
 * <p>The original's verdicts are lost, so the records must show that it had closed the windows up to which a retraction removes links.
 * The link was written over the grace after that, and its partition had passed that time or been idle. A timestamp alone would not
 * do, since windows wait for a producer that lags. From that record on, the partition's earlier links get that time.
 *
 * @param untils those that the original may have passed
 */
record RestoredRetractions(NavigableSet<Long> untils, Duration grace, Duration idleAfter, Duration maxHold) {
    static final RestoredRetractions NONE =
            new RestoredRetractions(Collections.emptyNavigableSet(), Duration.ZERO, Duration.ZERO, Duration.ZERO);

    /**
     * How many records a batch takes.
     *
     * @param window the earliest that their links may go to, or 0
     */
    record Cut(int records, long window) {}

    /** Any restore must have ended. */
    static RestoredRetractions of(WindlassClient client, Closer closer, SourceSettings settings) {
        if (!settings.restamps() || !closer.cluster().restored()) {
            return NONE;
        }
        NavigableSet<Long> untils = matchesFrom(client, closer.openFrom()).stream()
                .map(Match::until)
                .filter(until -> until <= closer.clock().millis())
                .collect(toCollection(TreeSet::new));
        return new RestoredRetractions(untils, settings.grace(), settings.idleAfter(), settings.maxHold());
    }

    private static List<Match> matchesFrom(WindlassClient client, long time) {
        try {
            return client.retractions().matchesFrom(time);
        } catch (WindlassException e) {
            // A node of release 0.5.0 lacks the call.
            if (e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw e;
            }
            return List.of();
        }
    }

    /** Takes the entries that follow a bookmark. A batch has one milestone, so only its first record can move that. */
    Cut cut(Bookmark before, List<Entry> entries, Status cluster) {
        long openFrom = cluster.startOf(Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L));
        long stamp = Math.max(openFrom, cluster.startOf(before.milestones().window()));
        long window = 0;
        long lastTime = before.times().last();
        long lastWritten = before.latestTimestamp();
        for (int place = 0; place < entries.size() && untils.higher(stamp) != null; place++) {
            Entry entry = entries.get(place);
            if (entry.links() != null && entry.time() >= before.floors().of(entry)) {
                long until = lastPassed(entry, lastTime, lastWritten, openFrom);
                if (until > Math.max(stamp, entry.time())) {
                    if (place > 0) {
                        return new Cut(place, window);
                    }
                    stamp = until;
                    window = cluster.windowOf(until);
                }
            }
            lastTime = entry.shownTime() == Times.UNKNOWN ? lastTime : entry.shownTime();
            lastWritten = Math.max(lastWritten, entry.timestamp());
        }
        return new Cut(entries.size(), window);
    }

    /** Returns the latest of them that the original had passed when a link was written, or 0. */
    private long lastPassed(Entry entry, long lastTime, long lastWritten, long openFrom) {
        long due = untilAtOrBefore(entry.timestamp() - grace.toMillis());
        if (lastWritten == Times.UNKNOWN) {
            // It is the first record that is read. Only one that is late here too is certain to have been restamped.
            return entry.time() < openFrom ? due : 0;
        }
        // A pause much later than that is one in the loading of a history.
        boolean wasIdle = entry.timestamp() - lastWritten >= idleAfter.toMillis()
                && lastWritten <= due + grace.plus(maxHold).toMillis();
        return wasIdle ? due : untilAtOrBefore(Math.min(due, lastTime));
    }

    private long untilAtOrBefore(long time) {
        return Objects.requireNonNullElse(untils.floor(time), 0L);
    }
}
