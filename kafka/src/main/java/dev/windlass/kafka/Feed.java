package dev.windlass.kafka;

import dev.windlass.client.Batch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One partition under one leader: its bookmark, and the records fetched from there on. */
final class Feed {
    /** A batch then fits the smallest node's limit of 4 MiB, even if its ids are all quotes. */
    private static final long MAX_BATCH_BYTES = 3_500_000;

    private static final long MAX_BYTES_PER_LINK = 700;

    /** The bookmark's first intents, as far as all their records are fetched. */
    private final Deque<Parcel> parcels = new ArrayDeque<>();

    /** The records after those of the parcels. */
    private final List<ConsumerRecord<byte[], byte[]>> loose = new ArrayList<>();

    private final TopicPartition partition;
    private final LeaderLog log;
    private final FirmTime firmTime;
    private final OwedLetters owed;
    private final long maxBytes;
    private Bookmark bookmark;
    private Position position;
    private long bytes;
    private boolean ended;

    /** The bookmark must be {@linkplain Bookmark#in in} the log. */
    Feed(
            TopicPartition partition,
            LeaderLog log,
            Bookmark bookmark,
            OwedLetters.Shelf shelf,
            Duration grace,
            long maxBytes) {
        this.maxBytes = maxBytes;
        this.partition = partition;
        this.log = log;
        this.bookmark = bookmark;
        position = bookmark.position();
        firmTime = new FirmTime(bookmark.times(), grace.toMillis());
        owed = new OwedLetters(bookmark.debt(), shelf);
    }

    int partition() {
        return partition.partition();
    }

    FirmTime firmTime() {
        return firmTime;
    }

    Bookmark bookmark() {
        return bookmark;
    }

    /** Returns the batches that can be sent once the bookmark is committed, oldest first. */
    Deque<Parcel> parcels() {
        return parcels;
    }

    /**
     * Adds records as far as they are this log's, and ends at the first that is not.
     *
     * @param next may lie past the last record, because a transaction's markers take offsets too
     * @return whether the feed goes on
     */
    boolean add(List<ConsumerRecord<byte[], byte[]>> records, Position next) {
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (advanceTo(Position.after(record))) {
                loose.add(record);
                bytes += bytesOf(record);
            }
        }
        if (next.offset() > position.offset()) {
            var _ = advanceTo(next);
        }
        pack();
        return !ended;
    }

    private boolean advanceTo(Position place) {
        ended |= !log.leadsTo(place);
        if (!ended) {
            position = place;
        }
        return !ended;
    }

    /** Tells whether a predecessor's batches have records that are not fetched yet. */
    private boolean awaitsIntendedRecords() {
        return position.offset() < bookmark.intendedUntil();
    }

    boolean wantsMore() {
        return !ended && (awaitsIntendedRecords() || (loose.size() < Batch.SAFE_LINKS && bytes < maxBytes));
    }

    /** Fetches no more. The records that are here may be the last copies, so they are still delivered. */
    void end() {
        ended = true;
    }

    /** Tells whether the feed has ended, and has delivered all that it can. */
    boolean isSpent() {
        return ended && parcels.isEmpty() && (loose.isEmpty() || awaitsIntendedRecords());
    }

    /**
     * Decides on another batch, if there are records for one. Only a full batch joins others that are under way.
     */
    void cut(boolean mayJoinOthers, int batchLinks) {
        int intents = bookmark.intents().size();
        boolean isDue = intents == 0
                ? !loose.isEmpty()
                : mayJoinOthers
                        && intents < Bookmark.MAX_INTENTS
                        && intents == parcels.size()
                        && loose.size() >= batchLinks;
        if (isDue) {
            bookmark = bookmark.intendingUntil(Position.after(loose.get(recordsOfNextBatch(batchLinks) - 1)));
            pack();
        }
    }

    /** A batch stays within one epoch, so that any later log shows exactly how much of it is still there. */
    private int recordsOfNextBatch(int batchLinks) {
        int count = 0;
        long batchBytes = 0;
        while (count < Math.min(loose.size(), batchLinks)
                && batchBytes < MAX_BATCH_BYTES
                && loose.get(count).leaderEpoch().equals(loose.getFirst().leaderEpoch())) {
            batchBytes += Math.min(MAX_BYTES_PER_LINK, bytesOf(loose.get(count++)));
        }
        return count;
    }

    /** Takes a time that the partition has reached by what its undelivered records show. */
    void noteReached(long time, @Nullable Leap leap) {
        firmTime.raise(time, leap);
        takeFirmTime();
    }

    /** Takes what the check of a leap has found. */
    void noteChecked(Map<Long, Long> lastOffsets) {
        firmTime.endCheck(lastOffsets);
        takeFirmTime();
    }

    private void takeFirmTime() {
        bookmark = bookmark.withTimes(bookmark.times().withFirm(firmTime.at(bookmark.offset())));
    }

    /** Takes a time that holds the window of every undelivered link that a producer had kept back. */
    void noteCleared(long time) {
        bookmark = bookmark.withTimes(bookmark.times().clearedUntil(time));
    }

    /** Tells the partition's later readers, and sources that start, how long to wait for its producers. */
    void noteRecovery(long recoveredAt) {
        bookmark = bookmark.withTimes(bookmark.times().recoveringUntil(recoveredAt));
    }

    /** Makes the bookmark's debt exact, or throws why the cluster has not taken its pages. */
    void shelveDebt() {
        try {
            owed.shelve();
        } finally {
            bookmark = bookmark.owing(owed.debt());
        }
    }

    /** Moves on past the oldest batch, which has its verdict. */
    void settle(Delivery.Outcome outcome, long nowMillis) {
        List<ConsumerRecord<byte[], byte[]>> records = parcels.removeFirst().records();
        bytes -= records.stream().mapToLong(Feed::bytesOf).sum();
        Delivery.Judgement judgement = outcome.judgement();
        if (outcome.posting().isOwed()) {
            owed.add(judgement.letters(), outcome.posting().attempt());
        }
        Times times = bookmark.times().after(judgement.shownTimes()).counting(judgement.links());
        bookmark = bookmark.settling(times, Marks.of(records), judgement.rejected())
                .owing(owed.debt());
        firmTime.add(judgement.shownTimes(), nowMillis);
        takeFirmTime();
        pack();
    }

    /** Goes on writing the letters that are owed, or throws why an attempt has failed. */
    void repay(Repayment repayment) {
        owed.pay(debt -> repayment.start(partition, log.leaderEpoch(), debt));
        bookmark = bookmark.owing(owed.debt());
    }

    /** Returns for how long letters have been owed without any being written. */
    Duration lettersOverdue() {
        return owed.overdue();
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
        if (intents.isEmpty() && loose.isEmpty()) {
            bookmark = bookmark.movedTo(position);
        }
    }

    private static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        return (long) Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
    }
}
