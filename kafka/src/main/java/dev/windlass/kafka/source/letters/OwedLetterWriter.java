package dev.windlass.kafka.source.letters;

import dev.windlass.client.Verdict;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import dev.windlass.kafka.source.parsing.RecordParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;

/**
 * Writes the dead letters that Kafka did not take in time ({@link OwedLetters}). It reads their records again, so
 * that an outage of any length takes no memory.
 */
public record OwedLetterWriter(SourceSettings settings, RecordParser parser, DeadLetters deadLetters, Logger logger) {
    /** The most overdue dead letters that are written in one go. The group's offset moves on after each go. */
    private static final int LETTERS_PER_PAYMENT = 50_000;

    private static final int LETTERS_PER_WRITE = 100;

    /** Gaps of more offsets than this are skipped by a seek. A new fetch takes about as long as reading past so many records. */
    private static final int OFFSETS_WORTH_A_SEEK = 20_000;

    /**
     * Starts to write the dead letters of the rejected records between two offsets. The result is the offset up to
     * which it has written them.
     */
    public Future<Long> start(
            TopicPartition partition, BookmarkStore bookmarkStore, Rejections rejections, long from, long until) {
        return deadLetters.inBackground(() -> {
            List<Owed> owed = new ArrayList<>();
            long page = bookmarkStore.firstPageAfter(rejections, from);
            while (page <= rejections.pages() && owed.size() < LETTERS_PER_PAYMENT) {
                for (Span span : bookmarkStore.page(rejections, page++)) {
                    long offset = Math.max(from, span.from());
                    while (offset < Math.min(until, span.until()) && owed.size() < LETTERS_PER_PAYMENT) {
                        owed.add(new Owed(offset++, span));
                    }
                }
            }
            try (Rereading log = new Rereading(settings, partition)) {
                new Payment(partition, owed).make(log);
            }
            return owed.size() < LETTERS_PER_PAYMENT ? until : owed.getLast().offset() + 1;
        });
    }

    /** Writes dead letters with empty values for rejected records that Kafka no longer has. */
    void writeEmpty(TopicPartition partition, List<Span> spans) throws InterruptedException {
        var writes = spans.stream()
                .flatMap(span -> LongStream.range(span.from(), span.until())
                        .mapToObj(offset -> Letter.removed(partition, offset, span.reason())))
                .gather(Gatherers.windowFixed(LETTERS_PER_WRITE))
                .iterator();
        while (writes.hasNext()) {
            deadLetters.write(writes.next());
        }
    }

    private record Owed(long offset, Span span) {}

    /** One run of writing overdue dead letters. It goes through the rejected offsets in order. */
    private final class Payment {
        private final TopicPartition partition;
        private final List<Owed> owed;
        private final List<Letter> letters = new ArrayList<>();
        private int next;
        private long removed;

        Payment(TopicPartition partition, List<Owed> owed) {
            this.partition = partition;
            this.owed = owed;
        }

        void make(Rereading log) throws InterruptedException {
            passGapUntil(log.logStart());
            while (next < owed.size()) {
                int last = next;
                while (last + 1 < owed.size() && offsetOf(last + 1) - offsetOf(last) < OFFSETS_WORTH_A_SEEK) {
                    last++;
                }
                log.read(offsetOf(next), offsetOf(last) + 1, this::add);
                passGapUntil(offsetOf(last) + 1);
            }
            write();
            if (removed > 0) {
                logger.warn(
                        "Kafka removed {} rejected records among offsets {} to {} of {} before they had their dead letters. Those have no value",
                        removed,
                        offsetOf(0),
                        owed.getLast().offset(),
                        partition);
            }
        }

        private void add(List<ConsumerRecord<byte[], byte[]>> records) throws InterruptedException {
            for (ConsumerRecord<byte[], byte[]> record : records) {
                passGapUntil(record.offset());
                if (next < owed.size() && offsetOf(next) == record.offset()) {
                    Span span = owed.get(next++).span();
                    // In another epoch, the offset holds a different record, which has its own verdict.
                    if (span.epoch() == Position.NO_EPOCH
                            || span.epoch() == Position.after(record).epoch()) {
                        letters.add(new Letter(record, span.reason(), detailOf(record, span.reason())));
                    }
                }
            }
            writeIfMany();
        }

        private void passGapUntil(long offset) throws InterruptedException {
            for (; next < owed.size() && offsetOf(next) < offset; next++) {
                letters.add(Letter.removed(
                        partition, offsetOf(next), owed.get(next).span().reason()));
                removed++;
                writeIfMany();
            }
        }

        private String detailOf(ConsumerRecord<byte[], byte[]> record, String reason) {
            return switch (reason) {
                case Letter.UNCONFIRMED ->
                    "Some of its links may count: its batch has changed since the cluster judged it, or a retraction from before the restore removes only some";
                case Letter.REMOVED ->
                    "A retraction removes its links here. If they came after it, they counted in the cluster that was backed up: try it again once the retraction is applied";
                case Letter.COUNTS ->
                    "It counts here, but the cluster that was backed up may have given it another time, which matters to a cap or a retraction";
                case Letter.BACKED_UP -> Delivery.BACKED_UP_DETAIL;
                case Letter.INVALID ->
                    Objects.requireNonNullElse(
                            ParsedRecord.of(record, parser).fault(),
                            "The cluster, or the source that read it, did not take it for a link");
                case LetterHeaders.PARTIAL -> "The cluster accepted some of its links, and rejected the others";
                default -> new Verdict.Rejection(0, reason, null).explanation();
            };
        }

        private long offsetOf(int index) {
            return owed.get(index).offset();
        }

        private void writeIfMany() throws InterruptedException {
            if (letters.size() >= LETTERS_PER_WRITE) {
                write();
            }
        }

        private void write() throws InterruptedException {
            deadLetters.write(List.copyOf(letters));
            letters.clear();
        }
    }
}
