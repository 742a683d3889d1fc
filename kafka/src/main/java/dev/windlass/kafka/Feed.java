package dev.windlass.kafka;

import dev.windlass.client.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One assigned partition: its bookmark, and the records fetched from there on. */
final class Feed {
    private static final long MAX_BYTES = 16 << 20;

    /** They take about 1 KiB of a commit's metadata, of which a broker allows 4 KiB by default. */
    private static final int MAX_INTENTS = 16;

    /** The bookmark's first intents, as far as all their records are fetched. */
    private final Deque<Parcel> parcels = new ArrayDeque<>();

    /** The records after those of the parcels. */
    private final List<ConsumerRecord<byte[], byte[]>> loose = new ArrayList<>();

    private Bookmark bookmark;
    private long position;
    private long bytes;

    Feed(Bookmark bookmark) {
        this.bookmark = bookmark;
        position = bookmark.offset();
    }

    Bookmark bookmark() {
        return bookmark;
    }

    /** Returns the batches that can be sent once the bookmark is committed, oldest first. */
    Deque<Parcel> parcels() {
        return parcels;
    }

    /** Adds records. The position may be past the last, because a transaction's markers take offsets too. */
    void add(List<ConsumerRecord<byte[], byte[]>> records, long nextPosition) {
        loose.addAll(records);
        bytes += bytesOf(records);
        position = nextPosition;
        pack();
    }

    boolean wantsMore() {
        return position < bookmark.intendedUntil() || (loose.size() < Batch.SAFE_LINKS && bytes < MAX_BYTES);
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
            long lastOffset =
                    loose.get(Math.min(loose.size(), Batch.SAFE_LINKS) - 1).offset();
            bookmark = bookmark.intending(Bookmark.Intent.until(lastOffset + 1));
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
                && position >= intents.get(parcels.size()).endOffset()) {
            Bookmark.Intent intent = intents.get(parcels.size());
            List<ConsumerRecord<byte[], byte[]>> records = loose.stream()
                    .takeWhile(record -> record.offset() < intent.endOffset())
                    .toList();
            loose.subList(0, records.size()).clear();
            parcels.add(new Parcel(intent, records));
        }
        if (intents.isEmpty() && loose.isEmpty()) {
            bookmark = bookmark.movedTo(position);
        }
    }

    private static long bytesOf(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.stream()
                .mapToLong(record -> Math.max(0, record.serializedValueSize()))
                .sum();
    }
}
