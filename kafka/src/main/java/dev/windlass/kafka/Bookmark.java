package dev.windlass.kafka;

import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * All that the source knows about a partition. It is committed as the group's offset and that offset's metadata, so
 * whoever gets the partition next knows the same.
 *
 * @param offset every record before it has its verdict, and its dead letter if it needs one
 * @param time how far the partition's links have come in time
 * @param lastTime the time of the last accepted link
 * @param intent the batch that starts at {@code offset}, if it may have been sent
 */
record Bookmark(
        long offset, long time, long lastTime, @Nullable Intent intent) {
    static final long NO_TIME = Long.MIN_VALUE;

    private static final String MARK = "windlass";
    private static final String VERSION = "1";

    /** A batch's key and the offset after its last record, fixed before it is first sent. */
    record Intent(String key, long endOffset) {}

    static Bookmark at(long offset) {
        return new Bookmark(offset, NO_TIME, NO_TIME, null);
    }

    /** Reads a commit. One that Kafka's own tools made has an offset alone. */
    static Bookmark of(OffsetAndMetadata commit) {
        String[] words = commit.metadata().split(" ", -1);
        if (!words[0].equals(MARK) || words.length == 1) {
            return at(commit.offset());
        }
        if (!words[1].equals(VERSION)) {
            throw new KafkaException(
                    "The group's offsets are in format " + words[1] + ", which needs a newer Windlass");
        }
        Intent intent = words.length > 4 ? new Intent(words[4], Long.parseLong(words[5])) : null;
        return new Bookmark(commit.offset(), Long.parseLong(words[2]), Long.parseLong(words[3]), intent);
    }

    OffsetAndMetadata toCommit() {
        String metadata = MARK + " " + VERSION + " " + time + " " + lastTime;
        return new OffsetAndMetadata(
                offset, intent == null ? metadata : metadata + " " + intent.key() + " " + intent.endOffset());
    }

    Bookmark intending(Intent batch) {
        return new Bookmark(offset, time, lastTime, batch);
    }

    Bookmark movedTo(long newOffset) {
        return new Bookmark(newOffset, time, lastTime, null);
    }

    /** A time counts once two links in a row have reached it, so one link from a fast clock makes no other late. */
    Bookmark accepting(long linkTime) {
        return new Bookmark(offset, Math.max(time, Math.min(lastTime, linkTime)), linkTime, intent);
    }
}
