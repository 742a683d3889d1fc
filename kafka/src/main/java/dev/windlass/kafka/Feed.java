package dev.windlass.kafka;

import dev.windlass.client.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One assigned partition: its bookmark, and the records fetched from there on. */
final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    private static final long MAX_BYTES = 16 << 20;

    /** They take about 1 KiB of a commit's metadata, of which a broker allows 4 KiB by default. */
    private static final int MAX_INTENTS = 16;

    /** The bookmark's first intents, as far as all their records are fetched. */
    private final Deque<Parcel> parcels = new ArrayDeque<>();

    /** The records after those of the parcels. */
    private final List<ConsumerRecord<byte[], byte[]>> loose = new ArrayList<>();

    private final TopicPartition partition;
    private Bookmark bookmark;
    private Position position;
    private long bytes;
    private @Nullable LogBreak logBreak;

    Feed(TopicPartition partition, Bookmark bookmark) {
        this.partition = partition;
        this.bookmark = bookmark;
        position = bookmark.position();
    }

    Bookmark bookmark() {
        return bookmark;
    }

    /** Returns the batches that can be sent once the bookmark is committed, oldest first. */
    Deque<Parcel> parcels() {
        return parcels;
    }

    /** Returns the offset that is fetched next. */
    long fetchOffset() {
        return position.offset();
    }

    /** Adds records. The position may be past the last, because a transaction's markers take offsets too. */
    void add(List<ConsumerRecord<byte[], byte[]>> records, Position nextPosition) {
        if (awaitsIntendedRecords()) {
            records.stream()
                    .filter(record -> bookmark.intents().stream()
                            .anyMatch(intent -> intent.end().isOverwrittenBy(record)))
                    .findFirst()
                    .ifPresent(record -> giveUpFrom(record.offset()));
        }
        loose.addAll(records);
        bytes += bytesOf(records);
        position = nextPosition;
        pack();
    }

    /** Tells whether a predecessor's batches have records that are not fetched yet. */
    boolean awaitsIntendedRecords() {
        return position.offset() < bookmark.intendedUntil();
    }

    boolean wantsMore() {
        return logBreak == null && (awaitsIntendedRecords() || (loose.size() < Batch.SAFE_LINKS && bytes < MAX_BYTES));
    }

    /** Stops waiting for the intended records from an offset on, which Kafka has lost. */
    void giveUpFrom(long lostOffset) {
        if (lostOffset < bookmark.intendedUntil()) {
            LOG.warn(
                    "Kafka has lost offsets {} to {} of {}, which were on their way to the cluster and may not have arrived",
                    lostOffset,
                    bookmark.intendedUntil() - 1,
                    partition);
            bookmark = bookmark.intendingOnlyBefore(lostOffset);
            pack();
        }
    }

    /** Fetches no more. The records that are here may be the last copies, so they are still delivered. */
    void endAt(LogBreak reached) {
        logBreak = reached;
        giveUpFrom(position.offset());
    }

    /** Returns what ended the feed, once every record before that is settled. */
    Optional<LogBreak> end() {
        return Optional.ofNullable(logBreak).filter(_ -> isEmpty());
    }

    /**
     * Decides on another batch, if there are records for one. Only a full batch joins others that are under way, since
     * the cluster must remember each key for an hour.
     */
    void cut(boolean mayJoinOthers) {
        int intents = bookmark.intents().size();
        boolean isDue = intents == 0
                ? !loose.isEmpty()
                : mayJoinOthers
                        && intents < MAX_INTENTS
                        && intents == parcels.size()
                        && loose.size() >= Batch.SAFE_LINKS;
        if (isDue) {
            Position end = Position.after(loose.get(Math.min(loose.size(), Batch.SAFE_LINKS) - 1));
            bookmark = bookmark.intending(Bookmark.Intent.until(end));
            pack();
        }
    }

    /** Moves on past the oldest batch, which has its verdict. */
    void settle(Delivery.Outcome outcome) {
        bytes -= bytesOf(parcels.removeFirst().records());
        bookmark = bookmark.settling(outcome.shownTimes());
        pack();
    }

    private void pack() {
        List<Bookmark.Intent> intents = bookmark.intents();
        while (parcels.size() < intents.size()
                && position.offset() >= intents.get(parcels.size()).end().offset()) {
            Bookmark.Intent intent = intents.get(parcels.size());
            List<ConsumerRecord<byte[], byte[]>> records = loose.stream()
                    .takeWhile(record -> record.offset() < intent.end().offset())
                    .toList();
            loose.subList(0, records.size()).clear();
            parcels.add(new Parcel(intent, records));
        }
        if (isEmpty()) {
            bookmark = bookmark.movedTo(position);
        }
    }

    private boolean isEmpty() {
        return bookmark.intents().isEmpty() && loose.isEmpty();
    }

    private static long bytesOf(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.stream()
                .mapToLong(record ->
                        (long) Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize()))
                .sum();
    }
}
