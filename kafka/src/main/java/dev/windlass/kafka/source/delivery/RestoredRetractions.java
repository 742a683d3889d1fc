package dev.windlass.kafka.source.delivery;

import static java.util.stream.Collectors.toCollection;

import dev.windlass.client.Link;
import dev.windlass.client.Matches;
import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.TimeBounds.BackedUp;
import dev.windlass.kafka.source.time.LinkTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.record.TimestampType;

/**
 * Decides whether restamped links go before or after the retractions of a backup. A restored cluster goes through past windows
 * again, in which those retractions are still to come. A link that the <em>original</em>, the backed-up cluster, had restamped to
 * after a retraction would now get an earlier time, and be removed. The original's verdicts are lost, so there are two steps.
 *
 * <ol>
 *   <li>{@link #cut} moves links to after a retraction if the records suggest that the original had closed its windows by then. That
 *       is so if the link was written more than the grace after the retraction, and its partition had passed that time or been idle. A
 *       timestamp alone would not do, since windows wait for a producer that lags. From that record on, the partition's earlier links get
 *       that time.
 *   <li>{@link #doubtAbout} finds each link that a retraction concerns, whichever side it is on, unless the order is certain. Such a
 *       link gets a dead letter.
 * </ol>
 */
public final class RestoredRetractions {
    public static final RestoredRetractions NONE =
            new RestoredRetractions(List.of(), _ -> List.of(), Duration.ZERO, Duration.ZERO, Duration.ZERO);

    /**
     * How many records the next batch takes.
     *
     * @param window the earliest window that their links may go to, or 0
     */
    public record Cut(int records, long window) {}

    /** Why a record may count differently than in the backed-up cluster, and those of its links that no retraction removes here. */
    record Doubt(String detail, List<Link> counting) {}

    private final Matches matches;
    private final NavigableSet<Long> untils;
    private final Duration grace;
    private final Duration idleAfter;
    private final Duration maxHold;

    /**
     * For a partition, gives pairs of a position and a time: the backed-up cluster had restamped no link before
     * that position to that time or later.
     */
    private final IntFunction<List<BackedUp>> stampsOf;

    private final Map<Integer, List<BackedUp>> knownStamps = new ConcurrentHashMap<>();

    private RestoredRetractions(
            List<Match> matches,
            IntFunction<List<BackedUp>> stampsOf,
            Duration grace,
            Duration idleAfter,
            Duration maxHold) {
        this.matches = new Matches(matches);
        untils = matches.stream().map(Match::until).collect(toCollection(TreeSet::new));
        this.stampsOf = stampsOf;
        this.grace = grace;
        this.idleAfter = idleAfter;
        this.maxHold = maxHold;
    }

    /**
     * Fetches the retractions that the backed-up cluster may have applied, and that are still to come in this one. The status must
     * have its first open window and its time.
     */
    public static RestoredRetractions of(
            WindlassClient client, LastingKeys keys, Status cluster, SourceSettings settings) {
        if (!settings.restamps() || !cluster.restored()) {
            return NONE;
        }
        long now = Objects.requireNonNull(cluster.clusterTime());
        return new RestoredRetractions(
                client.retractions().matchesFrom(openFrom(cluster)).stream()
                        .filter(match -> match.until() <= now)
                        .toList(),
                partition ->
                        BackupPlace.byWindow(keys.backedUp(keys.prefix() + partition + "-later-stamps")
                                        .memo())
                                .stream()
                                .map(place -> place.asBound(cluster))
                                .toList(),
                settings.grace(),
                settings.idleAfter(),
                settings.maxHold());
    }

    private static long openFrom(Status cluster) {
        return cluster.startOf(Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L));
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
        for (int place = 0; place < entries.size() && untils.higher(stamp) != null; place++) {
            ParsedRecord entry = entries.get(place);
            if (entry.links() != null && entry.time() >= before.floors().of(entry)) {
                long until = lastPassed(entry, lastTime, lastWritten, openFrom);
                if (until > Math.max(stamp, entry.time()) && !wasReadBefore(entry, until)) {
                    if (place > 0) {
                        return new Cut(place, window);
                    }
                    stamp = until;
                    window = cluster.windowOf(until);
                }
            }
            lastTime = entry.shownTime() == LinkTimes.UNKNOWN ? lastTime : entry.shownTime();
            lastWritten = Math.max(lastWritten, entry.timestamp());
        }
        return new Cut(entries.size(), window);
    }

    /** Returns the time of the latest retraction that the backed-up cluster had probably passed when a record was written, or 0. */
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

    /**
     * Returns a doubt if the backed-up cluster may have had one of a record's links on the other side of a retraction.
     *
     * @param time the time that its links have in this cluster
     * @param accepted gives those of its links that this cluster has accepted
     */
    Optional<Doubt> doubtAbout(ParsedRecord entry, long time, Supplier<List<Link>> accepted, Status cluster) {
        long earliest = Math.max(entry.time(), openFrom(cluster));
        if (untils.isEmpty() || earliest >= untils.last()) {
            return Optional.empty();
        }
        List<Link> counting = new ArrayList<>();
        List<Match> removing = new ArrayList<>();
        List<Match> passed = new ArrayList<>();
        for (Link link : accepted.get()) {
            List<Match> inDoubt = matches.concerning(link)
                    .filter(match -> earliest < match.to() && !isOrderCertain(entry, time, match))
                    .toList();
            inDoubt.stream()
                    .filter(match -> match.from() <= time && time < match.to())
                    .findFirst()
                    .ifPresentOrElse(removing::add, () -> counting.add(link));
            inDoubt.stream().filter(match -> time >= match.to()).forEach(passed::add);
        }
        if (!removing.isEmpty()) {
            return Optional.of(new Doubt(
                    "retraction %s removes a link of it here. If that came after the retraction, it counted in the cluster that was backed up: try it again once the retraction is applied"
                            .formatted(removing.getFirst().retraction()),
                    counting));
        }
        return passed.stream()
                .findFirst()
                .map(match -> new Doubt(
                        "it counts here, since it seems to have come after retraction %s. If windows were late then, the cluster that was backed up had removed it"
                                .formatted(match.retraction()),
                        counting));
    }

    /**
     * Tells whether the backed-up cluster surely had a link on the same side of a retraction. That uses the rule that a window waits
     * for a record that Kafka has, but for no longer than the maximum hold.
     */
    private boolean isOrderCertain(ParsedRecord entry, long time, Match match) {
        if (time >= match.until()) {
            return entry.timestamp() > match.until() + grace.plus(maxHold).toMillis();
        }
        boolean isByBroker = entry.record().timestampType() == TimestampType.LOG_APPEND_TIME;
        return (isByBroker && entry.timestamp() < match.until()) || wasReadBefore(entry, match.until());
    }

    /** Tells whether the backup shows that the backed-up cluster gave a record's links a time before {@code until}. */
    private boolean wasReadBefore(ParsedRecord entry, long until) {
        return knownStamps.computeIfAbsent(entry.record().partition(), stampsOf::apply).stream()
                .anyMatch(bound -> bound.covers(entry) && bound.time() <= until);
    }
}
