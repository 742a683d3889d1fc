package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.delivery.TimeBounds.BackedUp;
import dev.windlass.kafka.source.log.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a backup tells of how its cluster had read one partition.
 *
 * @param had bounds the links that had their verdicts before the backup's window closed
 * @param stamps the stretches whose <em>stamps</em> are known, by the offsets at which they end. The cluster restamped exactly those of
 *     a stretch's links that were earlier than its stamp, and to that time.
 * @param stampBounds no link before such a position was restamped to that time or later. Backups before format 8 have only these.
 * @param rejected the spans of records that the cluster had rejected for their times or their accounts, by their first offsets
 * @param last how far it had read when the backup was taken, if that is known
 */
record BackedUpReading(
        TimeBounds had,
        NavigableMap<Long, BackedUp> stamps,
        List<BackedUp> stampBounds,
        NavigableMap<Long, Span> rejected,
        Optional<BackupPlace> last) {
    static final BackedUpReading UNREAD =
            new BackedUpReading(TimeBounds.UNKNOWN, new TreeMap<>(), List.of(), new TreeMap<>(), Optional.empty());

    /** An invalid record is invalid again by itself, and of any other some links may have counted. */
    private static final Set<String> WHOLLY_REJECTED = Set.of(Letter.LATE, Letter.BACKED_UP, "future", "denied");

    /** {@code backupEnd} is the start of the first window that the backup lacks. */
    static BackedUpReading fetch(int partition, long backupEnd, LastingKeys keys, Status cluster) {
        String name = keys.prefix() + partition;
        Turn saved = keys.backedUp(name);
        if (saved.memo().isEmpty()) {
            return UNREAD;
        }
        TimeBounds had = BackupPlace.in(saved)
                .map(place -> BackupPlace.in(keys.backedUp(name + "-reach")).stream()
                        .map(reach -> Stream.of(place.position(), reach.position())
                                .min(Comparator.comparingLong(Position::offset))
                                .orElseThrow())
                        .map(whole -> place.floors().and(new BackedUp(whole, Long.MAX_VALUE)))
                        .findFirst()
                        .orElse(place.floors())
                        .and(new BackedUp(place.position(), cluster.startOf(saved.number())))
                        .under(boundsIn(keys.backedUp(name + "-later-reach"), cluster)))
                .orElse(new TimeBounds(backupEnd, List.of()));
        Turn laterStamps = keys.backedUp(name + "-later-stamps");
        return new BackedUpReading(
                had,
                stampsIn(keys.backedUp(name + "-stamps"), cluster),
                boundsIn(laterStamps, cluster),
                rejectedIn(keys.backedUp(name + "-rejected")),
                BackupPlace.byWindow(laterStamps.memo()).reversed().stream()
                        .map(BackupPlace.OfWindow::place)
                        .findFirst());
    }

    /** Returns what is left of this if the partition's offsets no longer hold the records that were read. */
    BackedUpReading inAnotherLog() {
        return new BackedUpReading(had, UNREAD.stamps, List.of(), UNREAD.rejected, last);
    }

    private static NavigableMap<Long, Span> rejectedIn(Turn saved) {
        NavigableMap<Long, Span> rejected = new TreeMap<>();
        Stream.of(saved.memo().split(";", -1))
                .filter(page -> !page.equals(BackupPlace.UNKNOWN))
                .flatMap(page -> Rejections.spansOf(page).stream())
                .filter(span -> WHOLLY_REJECTED.contains(span.reason()))
                .forEach(span ->
                        rejected.merge(span.from(), span, (one, other) -> one.until() > other.until() ? one : other));
        return rejected;
    }

    /** Tells whether the cluster had rejected a record by the time of the backup. */
    boolean hasRejected(long offset, int epoch) {
        Map.Entry<Long, Span> span = rejected.floorEntry(offset);
        return span != null
                && offset < span.getValue().until()
                && (epoch == Position.NO_EPOCH || epoch == span.getValue().epoch());
    }

    private static List<BackedUp> boundsIn(Turn saved, Status cluster) {
        return BackupPlace.byWindow(saved.memo()).stream()
                .map(place -> place.asBound(cluster))
                .toList();
    }

    /** Parses {@code WINDOW=POSITION;...}. A stretch that ends no later than the one before it has no records. */
    private static NavigableMap<Long, BackedUp> stampsIn(Turn saved, Status cluster) {
        NavigableMap<Long, BackedUp> stamps = new TreeMap<>();
        for (String word : saved.memo().split(";", -1)) {
            String[] fields = word.split("=", 2);
            if (fields.length == 2) {
                Position end = Position.parse(fields[1]);
                if (stamps.isEmpty() || end.offset() > stamps.lastKey()) {
                    stamps.put(end.offset(), new BackedUp(end, cluster.startOf(Long.parseLong(fields[0]))));
                }
            }
        }
        return stamps;
    }

    /** Returns a record's stamp, if the backup knows it. */
    OptionalLong stampOf(long offset, int epoch) {
        Map.Entry<Long, BackedUp> stretch = stamps.higherEntry(offset);
        return stretch != null && stretch.getValue().covers(offset, epoch)
                ? OptionalLong.of(stretch.getValue().time())
                : OptionalLong.empty();
    }

    /** Returns the latest stamp that is known, or 0. No later record had an earlier one. */
    long lastStamp() {
        return Optional.ofNullable(stamps.lastEntry())
                .map(stretch -> stretch.getValue().time())
                .orElse(0L);
    }

    /** Returns a time that is after a record's stamp. */
    long stampBoundOf(ParsedRecord entry) {
        return stampBounds.stream()
                .filter(bound -> bound.covers(entry))
                .mapToLong(BackedUp::time)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns about how far the windows had come when the backup was taken. */
    OptionalLong takenAt() {
        return stampBounds.stream().mapToLong(BackedUp::time).max();
    }
}
