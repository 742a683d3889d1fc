package dev.windlass.kafka.source.delivery;

import static java.util.stream.Collectors.joining;

import dev.windlass.client.Batch;
import dev.windlass.client.CompactLinks;
import dev.windlass.client.Link;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict.Rejection;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.source.delivery.Doubts.Doubt;
import dev.windlass.kafka.source.parsing.CountedLinks;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.parsing.RecordParser.TagChange;
import dev.windlass.kafka.source.time.ClusterClock;
import dev.windlass.kafka.source.time.LinkTimes;
import java.net.HttpURLConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gets the cluster's verdicts on one partition's batches.
 *
 * @param heldTime the time whose window stays open until the batch has its verdict
 */
public record Delivery(
        BookmarkStore bookmarkStore,
        RecordParser parser,
        Status cluster,
        ClusterClock clock,
        boolean isLive,
        boolean restamps,
        ReplayedStamps stamps,
        long heldTime) {
    /** The most records in one batch. A partition sends one batch at a time and each has a fixed delay, so this limits its rate. */
    public static final int MAX_BATCH_RECORDS = 64_000;

    public static final String BACKED_UP_DETAIL =
            "it had its verdict before the backup that this cluster was restored from";

    private static final int KEY_REUSED = 422;
    private static final Set<String> SHOWING_TIME = Set.of("late", LetterHeaders.PARTIAL);

    /** The reasons of dead letters whose records still have some links that the cluster has accepted. */
    private static final Set<String> ACCEPTED_IN_PART = Set.of(LetterHeaders.PARTIAL, Letter.UNCONFIRMED);

    /**
     * What became of a batch's records.
     *
     * @param shownTimes the link times that tell how far the partition has come, in order
     * @param links how many links count against the partition being idle. In a backfill late ones count too, since
     *     links that are not late may follow them.
     * @param chosenWindow the window that the cluster gave to the batch's changes of a tag or restamped links, or 0
     * @param reachedWindow the latest window in which an accepted link has its time, or 0
     */
    @SuppressWarnings("ArrayRecordComponent")
    public // It is never compared.
    record Judgement(
            long[] shownTimes, long accepted, long links, List<Letter> letters, long chosenWindow, long reachedWindow) {
        public LinkTimes after(LinkTimes before) {
            return before.after(shownTimes).counting(links);
        }
    }

    /**
     * Tells whether a batch was refused because another batch of the partition has already taken its sequence
     * number.
     */
    public static boolean isLostTurn(RuntimeException failure) {
        return failure instanceof WindlassException call
                && (call.status() == KEY_REUSED || call.status() == HttpURLConnection.HTTP_CONFLICT);
    }

    /** Tells whether a batch was refused as too large. A proxy may accept less than a node does. */
    public static boolean isTooLarge(RuntimeException failure) {
        return failure instanceof WindlassException call && call.status() == HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
    }

    /** Tells whether a batch's late links are restamped. A letter that is tried again keeps its old time, and would always be late. */
    public static boolean restamps(boolean isAskedFor, List<ParsedRecord> entries) {
        return isAskedFor || (!entries.isEmpty() && entries.stream().allMatch(ParsedRecord::isLetter));
    }

    public Judgement judge(Bookmark bookmark, List<ParsedRecord> entries) {
        boolean isRestamping = restamps(restamps, entries);
        return judge(
                bookmark.asTurn(),
                entries,
                isRestamping ? bookmark.floors() : bookmark.floors().withoutBeginning(),
                isRestamping,
                cluster.startOf(bookmark.milestones().window()),
                bookmark.times());
    }

    /** Sends a batch and returns its verdict, with no bounds on the links' times and without restamping late links. */
    Judgement judge(Turn turn, List<ParsedRecord> entries) {
        return judge(turn, entries, TimeBounds.UNKNOWN, /* isRestamping= */ false, 0, LinkTimes.NONE);
    }

    /**
     * Turns a batch's records into links, changes of tags and dead letters. A link outside the {@link TimeBounds}
     * gets a dead letter as late.
     *
     * @param lastStamp the time to which links were last restamped. A node that lags could choose an earlier one,
     *     but the {@link Milestones} can record only rising windows.
     * @param before what the partition's earlier links have shown
     */
    private Judgement judge(
            Turn turn,
            List<ParsedRecord> entries,
            TimeBounds floors,
            boolean isRestamping,
            long lastStamp,
            LinkTimes before) {
        List<CompactLinks> links = new ArrayList<>(entries.size());
        List<TagChange> changes = new ArrayList<>();
        List<Letter> letters = new ArrayList<>();
        long[] times = new long[entries.size()];
        // For each entry, the index in the batch after its last link.
        int[] ends = new int[entries.size()];
        int passedOver = 0;
        for (int place = 0, sent = 0; place < entries.size(); place++) {
            ParsedRecord entry = entries.get(place);
            times[place] = entry.shownTime();
            if (entry.isForOthers()) {
                passedOver++;
            } else if (entry.change() != null) {
                changes.add(entry.change());
            } else if (entry.links() == null) {
                letters.add(new Letter(entry.record(), Letter.INVALID, String.valueOf(entry.fault())));
            } else if (entry.time() < floors.of(entry) || stamps.first().hasRejected(entry)) {
                letters.add(
                        entry.time() < floors.beginning()
                                ? new Letter(
                                        entry.record(), Letter.LATE, "its window had closed before this group began")
                                : new Letter(entry.record(), Letter.BACKED_UP, BACKED_UP_DETAIL));
            } else {
                links.add(isRestamping && entry.time() < lastStamp ? entry.linksAt(lastStamp, parser) : entry.links());
                sent += entry.linkCount();
            }
            ends[place] = sent;
        }
        LastingKeys.Reply reply = bookmarkStore.send(turn, links, changes, batch -> placed(batch, isRestamping));
        Deque<Rejection> rejections = new ArrayDeque<>(reply.rejected());
        long reached = Math.max(before.firm(), before.tip());
        long previous = before.last();
        boolean mayDoubtBatch = isRestamping;
        for (int place = 0; place < entries.size(); place++) {
            List<Rejection> own = new ArrayList<>();
            while (!rejections.isEmpty() && rejections.getFirst().index() < ends[place]) {
                own.add(rejections.removeFirst());
            }
            boolean wasSent = ends[place] > (place == 0 ? 0 : ends[place - 1]);
            ParsedRecord entry = entries.get(place);
            long time = Math.max(entry.time(), Math.max(lastStamp, reply.restampedTo()));
            long reachedBefore = reached;
            Function<Supplier<List<Link>>, Optional<Doubt>> doubting = accepted -> isRestamping
                    ? stamps.doubts().about(entry, time, reachedBefore, accepted, cluster)
                    : Optional.empty();
            if (!own.isEmpty() || (wasSent && entry.fault() != null)) {
                letters.add(letterFor(entry, own, ends[place], doubting));
                // Keep the time only for some reasons, such as late. If late links were dropped, the few links from
                // fast clocks among them would seem to come in a row.
                times[place] = SHOWING_TIME.contains(letters.getLast().reason()) ? times[place] : LinkTimes.UNKNOWN;
            } else if (wasSent) {
                Supplier<List<Link>> sent = () -> entry.sentLinks(parser);
                Optional<Doubt> doubt = doubting.apply(sent);
                if (doubt.isEmpty() && mayDoubtBatch && stamps.doubts().isDoubtedIfLate(entry, time, sent, cluster)) {
                    mayDoubtBatch = false;
                    doubt = Optional.of(Doubt.ofBatch(entries.subList(place, entries.size()), sent.get()));
                }
                doubt.ifPresent(found -> letters.add(letterFor(entry, found)));
            }
            if (times[place] != LinkTimes.UNKNOWN) {
                // As for the partition's tip, it takes two links in a row to reach a time.
                reached = Math.max(reached, Math.min(previous, times[place]));
                previous = times[place];
            }
        }
        letters.sort(Comparator.comparingLong(letter -> letter.record().offset()));
        long rejected = letters.stream()
                .filter(letter -> !ACCEPTED_IN_PART.contains(letter.reason()))
                .filter(letter -> isLive || !letter.reason().equals("late"))
                .count();
        return new Judgement(
                Arrays.stream(times).filter(time -> time != LinkTimes.UNKNOWN).toArray(),
                entries.size() - passedOver - letters.size(),
                entries.size() - passedOver - rejected,
                letters,
                reply.chosenWindow(cluster),
                cluster.windowOf(latestCountedTime(entries, letters)));
    }

    /** Returns the latest time among the records that count. The letters must be in order. */
    private static long latestCountedTime(List<ParsedRecord> entries, List<Letter> letters) {
        long latest = 0;
        int next = 0;
        for (ParsedRecord entry : entries) {
            boolean hasLetter =
                    next < letters.size() && letters.get(next).record().equals(entry.record());
            boolean counts =
                    !hasLetter || ACCEPTED_IN_PART.contains(letters.get(next++).reason());
            latest = counts ? Math.max(latest, entry.time()) : latest;
        }
        return latest;
    }

    /** Returns the dead letter for a record. It gets one, however many of its links are rejected. */
    private Letter letterFor(
            ParsedRecord entry,
            List<Rejection> rejected,
            int end,
            Function<Supplier<List<Link>>, Optional<Doubt>> doubting) {
        if (rejected.size() == entry.linkCount()) {
            return new Letter(
                    entry.record(),
                    rejected.getFirst().reason(),
                    rejected.getFirst().explanation());
        }
        int first = end - entry.linkCount();
        Stream<String> byCluster = rejected.stream()
                .map(link -> "link " + (link.index() - first + 1) + " is " + link.reason() + ": " + link.explanation());
        String detail = Stream.concat(byCluster, Stream.ofNullable(entry.fault()))
                .collect(joining("; ", "Its other links count, but ", ""));
        List<Link> links = entry.sentLinks(parser);
        List<Link> accepted = IntStream.range(0, links.size())
                .filter(place -> rejected.stream().noneMatch(link -> link.index() == first + place))
                .mapToObj(links::get)
                .toList();
        Optional<Doubt> doubt = doubting.apply(() -> accepted);
        return new Letter(
                entry.record(),
                LetterHeaders.PARTIAL,
                detail + doubt.map(found -> "; " + found.detail()).orElse(""),
                CountedLinks.with(entry.record(), doubt.map(Doubt::counting).orElse(accepted).stream()));
    }

    private static Letter letterFor(ParsedRecord entry, Doubt doubt) {
        return doubt.counting().isEmpty()
                ? new Letter(entry.record(), Letter.REMOVED, doubt.detail())
                : new Letter(
                        entry.record(),
                        doubt.counting().size() == entry.linkCount() ? Letter.COUNTS : Letter.UNCONFIRMED,
                        doubt.detail(),
                        CountedLinks.with(entry.record(), doubt.counting().stream()));
    }

    /**
     * Sends a batch again to learn its verdict. Returns nothing if the cluster has other links under its sequence
     * number, or has read the same ones by other rules.
     */
    public static Optional<Judgement> repeat(Supplier<Judgement> batch) {
        try {
            return Optional.of(batch.get());
        } catch (WindlassException e) {
            if (e.status() != KEY_REUSED && e.status() != HttpURLConnection.HTTP_INTERNAL_ERROR) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Batch placed(Batch links, boolean isRestamping) {
        Batch batch = links.holding(heldTime);
        if (cluster.isOnManualClock()) {
            // Accept links up to a few windows past the present. One partition may be far ahead of the watermark
            // without being wrong, but not far ahead of the present.
            long present = cluster.windowOf(clock.millis());
            batch = batch.acceptedUntil(cluster.startOf(present + cluster.futureWindows() + 1));
        }
        return isRestamping ? batch.restamping() : batch;
    }
}
