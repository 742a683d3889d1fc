package dev.windlass.kafka;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.DeadLetters.Letter;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Gets the cluster's verdicts on one partition's batches.
 *
 * @param heldTime the time whose window stays open until the batch has its verdict
 */
record Delivery(
        WindlassClient client,
        Memos memos,
        Status cluster,
        ClusterClock clock,
        boolean isLive,
        boolean restamps,
        long heldTime) {
    static final long NO_RESTAMPING = Long.MAX_VALUE;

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
        Times after(Times before) {
            return before.after(shownTimes).counting(links);
        }
    }

    /** Tells whether another batch has taken the turn. */
    static boolean isLostTurn(RuntimeException failure) {
        return failure instanceof WindlassException call
                && (call.status() == KEY_REUSED || call.status() == HttpURLConnection.HTTP_CONFLICT);
    }

    /** The cluster may have earlier links than the bookmark's first time from a backup or another group, so those stay late. */
    Judgement judge(Bookmark bookmark, List<Entry> entries) {
        return judge(bookmark.asTurn(), entries, restamps ? bookmark.firstTime() : NO_RESTAMPING);
    }

    /** Late links from {@code restampFrom} on are restamped. Earlier ones must be certain to be late. */
    Judgement judge(Turn turn, List<Entry> entries, long restampFrom) {
        boolean isRestamping = restampFrom != NO_RESTAMPING;
        List<Link> links = new ArrayList<>(entries.size());
        int[] places = new int[entries.size()];
        List<Letter> letters = new ArrayList<>();
        long[] times = new long[entries.size()];
        for (int place = 0; place < entries.size(); place++) {
            Entry entry = entries.get(place);
            Link link = entry.link();
            if (link == null) {
                times[place] = Times.UNKNOWN;
                letters.add(new Letter(entry.record(), Letter.INVALID, entry.fault()));
            } else if (isRestamping && link.time() < restampFrom) {
                times[place] = timeShownBy(link, entry.record());
                letters.add(new Letter(entry.record(), "late", "its window had closed before this group began"));
            } else {
                times[place] = timeShownBy(link, entry.record());
                places[links.size()] = place;
                links.add(link);
            }
        }
        Verdict verdict = send(turn, links, isRestamping);
        for (Verdict.Rejection rejection : verdict.rejected()) {
            int place = places[rejection.index()];
            // Late links count, or the few from fast clocks among them would seem to come in a row.
            if (!rejection.reason().equals("late")) {
                times[place] = Times.UNKNOWN;
            }
            letters.add(new Letter(entries.get(place).record(), rejection.reason(), rejection.explanation()));
        }
        letters.sort(Comparator.comparingLong(letter -> letter.record().offset()));
        long rejected = letters.stream()
                .filter(letter -> isLive || !letter.reason().equals("late"))
                .count();
        return new Judgement(
                Arrays.stream(times).filter(time -> time != Times.UNKNOWN).toArray(),
                verdict.accepted(),
                entries.size() - rejected,
                letters);
    }

    /** Returns nothing if the cluster has judged other links in this turn, or has read the same ones by other rules. */
    static Optional<Judgement> repeat(Supplier<Judgement> batch) {
        try {
            return Optional.of(batch.get());
        } catch (WindlassException e) {
            if (e.status() != KEY_REUSED && e.status() != HttpURLConnection.HTTP_INTERNAL_ERROR) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** A link from after its record was written comes from a fast clock, and says nothing of the records behind it. */
    static long timeShownBy(Link link, ConsumerRecord<?, ?> origin) {
        long written = origin.timestamp();
        boolean isKnown = written != ConsumerRecord.NO_TIMESTAMP && link.time() - MAX_CLOCK_LEAD_MILLIS <= written;
        return isKnown ? Math.min(link.time(), written) : link.time();
    }

    private Verdict send(Turn turn, List<Link> links, boolean isRestamping) {
        Batch batch = memos.encode(turn, links).holding(heldTime);
        if (cluster.isOnManualClock()) {
            // One partition may be far ahead of the watermark without being wrong, but not far ahead of the present.
            long present = cluster.windowOf(clock.millis());
            batch = batch.acceptedUntil(cluster.startOf(present + cluster.futureWindows() + 1));
        }
        return client.send(isRestamping ? batch.restamping() : batch);
    }
}
