package dev.windlass.kafka.source.delivery;

import static java.util.stream.Collectors.joining;

import dev.windlass.client.Turn;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.ReadProgress;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.time.LinkTimes;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * What has become of a partition's records. Each batch brings one along, which the cluster stores in the same write as its links.
 * As a memo it is these words, with slashes between them, and then its {@link BackupPlace}:
 *
 * <pre>
 * windlass 8 KNOWN_FROM LATEST_TIMESTAMP ASKED_AT MILESTONES [REACHED,]... REACH [BATCH_FROM:RECORDS] TIMES PAGES SPANS
 * </pre>
 *
 * <p>Format 7 has fewer {@linkplain Rejections#REASONS reasons}. Format 6 also has no place. It has the beginning, the position and the mark where this has the timestamp and the milestones.
 *
 * @param turn how many bookmarks the partition has had
 * @param progress the records that have their verdicts
 * @param mark the checksum of the last record read, or null if that is not known
 * @param latestTimestamp the latest timestamp of any record read. It is {@link #ANY_TIMESTAMP} if that is not known.
 * @param knownFrom records before this offset were skipped, or sent by a release that kept no account of them
 * @param askedAt the group's offset when a source stopped for an operator's answer, or {@link #NOT_ASKED}
 * @param batch the last records, if their verdict is not yet in {@code times}, {@code rejections} and the milestones
 * @param milestones where the batches moved to a later window that the cluster chose
 * @param reach where the links first reached a later window by their own times
 */
public record Bookmark(
        long turn,
        ReadProgress progress,
        @Nullable RecordChecksum mark,
        long latestTimestamp,
        long knownFrom,
        TimeBounds floors,
        long askedAt,
        @Nullable Batch batch,
        LinkTimes times,
        Rejections rejections,
        Milestones milestones,
        Milestones reach) {
    public static final long NOT_ASKED = Long.MAX_VALUE;
    static final long ANY_TIMESTAMP = Long.MAX_VALUE;
    static final String FORMAT = "8";

    /** Places, and the lists of a group's fields, have not changed since this format, and still carry its number. */
    public static final String FORMAT_WITH_PLACE = "7";

    static final String FORMAT_WITHOUT_PLACE = "6";

    /**
     * The records of a bookmark's batch: their first offset and their number. They end at the bookmark's position,
     * and all have its leader epoch.
     */
    public record Batch(long from, int records) {}

    public static Bookmark startingAt(Position place) {
        return new Bookmark(
                0,
                ReadProgress.upTo(place),
                null,
                LinkTimes.UNKNOWN,
                place.offset(),
                TimeBounds.UNKNOWN,
                NOT_ASKED,
                null,
                LinkTimes.NONE,
                Rejections.NONE,
                Milestones.NONE,
                Milestones.NONE);
    }

    public Position position() {
        return progress.position();
    }

    public long offset() {
        return position().offset();
    }

    /** Tells whether a record is yet to be read, and all its links will then be sent. */
    public boolean willSend(ParsedRecord entry) {
        return entry.record().offset() >= offset() && entry.links() != null && entry.time() >= floors.of(entry);
    }

    public BackupPlace place() {
        return new BackupPlace(position(), mark, floors);
    }

    /**
     * Returns the bookmark for the next batch, which has these records, if any, and advances the partition to
     * {@code end}.
     */
    public Bookmark next(List<ParsedRecord> entries, Position end) {
        return new Bookmark(
                turn + 1,
                progress.movedTo(end),
                entries.isEmpty() ? mark : RecordChecksum.of(entries.getLast().record()),
                entries.stream().mapToLong(ParsedRecord::timestamp).reduce(latestTimestamp, Math::max),
                knownFrom,
                floors.from(offset()),
                askedAt,
                entries.isEmpty() ? null : new Batch(offset(), entries.size()),
                times,
                rejections,
                milestones,
                reach);
    }

    /** Returns this bookmark with the verdict on its batch: the times reached and the records rejected. */
    public Bookmark settled(LinkTimes reached, List<Span> rejected) {
        return new Bookmark(
                turn,
                progress,
                mark,
                latestTimestamp,
                knownFrom,
                floors,
                askedAt,
                null,
                reached,
                rejections.with(rejected),
                milestones,
                reach);
    }

    public Bookmark with(LinkTimes other) {
        return new Bookmark(
                turn,
                progress,
                mark,
                latestTimestamp,
                knownFrom,
                floors,
                askedAt,
                batch,
                other,
                rejections,
                milestones,
                reach);
    }

    public Bookmark with(Rejections other) {
        return new Bookmark(
                turn,
                progress,
                mark,
                latestTimestamp,
                knownFrom,
                floors,
                askedAt,
                batch,
                times,
                other,
                milestones,
                reach);
    }

    public Bookmark with(Milestones other) {
        return new Bookmark(
                turn,
                progress,
                mark,
                latestTimestamp,
                knownFrom,
                floors,
                askedAt,
                batch,
                times,
                rejections,
                other,
                reach);
    }

    public Bookmark with(TimeBounds other) {
        return new Bookmark(
                turn,
                progress,
                mark,
                latestTimestamp,
                knownFrom,
                other,
                askedAt,
                batch,
                times,
                rejections,
                milestones,
                reach);
    }

    Bookmark reaching(Milestones other) {
        return new Bookmark(
                turn,
                progress,
                mark,
                latestTimestamp,
                knownFrom,
                floors,
                askedAt,
                batch,
                times,
                rejections,
                milestones,
                other);
    }

    public Bookmark asking(long groupOffset) {
        return new Bookmark(
                turn,
                progress,
                mark,
                latestTimestamp,
                knownFrom,
                floors,
                groupOffset,
                batch,
                times,
                rejections,
                milestones,
                reach);
    }

    /**
     * Returns this bookmark moved to a position that has been checked against Kafka's log. That clears any open
     * question to the operator.
     */
    public Bookmark resumed(ReadProgress checked, RecordChecksum last, long known, long nowMillis) {
        long timestamp = latestTimestamp == ANY_TIMESTAMP ? nowMillis : latestTimestamp;
        return new Bookmark(
                turn, checked, last, timestamp, known, floors, NOT_ASKED, batch, times, rejections, milestones, reach);
    }

    Turn asTurn() {
        String words = String.join(
                "/",
                Commits.OURS,
                FORMAT,
                Long.toString(knownFrom),
                Long.toString(latestTimestamp),
                Long.toString(askedAt),
                milestones.word(),
                progress.reached().stream().map(Position::word).collect(joining(",")),
                reach.word(),
                batch == null ? "" : batch.from() + ":" + batch.records(),
                times.word(),
                Long.toString(rejections.pages()),
                Rejections.wordOf(rejections.latest()));
        return new Turn(turn, words + BackupPlace.SIGN + place().word());
    }

    public static Bookmark of(Turn stored) {
        String[] words = stored.memo().split("[/" + BackupPlace.SIGN + "]", -1);
        boolean hasPlace = !words[1].equals(FORMAT_WITHOUT_PLACE);
        if (hasPlace) {
            requireCurrent(words[1]);
        }
        BackupPlace place = hasPlace
                ? BackupPlace.parse(BackupPlace.wordIn(stored.memo()))
                : new BackupPlace(Position.parse(words[5]), RecordChecksum.parse(words[7]), TimeBounds.parse(words[3]));
        String[] batch = words[8].split(":", -1);
        return new Bookmark(
                stored.number(),
                new ReadProgress(place.position(), Position.parseAll(words[6])),
                place.mark(),
                hasPlace ? Long.parseLong(words[3]) : ANY_TIMESTAMP,
                Long.parseLong(words[2]),
                place.floors(),
                Long.parseLong(words[4]),
                words[8].isEmpty() ? null : new Batch(Long.parseLong(batch[0]), Integer.parseInt(batch[1])),
                LinkTimes.parse(words[9]),
                new Rejections(Long.parseLong(words[10]), Rejections.spansOf(words[11])),
                hasPlace ? Milestones.parse(words[5]) : Milestones.NOT_KEPT,
                hasPlace ? Milestones.parse(words[7]) : Milestones.NONE);
    }

    static void requireCurrent(String format) {
        if (!format.equals(FORMAT) && !format.equals(FORMAT_WITH_PLACE)) {
            throw new KafkaException("The group's progress is in format " + format + ", which needs a newer Windlass");
        }
    }
}
