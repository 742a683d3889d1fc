package dev.windlass.kafka;

import dev.windlass.client.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One assigned partition: its bookmark, and the records fetched from there on. */
final class Feed {
    private static final long MAX_WAITING_BYTES = 16 << 20;

    private final List<ConsumerRecord<byte[], byte[]>> waiting = new ArrayList<>();
    private Bookmark bookmark;
    private long position;
    private long waitingBytes;

    Feed(Bookmark bookmark) {
        this.bookmark = bookmark;
        position = bookmark.offset();
    }

    Bookmark bookmark() {
        return bookmark;
    }

    /** Adds records. The position may be past the last, because a transaction's markers take offsets too. */
    void add(List<ConsumerRecord<byte[], byte[]>> records, long nextPosition) {
        waiting.addAll(records);
        waitingBytes += bytesOf(records);
        position = nextPosition;
        if (waiting.isEmpty() && bookmark.intent() == null) {
            bookmark = bookmark.movedTo(position);
        }
    }

    boolean wantsMore() {
        Bookmark.Intent intent = bookmark.intent();
        return (intent != null && position < intent.endOffset())
                || (waiting.size() < Batch.SAFE_LINKS && waitingBytes < MAX_WAITING_BYTES);
    }

    /** Decides on the next batch, unless that is done. It must be committed before it is sent. */
    void cut() {
        if (bookmark.intent() == null && !waiting.isEmpty()) {
            long end =
                    waiting.get(Math.min(waiting.size(), Batch.SAFE_LINKS) - 1).offset() + 1;
            bookmark = bookmark.intending(new Bookmark.Intent("kafka-" + UUID.randomUUID(), end));
        }
    }

    /** Tells whether there is an intended batch, and all its records are fetched. */
    boolean hasBatch() {
        Bookmark.Intent intent = bookmark.intent();
        return intent != null && position >= intent.endOffset();
    }

    List<ConsumerRecord<byte[], byte[]>> recordsBefore(long endOffset) {
        return waiting.stream().takeWhile(record -> record.offset() < endOffset).toList();
    }

    /** Moves on past a batch that has its verdict. */
    void settle(Bookmark next) {
        List<ConsumerRecord<byte[], byte[]>> settled = recordsBefore(next.offset());
        waitingBytes -= bytesOf(settled);
        waiting.subList(0, settled.size()).clear();
        bookmark = waiting.isEmpty() ? next.movedTo(position) : next;
    }

    private static long bytesOf(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.stream()
                .mapToLong(record -> Math.max(0, record.serializedValueSize()))
                .sum();
    }
}
