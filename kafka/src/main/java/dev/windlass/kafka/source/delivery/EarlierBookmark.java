package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.kafka.source.delivery.Commits.Commit;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.ReadProgress;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.time.LinkTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads what release 0.4.0 has left of a partition, and turns it into a {@link Bookmark}. That release had up to 16 batches under way,
 * which it listed in its commit and in each batch's memo:
 *
 * <pre>
 * windlass 5 TOPIC_ID COMMITTED_OFFSET CLUSTER_ID OFFSET EPOCH OWED_LENGTH,[GAP:LENGTH:REASON,]... PAGE_SERIES:FROM:UNTIL
 *     FIRM_TIME LINKS RECOVERED_AT CLEARED TURN[,UNKNOWN_UNTIL,EARLIER_FROM,EARLIER_RANGE] READ_RANGES REJECTED_RANGES
 *     LEADER_EPOCH [EPOCH:REACHED,]... TIME LAST_TIME [TURN END_OFFSET END_EPOCH]... [lost [TURN END_OFFSET END_EPOCH]...]
 * </pre>
 *
 * <p>Ranges are {@code [EPOCH:FROM:LENGTH[:CHECKSUMS],]...} in base 36. A memo has slashes for spaces, and ends at a {@code |}.
 */
public final class EarlierBookmark {
    static final String FORMAT = "5";

    private static final int MAX_UNDER_WAY = 16;
    private static final int FIRST_WORD_OF_BATCHES = 20;

    /** Offsets of one leader epoch, with the checksum of their last record. */
    private record Range(int epoch, long from, long until, int checksum) {
        boolean has(ConsumerRecord<?, ?> record) {
            return from <= record.offset()
                    && record.offset() < until
                    && (epoch == Position.NO_EPOCH || Position.after(record).epoch() == epoch);
        }
    }

    private final List<String> words;

    /** The number of the latest batch, and optionally what is known of records before the listed ranges. */
    private final String[] turnAndEarlier;

    EarlierBookmark(String text) {
        words = List.of(text.split("\\|", -1)[0].split("[ /]", -1));
        turnAndEarlier = words.get(13).split(",", 4);
    }

    public static boolean isOne(String text) {
        return text.matches(Commits.OURS + "[ /]" + FORMAT + "[ /].*");
    }

    /** Returns the bookmark from the later of a commit's metadata and the latest memo, if either is of this format. */
    public static Optional<Bookmark> take(
            String metadata, Turn latest, Delivery delivery, Rereading log, RecordParser parser)
            throws InterruptedException {
        EarlierBookmark committed = isOne(metadata) ? new EarlierBookmark(metadata) : null;
        EarlierBookmark stored = isOne(latest.memo()) ? new EarlierBookmark(latest.memo()) : null;
        if (committed != null && (stored == null || committed.turn() >= stored.turn())) {
            return Optional.of(committed.finish(latest.number(), /* isCommit= */ true, delivery, log, parser));
        }
        if (stored == null) {
            // Before its first batch, release 0.4.0 stored the offset at which release 0.3.0 had left off.
            long offset = delivery.bookmarkStore().get("earlier").number();
            return offset == 0 ? Optional.empty() : Optional.of(Bookmark.startingAt(Position.at(offset)));
        }
        // No commit tells which later batches may still be on their way. Send empty batches under their sequence
        // numbers, so that the cluster refuses them if they arrive.
        for (long turn = stored.turn() + 1; turn <= stored.turn() + MAX_UNDER_WAY; turn++) {
            var _ = delivery.judge(new Turn(turn, latest.memo()), List.of());
        }
        return Optional.of(stored.finish(stored.turn() + MAX_UNDER_WAY, /* isCommit= */ false, delivery, log, parser));
    }

    Commit asCommit() {
        return new Commit(number(3), new Position(number(5), (int) number(16)), false, times(), false);
    }

    private long turn() {
        return Long.parseLong(turnAndEarlier[0]);
    }

    private LinkTimes times() {
        return new LinkTimes(number(9), number(18), number(19), number(10), number(11), number(12));
    }

    /**
     * Gets a verdict on each batch that release 0.4.0 had under way. If Kafka's log lacks a batch's records, an
     * empty batch takes its number, which shuts it out unless it has already arrived.
     */
    private Bookmark finish(long takenTurn, boolean isCommit, Delivery delivery, Rereading log, RecordParser parser)
            throws InterruptedException {
        List<Range> counted = judged();
        List<Range> rejected = ranges(words.get(15));
        List<Range> read = new ArrayList<>(counted);
        List<Span> spans = owed(delivery.bookmarkStore());
        LinkTimes times = times();
        long from = number(5);
        read.add(new Range((int) number(6), from, from, RecordChecksum.NO_RECORD));
        long unknownUntil = turnAndEarlier.length == 1 ? 0 : Long.parseLong(turnAndEarlier[1]);
        boolean isLost = false;
        for (int word = FIRST_WORD_OF_BATCHES; word < words.size(); word += 3) {
            if (words.get(word).equals("lost")) {
                isLost = true;
                word++;
            }
            Position end = new Position(number(word + 1), (int) number(word + 2));
            Range batch = new Range(end.epoch(), isLost ? 0 : from, end.offset(), RecordChecksum.NO_RECORD);
            from = end.offset();
            if (!words.get(word).matches("[0-9]+")) {
                // Release 0.3.0 began this batch, under a key that the cluster has forgotten.
                unknownUntil = Math.max(unknownUntil, end.offset());
                read.add(batch);
                continue;
            }
            List<ConsumerRecord<byte[], byte[]>> records = isLost ? List.of() : log.between(batch.from(), end);
            List<ConsumerRecord<byte[], byte[]>> sent = records.stream()
                    .filter(record -> counted.stream().noneMatch(range -> range.has(record))
                            || rejected.stream().anyMatch(range -> range.has(record)))
                    .toList();
            Turn turn = new Turn(number(word), String.join("/", words));
            var judgement = Delivery.repeat(() -> delivery.judge(turn, ParsedRecord.of(sent, parser)));
            if (judgement.isPresent()) {
                spans.addAll(Rejections.spansOf(judgement.get().letters()));
                times = judgement.get().after(times);
            } else if (!isLost) {
                spans.add(new Span(end.epoch(), batch.from(), end.offset(), Letter.UNCONFIRMED));
            }
            if (judgement.isEmpty() || !records.isEmpty()) {
                long until =
                        judgement.isEmpty() ? end.offset() : records.getLast().offset() + 1;
                int checksum = records.isEmpty()
                        ? RecordChecksum.NO_RECORD
                        : RecordChecksum.of(records.getLast()).checksum();
                read.add(new Range(end.epoch(), batch.from(), until, checksum));
            }
        }
        read.sort(Comparator.comparingInt(Range::epoch).thenComparingLong(Range::until));
        ReadProgress progress = new ReadProgress(Position.at(0), Position.parseAll(words.get(17)));
        for (Range range : read) {
            progress = progress.movedTo(new Position(range.until(), range.epoch()));
        }
        // The group began no later than the window of a link that counted. A transaction's marker may follow the last
        // record.
        long last = progress.position().offset() - 1;
        boolean hasLastCounted = times.last() != LinkTimes.UNKNOWN
                && rejected.stream().allMatch(range -> range.until() < last)
                && spans.stream().allMatch(span -> span.until() < last);
        Status cluster = delivery.cluster();
        long firstOpen = Objects.requireNonNull(cluster.firstOpenWindow());
        long beganBy = hasLastCounted ? Math.min(firstOpen, cluster.windowOf(times.last())) : firstOpen;
        return new Bookmark(
                Math.max(turn(), takenTurn),
                progress,
                isCommit ? null : markOf(read),
                Bookmark.ANY_TIMESTAMP,
                Math.max(unknownUntil, startOfLastStretch(read)),
                new TimeBounds(cluster.startOf(beganBy), List.of()),
                Bookmark.NOT_ASKED,
                null,
                times,
                Rejections.NONE.with(spans),
                Milestones.NOT_KEPT,
                Milestones.NONE);
    }

    /**
     * Returns where the last unbroken stretch of read offsets starts. After a reset, the earlier release read on both sides of
     * offsets that it had skipped.
     */
    private static long startOfLastStretch(List<Range> read) {
        long start = read.getLast().from();
        for (Range range : read.reversed()) {
            start = range.until() >= start ? Math.min(start, range.from()) : start;
        }
        return start;
    }

    private static @Nullable RecordChecksum markOf(List<Range> read) {
        return read.reversed().stream()
                .filter(range -> range.checksum() != RecordChecksum.NO_RECORD)
                .findFirst()
                .map(last -> new RecordChecksum(
                        Math.max(last.from(), last.until() - RecordChecksum.SEARCHED_OFFSETS), last.checksum()))
                .orElse(null);
    }

    private List<Range> judged() {
        List<Range> judged = new ArrayList<>(ranges(words.get(14)));
        if (turnAndEarlier.length > 1) {
            long until = ranges(turnAndEarlier[3]).getFirst().until();
            judged.add(
                    new Range(Position.NO_EPOCH, Long.parseLong(turnAndEarlier[2]), until, RecordChecksum.NO_RECORD));
        }
        return judged;
    }

    private static List<Range> ranges(String word) {
        return Rejections.numbersOf(word).stream()
                .map(range -> new Range(
                        (int) range[0],
                        range[1],
                        range[1] + range[2],
                        range.length > 3
                                ? (int) (range[3] / (RecordChecksum.MAX_CHECKSUM + 1))
                                : RecordChecksum.NO_RECORD))
                .toList();
    }

    /** Returns the rejected records that may lack their letters. Each page of those is found by its first offset. */
    private List<Span> owed(BookmarkStore bookmarkStore) {
        List<Span> spans = new ArrayList<>();
        String[] pages = words.get(8).split(":", -1);
        for (long from = Long.parseLong(pages[1]); from < Long.parseLong(pages[2]); ) {
            from = addOwed(bookmarkStore.get(pages[0] + "-" + from).memo(), from, spans);
        }
        var _ = addOwed(words.get(7), number(3), spans);
        return spans;
    }

    /** Parses a stored list of rejected offset ranges into {@code spans}, and returns the offset at which they end. */
    private static long addOwed(String word, long from, List<Span> spans) {
        List<String> parts = List.of(word.split(",", -1));
        long offset = from;
        for (String span : parts.subList(1, parts.size() - 1)) {
            String[] fields = span.split(":", -1);
            long start = offset + Long.parseLong(fields[0]);
            offset = start + Long.parseLong(fields[1]);
            spans.add(new Span(Position.NO_EPOCH, start, offset, fields[2]));
        }
        return from + Long.parseLong(parts.getFirst());
    }

    private long number(int word) {
        return Long.parseLong(words.get(word));
    }
}
