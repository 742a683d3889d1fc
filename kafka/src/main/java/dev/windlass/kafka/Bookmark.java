package dev.windlass.kafka;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;

/**
 * All that the source knows about a partition. It is committed as the group's offset and that offset's metadata, so
 * whoever gets the partition next knows the same.
 *
 * @param offset every record before it has its verdict, and its dead letter if it needs one
 * @param time how far the partition's links have come in time
 * @param lastTime the time of the last link that counts towards {@code time}
 * @param intents the batches that may have been sent. The first starts at {@code offset}, and each other where the one
 *     before it ends.
 */
record Bookmark(long offset, long time, long lastTime, List<Intent> intents) {
    static final long NO_TIME = Long.MIN_VALUE;

    private static final String MARK = "windlass";
    private static final String VERSION = "2";

    /** Format 1 is the same, with at most one intent. */
    private static final Set<String> READABLE_VERSIONS = Set.of("1", VERSION);

    private static final int FIRST_INTENT_WORD = 4;

    /** A batch's key and the offset after its last record, fixed before it is first sent. */
    record Intent(String key, long endOffset) {
        private static final String COMPACT = "kafka-csv-";

        static Intent until(long endOffset) {
            return new Intent(COMPACT + UUID.randomUUID(), endOffset);
        }

        /** A key must always come with the same bytes, and those of format 1 were sent with JSON. */
        Batch encode(List<Link> links) {
            return key.startsWith(COMPACT) ? Batch.compact(key, links) : Batch.of(key, links);
        }
    }

    static Bookmark at(long offset) {
        return new Bookmark(offset, NO_TIME, NO_TIME, List.of());
    }

    /** Reads a commit. One that Kafka's own tools made has an offset alone. */
    static Bookmark of(OffsetAndMetadata commit) {
        String[] words = commit.metadata().split(" ", -1);
        if (!words[0].equals(MARK) || words.length == 1) {
            return at(commit.offset());
        }
        if (!READABLE_VERSIONS.contains(words[1])) {
            throw new KafkaException(
                    "The group's offsets are in format " + words[1] + ", which needs a newer Windlass");
        }
        List<Intent> intents = new ArrayList<>();
        for (int word = FIRST_INTENT_WORD; word < words.length; word += 2) {
            intents.add(new Intent(words[word], Long.parseLong(words[word + 1])));
        }
        return new Bookmark(commit.offset(), Long.parseLong(words[2]), Long.parseLong(words[3]), intents);
    }

    OffsetAndMetadata toCommit() {
        StringBuilder metadata = new StringBuilder(MARK + " " + VERSION + " " + time + " " + lastTime);
        intents.forEach(
                intent -> metadata.append(' ').append(intent.key()).append(' ').append(intent.endOffset()));
        return new OffsetAndMetadata(offset, metadata.toString());
    }

    /** Returns the offset from which no record is in a batch yet. */
    long intendedUntil() {
        return intents.isEmpty() ? offset : intents.getLast().endOffset();
    }

    Bookmark intending(Intent batch) {
        return new Bookmark(
                offset,
                time,
                lastTime,
                Stream.concat(intents.stream(), Stream.of(batch)).toList());
    }

    /** Skips offsets that hold no record. There must be no intent. */
    Bookmark movedTo(long newOffset) {
        return new Bookmark(newOffset, time, lastTime, List.of());
    }

    /**
     * Moves past the first intent. A time counts once two links in a row have reached it, so one link from a fast clock
     * makes no other late.
     */
    Bookmark settling(long... shownTimes) {
        long reached = time;
        long last = lastTime;
        for (long linkTime : shownTimes) {
            reached = Math.max(reached, Math.min(last, linkTime));
            last = linkTime;
        }
        return new Bookmark(
                intents.getFirst().endOffset(), reached, last, List.copyOf(intents.subList(1, intents.size())));
    }
}
