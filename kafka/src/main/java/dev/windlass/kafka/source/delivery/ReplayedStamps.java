package dev.windlass.kafka.source.delivery;

import static java.util.stream.Collectors.toCollection;

import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.time.LinkTimes;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * Chooses the times to which a replay restamps links. A restored cluster goes through past windows again, so by itself it would give a
 * late link an earlier time than the {@link FirstCluster} did, which matters to retractions, caps and expiry.
 *
 * <ul>
 *   <li>A record that had been read before the backup was taken gets the very stamp that it had.
 *   <li>A later one goes to after a retraction if the records suggest that the first cluster had closed its windows by then. That is so
 *       if the link was written more than the grace after the retraction, and its partition had passed that time or been idle. A
 *       timestamp alone would not do, since windows wait for a producer that lags.
 * </ul>
 *
 * <p>From such a record on, the partition's earlier links get that time. {@link Doubts} reports the links whose time may be wrong.
 */
public final class ReplayedStamps {
    public static final ReplayedStamps NONE =
            new ReplayedStamps(FirstCluster.NONE, List.of(), Duration.ZERO, Duration.ZERO, Duration.ZERO);

    /**
     * How many records the next batch takes.
     *
     * @param window the earliest window that their links may go to, or 0
     */
    public record Cut(int records, long window) {}

    private final FirstCluster first;
    private final Doubts doubts;
    private final NavigableSet<Long> untils;
    private final Duration grace;
    private final Duration idleAfter;
    private final Duration maxHold;

    private ReplayedStamps(
            FirstCluster first, List<Match> matches, Duration grace, Duration idleAfter, Duration maxHold) {
        this.first = first;
        doubts = new Doubts(first, matches, grace);
        untils = matches.stream().map(Match::until).collect(toCollection(TreeSet::new));
        this.grace = grace;
        this.idleAfter = idleAfter;
        this.maxHold = maxHold;
    }

    /**
     * Fetches the retractions that the first cluster may have applied after the backup's window. Once the replay is over, only those that
     * are still to come matter. The status must have its first open window and its time.
     */
    public static ReplayedStamps of(
            FirstCluster first, WindlassClient client, Status cluster, SourceSettings settings) {
        if (!first.exists()) {
            return NONE;
        }
        long now = Objects.requireNonNull(cluster.clusterTime());
        List<Match> matches = cluster.replaying() || settings.restamps()
                ? client.retractions().matchesFrom(cluster.replaying() ? first.backupEnd() : openFrom(cluster))
                : List.of();
        return new ReplayedStamps(
                first,
                matches.stream().filter(match -> match.until() <= now).toList(),
                settings.grace(),
                settings.idleAfter(),
                settings.maxHold());
    }

    static long openFrom(Status cluster) {
        return cluster.startOf(Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L));
    }

    public FirstCluster first() {
        return first;
    }

    Doubts doubts() {
        return doubts;
    }

    /**
     * Decides how many of the records after a bookmark go into the next batch, and to which window at the earliest.
     * A batch stores only one such window, so only its first record can raise that window.
     */
    public Cut cut(Bookmark before, List<ParsedRecord> entries, Status cluster) {
        long openFrom = openFrom(cluster);
        long stamp = Math.max(openFrom, cluster.startOf(before.milestones().window()));
        long window = 0;
        long lastTime = before.times().last();
        long lastWritten = before.latestTimestamp();
        for (int place = 0; place < entries.size(); place++) {
            ParsedRecord entry = entries.get(place);
            BackedUpReading reading = first.readingOf(entry.record().partition());
            if (untils.higher(stamp) == null && reading.lastStamp() <= stamp) {
                break;
            }
            if (entry.links() != null && entry.time() >= before.floors().of(entry)) {
                OptionalLong known = reading.stampOf(entry.record().offset(), entry.epoch());
                long until = known.isPresent() ? 0 : lastPassed(entry, lastTime, lastWritten, openFrom);
                long wanted =
                        Math.max(known.orElse(reading.lastStamp()), until < reading.stampBoundOf(entry) ? until : 0);
                if (wanted > Math.max(stamp, entry.time())) {
                    if (place > 0) {
                        return new Cut(place, window);
                    }
                    stamp = wanted;
                    window = cluster.windowOf(wanted);
                }
            }
            lastTime = entry.shownTime() == LinkTimes.UNKNOWN ? lastTime : entry.shownTime();
            lastWritten = Math.max(lastWritten, entry.timestamp());
        }
        return new Cut(entries.size(), window);
    }

    /** Returns the time of the latest retraction that the first cluster had probably passed when a record was written, or 0. */
    private long lastPassed(ParsedRecord entry, long lastTime, long lastWritten, long openFrom) {
        long due = untilAtOrBefore(entry.timestamp() - grace.toMillis());
        if (lastWritten == LinkTimes.UNKNOWN) {
            // Nothing is known of earlier records. Only a link that is late here too is then certain to have been
            // restamped. So only then assume that the retraction had been passed.
            return entry.time() < openFrom ? due : 0;
        }
        // A pause counts as idle only if it began around the retraction. A much later one is just a break in the
        // loading of a history.
        boolean wasIdle = entry.timestamp() - lastWritten >= idleAfter.toMillis()
                && lastWritten <= due + grace.plus(maxHold).toMillis();
        return wasIdle ? due : untilAtOrBefore(Math.min(due, lastTime));
    }

    private long untilAtOrBefore(long time) {
        return Objects.requireNonNullElse(untils.floor(time), 0L);
    }
}
