package dev.windlass.kafka;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.DeadLetters.Letter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Takes one intended batch to its end: each record is accepted by the cluster, or its dead letter is written or owed.
 *
 * @param heldTime the time whose window stays open until the batch has its verdict
 */
record Delivery(
        WindlassClient client,
        LinkParser parser,
        DeadLetters deadLetters,
        Status cluster,
        ClusterClock clock,
        long heldTime) {
    static final String UNCONFIRMED = "unconfirmed";

    private static final int KEY_REUSED = 422;

    /** A timestamp further before its link, such as 0 or one in seconds, does not tell when the record was written. */
    private static final long MAX_CLOCK_LEAD_MILLIS = Duration.ofDays(1).toMillis();

    /** What a batch came to. {@code shownTimes} are those that tell how far its partition has come, in order. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Outcome(long[] shownTimes, long accepted, List<Letter> letters, DeadLetters.Posting posting) {}

    Outcome deliver(Bookmark.Intent intent, List<ConsumerRecord<byte[], byte[]>> records) throws InterruptedException {
        List<Link> links = new ArrayList<>();
        List<ConsumerRecord<byte[], byte[]>> origins = new ArrayList<>();
        List<Letter> letters = new ArrayList<>();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            try {
                links.add(parser.parse(record));
                origins.add(record);
            } catch (IllegalArgumentException e) {
                letters.add(Letter.unreadable(record, e));
            }
        }
        Verdict verdict = send(intent, links);
        boolean isForgotten = intent.mayBeForgotten(clock.millis());
        // Late links count, or the few from fast clocks among them would seem to come in a row.
        BitSet disregarded = new BitSet();
        for (Verdict.Rejection rejection : verdict.rejected()) {
            disregarded.set(rejection.index(), !rejection.reason().equals("late"));
            letters.add(Letter.rejected(origins.get(rejection.index()), isForgotten ? doubted(rejection) : rejection));
        }
        letters.sort(Comparator.comparingLong(letter -> letter.record().offset()));
        // Only now, so that an outage of the cluster does not write the same letters at every attempt.
        DeadLetters.Posting posting = deadLetters.post(letters);
        long[] shownTimes = IntStream.range(0, links.size())
                .filter(index -> !disregarded.get(index))
                .mapToLong(index -> timeShownBy(links.get(index), origins.get(index)))
                .toArray();
        return new Outcome(shownTimes, verdict.accepted(), letters, posting);
    }

    /** A link that was accepted under a key that the cluster has since forgotten may be late or denied by now. */
    private static Verdict.Rejection doubted(Verdict.Rejection rejection) {
        if (!Set.of("late", "denied").contains(rejection.reason())) {
            return rejection;
        }
        String detail = "It is " + rejection.reason()
                + " now, but its batch is so old that the cluster may have accepted it before and forgotten that";
        return new Verdict.Rejection(rejection.index(), UNCONFIRMED, detail);
    }

    /** A link from after its record was written comes from a fast clock, and says nothing of the records behind it. */
    private static long timeShownBy(Link link, ConsumerRecord<?, ?> origin) {
        long written = origin.timestamp();
        boolean isKnown = written != ConsumerRecord.NO_TIMESTAMP && link.time() - MAX_CLOCK_LEAD_MILLIS <= written;
        return isKnown ? Math.min(link.time(), written) : link.time();
    }

    private Verdict send(Bookmark.Intent intent, List<Link> links) {
        if (links.isEmpty()) {
            return new Verdict(0, List.of());
        }
        Batch batch = intent.encode(links).holding(heldTime);
        if (cluster.isOnManualClock()) {
            // One partition may be far ahead of the watermark without being wrong, but not far ahead of the present.
            long present = cluster.windowOf(clock.millis());
            batch = batch.acceptedUntil(cluster.startOf(present + cluster.futureWindows() + 1));
        }
        try {
            return client.send(batch);
        } catch (WindlassException e) {
            if (e.status() != KEY_REUSED) {
                throw e;
            }
            return unconfirmed(links.size());
        }
    }

    /**
     * The cluster has judged this batch as it was before Kafka changed it, and tells that verdict only for the old bytes.
     * Under a new key the links could count twice, so each gets a dead letter.
     */
    private static Verdict unconfirmed(int links) {
        String detail = "Its batch has changed since it was first sent, so the cluster may or may not have this link";
        return new Verdict(
                0,
                IntStream.range(0, links)
                        .mapToObj(index -> new Verdict.Rejection(index, UNCONFIRMED, detail))
                        .toList());
    }
}
