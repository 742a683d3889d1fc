package dev.windlass.kafka.source.takeover;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.Clients;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.Delivery.Judgement;
import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.delivery.Milestones;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.takeover.Takeover.Halt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns the verdict on a partition's last stored batch by sending it again, which counts nothing twice. The
 * cluster has the batch's {@link Bookmark}, but the verdict would have been stored only with the next batch.
 */
public record LastBatch(Takeover.Means means, Delivery delivery, TopicPartition partition, Rereading records) {
    private static final Logger LOG = LoggerFactory.getLogger(LastBatch.class);

    /** Returns the stored bookmark with the verdict on its batch added, or throws a {@link Halt}. */
    public Bookmark settle(Bookmark stored, long groupOffset) throws InterruptedException {
        long end = means.topics().endOf(partition, Clients.ANSWER_PATIENCE).offset();
        if (records.logEnd() < Math.min(stored.offset(), end)) {
            // A restore of Kafka can open a transaction again.
            throw new TimeoutException("An open transaction hides records that have been read");
        }
        Bookmark.Batch batch = stored.batch();
        Bookmark settled = batch == null ? stored : repeat(stored, batch, groupOffset);
        return settled.milestones().equals(Milestones.NOT_KEPT)
                ? pastUnknownWindows(settled.with(Milestones.NONE))
                : settled;
    }

    private Bookmark repeat(Bookmark stored, Bookmark.Batch batch, long groupOffset) throws InterruptedException {
        List<ConsumerRecord<byte[], byte[]>> left = records.between(batch.from(), stored.position());
        means.topics().requireSameTopic(means.commits());
        Optional<Judgement> judgement = Optional.empty();
        try {
            judgement = Delivery.repeat(() -> delivery.judge(stored, ParsedRecord.of(left, means.parser())));
        } catch (WindlassException e) {
            if (!Delivery.isTooLarge(e)) {
                throw e;
            }
        }
        if (judgement.isPresent()) {
            // The cluster took the repeat for the same batch, so any records that Kafka has since removed were invalid
            // ones, of which nothing was sent.
            return delivery.bookmarkStore()
                    .noteWindows(stored, judgement.get())
                    .settled(
                            judgement.get().after(stored.times()),
                            withRemoved(judgement.get().letters(), Letter.INVALID, stored, left));
        }
        if (groupOffset >= stored.offset()) {
            // The group's offset is past the batch, so none of its records lacks a dead letter: a source commits no
            // offset past a rejected record until the cluster has stored that rejection.
            return pastUnknownWindows(stored).settled(stored.times(), List.of());
        }
        if (left.size() == batch.records() && RecordChecksum.of(left.getLast()).equals(stored.mark())) {
            throw new Halt(
                    ("Offsets %d to %d of %s have been judged, but under other options, by another release or through a proxy that took larger batches, so it is not known which of them need dead letters. "
                                    + "Run the source as it was until it has passed them, and stop it with SIGTERM. To go on without those letters: %s")
                            .formatted(
                                    batch.from(),
                                    stored.offset() - 1,
                                    partition,
                                    means.commits().resetCommand(partition, stored.offset())));
        }
        LOG.warn(
                "Kafka no longer has all of offsets {} to {} of {}, which have been judged. They get dead letters as unconfirmed",
                batch.from(),
                stored.offset() - 1,
                partition);
        List<Letter> letters = left.stream()
                .map(record -> new Letter(record, Letter.UNCONFIRMED, ""))
                .toList();
        return pastUnknownWindows(stored)
                .settled(stored.times(), withRemoved(letters, Letter.UNCONFIRMED, stored, left));
    }

    /**
     * Returns the offset ranges of the given dead letters. If Kafka has removed records of the batch, it adds every
     * gap in the batch's offsets, since those records cannot be told from the gaps that transactions leave.
     */
    private List<Span> withRemoved(
            List<Letter> letters, String reason, Bookmark stored, List<ConsumerRecord<byte[], byte[]>> left) {
        Bookmark.Batch batch = Objects.requireNonNull(stored.batch());
        List<Span> spans = new ArrayList<>(Rejections.spansOf(letters));
        if (left.size() < batch.records()) {
            long from = batch.from();
            for (int next = 0; next <= left.size(); next++) {
                long until = next < left.size() ? left.get(next).offset() : stored.offset();
                if (from < until) {
                    spans.add(new Span(stored.position().epoch(), from, until, reason));
                }
                from = until + 1;
            }
        }
        spans.sort(Comparator.comparingLong(Span::from));
        return spans;
    }

    /** Tells backups that the records so far may be in any window up to the present one. */
    private Bookmark pastUnknownWindows(Bookmark stored) {
        Status now = means.client().recentStatus();
        if (!Closer.isSure(now)) {
            throw new TimeoutException("The cluster does not tell its first open window");
        }
        long window = Objects.requireNonNull(now.firstOpenWindow());
        long present = Math.max(window, now.windowOf(Objects.requireNonNull(now.clusterTime())));
        BookmarkStore bookmarkStore = delivery.bookmarkStore();
        return means.parser().tag() == null
                ? bookmarkStore.noteUnknownReach(
                        bookmarkStore.noteUnknownWindows(stored, window), present + now.futureWindows())
                : bookmarkStore.noteUnknownWindows(stored, now.isOnManualClock() ? window : present);
    }
}
