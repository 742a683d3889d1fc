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
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Takes one intended batch to its end: each record is accepted by the cluster, or its dead letter is written or owed.
 *
 * @param bookmark the committed one, which has the batch
 * @param heldTime the time whose window stays open until the batch has its verdict
 */
record Delivery(
        WindlassClient client,
        LinkParser parser,
        DeadLetters deadLetters,
        Status cluster,
        ClusterClock clock,
        boolean isLive,
        Memos memos,
        Bookmark bookmark,
        long heldTime) {
    static final String UNCONFIRMED = "unconfirmed";

    private static final int KEY_REUSED = 422;

    /** A timestamp further before its link, such as 0 or one in seconds, does not tell when the record was written. */
    private static final long MAX_CLOCK_LEAD_MILLIS = Duration.ofDays(1).toMillis();

    /**
     * What became of a batch's records.
     *
     * @param shownTimes those that tell how far its partition has come, in order
     * @param links how many keep the partition from being idle. In a backfill late ones do, since timely ones may follow them.
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Judgement(long[] shownTimes, long accepted, long links, List<Letter> letters) {
        /** Tells whether the verdict is known to be on these very records. */
        boolean isConfirmed() {
            return letters.stream().noneMatch(letter -> letter.reason().equals(UNCONFIRMED));
        }

        /** Returns the records that are certain to be in no window. */
        List<Judged.Range> rejected() {
            return letters.stream()
                    .filter(letter -> !letter.reason().equals(UNCONFIRMED))
                    .map(letter -> Judged.Range.before(Position.after(letter.record())))
                    .toList();
        }
    }

    record Outcome(Judgement judgement, DeadLetters.Posting posting) {}

    Outcome deliver(Bookmark.Intent intent, List<ConsumerRecord<byte[], byte[]>> records) throws InterruptedException {
        Judgement judgement = judge(intent, records);
        // Only now, so that an outage of the cluster does not write the same letters at every attempt.
        return new Outcome(judgement, deadLetters.post(judgement.letters()));
    }

    /** Gets the verdict, and writes no letter. Records that keep an earlier verdict only show their times. */
    Judgement judge(Bookmark.Intent intent, List<ConsumerRecord<byte[], byte[]>> records) {
        List<Link> links = new ArrayList<>();
        List<Integer> places = new ArrayList<>();
        List<Letter> letters = new ArrayList<>();
        long[] times = new long[records.size()];
        Arrays.fill(times, Times.UNKNOWN);
        for (int place = 0; place < records.size(); place++) {
            ConsumerRecord<byte[], byte[]> record = records.get(place);
            boolean isNew = !bookmark.judged().keepsVerdict(Position.after(record));
            try {
                Link link = parser.parse(record);
                times[place] = timeShownBy(link, record);
                if (isNew) {
                    links.add(link);
                    places.add(place);
                }
            } catch (IllegalArgumentException e) {
                if (isNew) {
                    letters.add(Letter.unreadable(record, e));
                }
            }
        }
        Verdict verdict = send(intent, links, Marks.of(records));
        for (Verdict.Rejection rejection : verdict.rejected()) {
            int place = places.get(rejection.index());
            // Late links count, or the few from fast clocks among them would seem to come in a row.
            if (!rejection.reason().equals("late")) {
                times[place] = Times.UNKNOWN;
            }
            letters.add(Letter.rejected(records.get(place), intent.hasTurn() ? rejection : doubted(rejection)));
        }
        letters.sort(Comparator.comparingLong(letter -> letter.record().offset()));
        long rejected = letters.stream()
                .filter(letter -> isLive || !letter.reason().equals("late"))
                .count();
        return new Judgement(
                Arrays.stream(times).filter(time -> time != Times.UNKNOWN).toArray(),
                verdict.accepted(),
                records.size() - rejected,
                letters);
    }

    /** A link that was accepted under a key that the cluster has since forgotten may be late or denied by now. */
    private static Verdict.Rejection doubted(Verdict.Rejection rejection) {
        if (!Set.of("late", "denied").contains(rejection.reason())) {
            return rejection;
        }
        String detail = "It is " + rejection.reason()
                + " now, but its batch is from an earlier release, so the cluster may have accepted it before and forgotten that";
        return new Verdict.Rejection(rejection.index(), UNCONFIRMED, detail);
    }

    /** A link from after its record was written comes from a fast clock, and says nothing of the records behind it. */
    static long timeShownBy(Link link, ConsumerRecord<?, ?> origin) {
        long written = origin.timestamp();
        boolean isKnown = written != ConsumerRecord.NO_TIMESTAMP && link.time() - MAX_CLOCK_LEAD_MILLIS <= written;
        return isKnown ? Math.min(link.time(), written) : link.time();
    }

    private Verdict send(Bookmark.Intent intent, List<Link> links, Marks marks) {
        if (links.isEmpty()) {
            return new Verdict(0, List.of());
        }
        Batch batch = memos.encode(intent, links, marks, bookmark).holding(heldTime);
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
