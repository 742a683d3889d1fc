package dev.windlass.kafka.source.feeds;

import dev.windlass.client.Status;
import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.closing.OwnPartition;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Commits.Commit;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.delivery.ReplayedStamps;
import dev.windlass.kafka.source.letters.DeadLetters;
import dev.windlass.kafka.source.letters.LostRejections;
import dev.windlass.kafka.source.letters.OwedLetterWriter;
import dev.windlass.kafka.source.letters.OwedLetters;
import dev.windlass.kafka.source.log.LeaderLog;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.parsing.RecordParser.TagChange;
import dev.windlass.kafka.source.takeover.Takeover;
import dev.windlass.kafka.source.time.FirmTime;
import dev.windlass.kafka.source.time.Leap;
import dev.windlass.kafka.source.time.LinkTimes;
import dev.windlass.kafka.source.time.RecordsAfterLeap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads one Kafka partition under one leader. It holds the partition's progress (its bookmark), and the records
 * fetched from there on. Those are parsed in the background, and go to the cluster one batch at a time. The first
 * batch is empty. It stores where the feed starts, and shuts out a predecessor's batch that may still be on its
 * way.
 */
public final class Feed implements OwnPartition {
    /** A partition's share of the heap has room for this many uncompressed fetches. */
    public static final int FETCHES = 4;

    /** The most bytes in a batch, so that it fits the smallest node's limit of 4 MiB. */
    private static final long MAX_BATCH_BYTES = 3_500_000;

    /** About what a record and its link take of the heap, besides the record's bytes. */
    static final int HEAP_PER_RECORD = 250;

    /** Fewer records than this are parsed at once on the calling thread, which saves them waiting for another round. */
    private static final int RECORDS_WORTH_A_THREAD = 500;

    /** This many bytes of a record's links are already counted in {@link #HEAP_PER_RECORD}. */
    private static final int BYTES_OF_A_LINK = 64;

    /** One record in so many is parsed at once, to tell how much room the links of the others will take. */
    private static final int RECORDS_PER_SAMPLE = 64;

    /**
     * How long a partition waits for more records before it sends an empty batch to store the last verdict. Each
     * batch stores the verdict on the one before, so a busy partition needs no empty ones.
     */
    private static final Duration REST_AFTER = Duration.ofSeconds(1);

    private static final long ALL_STORED = Long.MAX_VALUE;

    /** The records of one poll, which end before an offset, and the bytes that they were expected to take. */
    private record Chunk(Future<List<ParsedRecord>> entries, long until, long expectedBytes) {}

    private final TopicPartition partition;
    private final LeaderLog log;
    private final BookmarkStore bookmarkStore;
    private final FirmTime firmTime;
    private final OwedLetters owed;
    private final LostRejections lost;
    private final ReplayedStamps stamps;
    private final boolean restamps;
    private final long maxBytes;

    /** The parsed records from the bookmark on. Those of the batch that is being sent come first. */
    private final List<ParsedRecord> parsed = new ArrayList<>();

    private final Deque<Chunk> parsing = new ArrayDeque<>();
    private int records;
    private long bytes;
    private Position position;
    private long sameTopicUntil;

    private Bookmark bookmark;
    private @Nullable PendingBatch pendingBatch;
    private @Nullable Commit committed;
    private long maxBatchBytes = MAX_BATCH_BYTES;
    private boolean isStored;
    private boolean isAtRest = true;
    private long settledAtNanos;

    /** The offset of the first rejected record that no stored bookmark lists. */
    private long unstoredFrom = ALL_STORED;

    private boolean ended;

    Feed(
            TopicPartition partition,
            Takeover.Start start,
            Duration grace,
            boolean restamps,
            ReplayedStamps stamps,
            long maxBytes) {
        this.stamps = stamps;
        this.restamps = restamps;
        this.maxBytes = maxBytes;
        this.partition = partition;
        log = start.log();
        bookmarkStore = start.bookmarkStore();
        bookmark = start.bookmark();
        owed = start.owed();
        lost = start.lost();
        position = bookmark.position();
        firmTime = new FirmTime(bookmark.times(), grace.toMillis());
        pendingBatch = new PendingBatch(bookmark.next(List.of(), position));
    }

    @Override
    public int partition() {
        return partition.partition();
    }

    TopicPartition topicPartition() {
        return partition;
    }

    int leaderEpoch() {
        return log.leaderEpoch();
    }

    @Override
    public FirmTime firmTime() {
        return firmTime;
    }

    @Override
    public Bookmark bookmark() {
        return bookmark;
    }

    @Override
    public Optional<ParsedRecord> firstChange() {
        return parsed.stream().filter(entry -> entry.change() != null).findFirst();
    }

    /** Returns the batch that has no verdict yet. */
    public Optional<PendingBatch> pendingBatch() {
        return Optional.ofNullable(pendingBatch);
    }

    /**
     * Returns a commit to make, if any. There is none until the cluster has stored where reading starts, since a
     * commit replaces the offset that an operator has set.
     */
    Optional<Commit> newCommit() {
        Position read = new Position(bookmark.offset(), leaderEpoch());
        boolean isReplaying = !bookmark.floors().from(read.offset()).backups().isEmpty();
        boolean isOnItsWay = (isReplaying || firmTime.awaitsLinks()) && !owed.fills(bookmark.rejections());
        boolean isHeldUp = pendingBatch != null || isOnItsWay || (records > 0 && firmTime.expectsCheck());
        long offset = Math.min(unstoredFrom, owed.paidUntil(read.offset()));
        return Optional.of(new Commit(offset, read, isHeldUp, bookmark.times(), false))
                .filter(commit -> isStored && !commit.equals(committed));
    }

    void noteCommitted(Commit commit) {
        committed = commit;
    }

    /**
     * Tells whether this feed has made its first commit. It sends no record before that, since the partition's next
     * reader trusts no leader epoch that is later than the commit's.
     */
    @Override
    public boolean hasCommitted() {
        return committed != null;
    }

    boolean awaitsTopicCheck() {
        return !parsing.isEmpty() && parsing.getLast().until() > sameTopicUntil;
    }

    void noteSameTopic(long untilOffset) {
        sameTopicUntil = untilOffset;
    }

    /**
     * Adds records as far as it has room, since a fetch may unpack to any size. The feed ends at the first record
     * that is not from this leader's log.
     *
     * @param next may lie past the last record, because a transaction's markers take offsets too
     * @return whether the feed goes on
     */
    boolean add(List<ConsumerRecord<byte[], byte[]>> fetched, Position next, RecordParser parser) {
        int count = 0;
        long before = bytes;
        long linkBytes = 0;
        while (count < fetched.size() && bytes < maxBytes && advanceTo(Position.after(fetched.get(count)))) {
            if (count % RECORDS_PER_SAMPLE == 0) {
                linkBytes = Math.max(linkBytes, linkBytesOf(ParsedRecord.of(fetched.get(count), parser)));
            }
            bytes += ParsedRecord.bytesOf(fetched.get(count++)) + linkBytes;
        }
        if (count > 0) {
            records += count;
            var taken = fetched.subList(0, count);
            Executor where = count < RECORDS_WORTH_A_THREAD ? Runnable::run : Thread::startVirtualThread;
            parsing.add(new Chunk(
                    CompletableFuture.supplyAsync(() -> ParsedRecord.of(taken, parser), where),
                    nextOffset(),
                    bytes - before));
        }
        if (count == fetched.size() && next.offset() > position.offset()) {
            var _ = advanceTo(next);
        }
        return !ended;
    }

    private static long linkBytesOf(ParsedRecord entry) {
        return Math.max(0, entry.sentBytes() - BYTES_OF_A_LINK);
    }

    private static long bytesOf(List<ParsedRecord> entries) {
        return entries.stream()
                .mapToLong(entry -> entry.heldBytes() + linkBytesOf(entry))
                .sum();
    }

    /** Returns the offset of the first record that has not been added to this feed. */
    long nextOffset() {
        return position.offset();
    }

    private boolean advanceTo(Position place) {
        ended |= !log.leadsTo(place);
        if (!ended) {
            position = place;
        }
        return !ended;
    }

    /**
     * Tells whether to fetch more records for this partition. It needs room in its own share of the heap, or leave
     * to borrow from other partitions, and stops once it holds two full batches.
     */
    boolean wantsMore(boolean mayBorrow) {
        return !ended
                && bytes < maxBytes - maxBytes / FETCHES
                && records < 2 * Delivery.MAX_BATCH_RECORDS
                && (mayBorrow || spareRecords() > 0);
    }

    /**
     * Returns how many more records fit this partition's share of the heap. It is negative if it has borrowed from
     * other partitions' shares.
     */
    long spareRecords() {
        return maxBytes / HEAP_PER_RECORD - records;
    }

    /**
     * Tells whether the last batch has ended and the records of the next are here, so that more fetching would only
     * delay sending them.
     */
    boolean isKeptWaiting() {
        return pendingBatch != null && pendingBatch.hasEnded() && !wantsMore(/* mayBorrow= */ false);
    }

    boolean isBusy() {
        return pendingBatch != null || !parsing.isEmpty();
    }

    /** Stops fetching. The records already fetched are still delivered, since Kafka may have lost its copies. */
    void end() {
        ended = true;
    }

    /** Tells whether the feed has ended, and has delivered all that it holds. */
    boolean isSpent() {
        return ended && pendingBatch == null && records == 0 && !(mayRest() && unstoredFrom != ALL_STORED);
    }

    /**
     * Forms the next batch, if none is under way. An empty batch moves the stored progress past offsets that have
     * no records.
     */
    public void cut(int share, Status cluster, Predicate<ParsedRecord> isDue) {
        while (!parsing.isEmpty()
                && parsing.getFirst().entries().isDone()
                && parsing.getFirst().until() <= sameTopicUntil) {
            Chunk chunk = parsing.removeFirst();
            List<ParsedRecord> entries = Futures.resultOf(chunk.entries());
            bytes += bytesOf(entries) - chunk.expectedBytes();
            parsed.addAll(entries);
        }
        if (pendingBatch != null || !hasCommitted() || owed.fills(bookmark.rejections())) {
            return;
        }
        List<ParsedRecord> fitting = parsed.subList(0, recordsOfNextBatch(share, cluster, isDue));
        ReplayedStamps.Cut cut = Delivery.restamps(restamps, fitting)
                ? stamps.cut(bookmark, fitting, cluster)
                : new ReplayedStamps.Cut(fitting.size(), 0);
        List<ParsedRecord> batch = List.copyOf(parsed.subList(0, cut.records()));
        Position end = batch.isEmpty()
                ? bookmark.position()
                : Position.after(batch.getLast().record());
        if (batch.size() == records && (batch.isEmpty() || position.epoch() == end.epoch())) {
            end = position;
        }
        if (end.offset() > bookmark.offset()) {
            pendingBatch = new PendingBatch(bookmark.next(batch, end), batch, cut.window());
        }
    }

    /**
     * Returns how many records go into the next batch. A batch stays within one leader epoch, so that its records can be recognised
     * in any later log. It exceeds {@code share} only while all its links are for one window, since a window needs room for whatever
     * later links its batches bring along. It adds a tag or removes it, never both. It is restamped as a whole or not at all.
     */
    private int recordsOfNextBatch(int share, Status cluster, Predicate<ParsedRecord> isDue) {
        int count = 0;
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        TagChange first = null;
        for (long batchBytes = 0, links = 0;
                count < parsed.size() && links < Delivery.MAX_BATCH_RECORDS && batchBytes < maxBatchBytes; ) {
            ParsedRecord entry = parsed.get(count);
            if (entry.time() != LinkTimes.UNKNOWN) {
                earliest = Math.min(earliest, entry.time());
                latest = Math.max(latest, entry.time());
            }
            TagChange change = entry.change();
            first = first == null ? change : first;
            if (entry.epoch() != parsed.getFirst().epoch()
                    || (!restamps && entry.isLetter() != parsed.getFirst().isLetter())
                    || (change != null && !isDue.test(entry))
                    || (first != null && change != null && first.isAdded() != change.isAdded())
                    || (links >= share && cluster.windowOf(earliest) < cluster.windowOf(latest))) {
                break;
            }
            batchBytes += entry.sentBytes();
            links += Math.max(1, entry.linkCount());
            count++;
        }
        return count;
    }

    /** Starts to send the pending batch, if there is one and it is not being sent already. */
    public void send(Takeover.Means means, DeadLetters deadLetters, ExecutorService senders) {
        if (pendingBatch != null) {
            pendingBatch.send(means.deliveryOf(bookmarkStore, partition()), deadLetters, senders);
        }
    }

    /**
     * Drops a batch that was too large, so that a smaller one is sent under its number. Returns false if it cannot
     * be made smaller.
     */
    public boolean shrink() {
        List<ParsedRecord> batch = Objects.requireNonNull(pendingBatch).entries();
        maxBatchBytes =
                Math.max(1, batch.stream().mapToLong(ParsedRecord::sentBytes).sum() / 2);
        pendingBatch = null;
        return batch.size() > 1;
    }

    /**
     * Forms an empty batch that stores the last verdict, if that spares the partition's next reader from sending
     * the last batch again to learn it. Returns whether it did.
     */
    public boolean rest() {
        if (!mayRest()) {
            return false;
        }
        pendingBatch = new PendingBatch(bookmark.next(List.of(), bookmark.position()));
        return true;
    }

    /**
     * Forms an empty batch to store the last verdict, if that had rejections or no batch has followed for a while.
     * The next reader could learn that verdict only as long as Kafka has the records.
     */
    public void restIfDue() {
        if (unstoredFrom != ALL_STORED || System.nanoTime() - settledAtNanos >= REST_AFTER.toNanos()) {
            var _ = rest();
        }
    }

    private boolean mayRest() {
        return pendingBatch == null && !isAtRest && !owed.fills(bookmark.rejections());
    }

    /** Records a time that the partition has reached, judging by its undelivered records. */
    void noteReached(long time, @Nullable Leap leap) {
        firmTime.raise(time, leap);
        takeFirmTime();
    }

    /** Records what the check of a leap in time has found. */
    void noteChecked(RecordsAfterLeap.Findings found) {
        firmTime.endCheck(found);
        takeFirmTime();
    }

    private void takeFirmTime() {
        bookmark = bookmark.with(bookmark.times().withFirm(firmTime.at(bookmark.offset())));
    }

    /**
     * Records a time that the partition may reach after a broker's failure. It keeps open the window of every
     * undelivered link that a producer had buffered.
     */
    void noteCleared(long time) {
        bookmark = bookmark.with(bookmark.times().clearedUntil(time));
    }

    /**
     * Records until when the partition's producers may still be buffering records after a broker's failure, so that
     * other sources wait for them too.
     */
    public void noteRecovery(long recoveredAt) {
        bookmark = bookmark.with(bookmark.times().recoveringUntil(recoveredAt));
    }

    /** Advances the partition's progress past the pending batch, which has got its verdict. */
    public void settle(PendingBatch.Outcome outcome, long nowMillis) {
        List<ParsedRecord> batch = Objects.requireNonNull(pendingBatch).entries();
        pendingBatch = null;
        isStored = true;
        isAtRest = batch.isEmpty();
        parsed.subList(0, batch.size()).clear();
        records -= batch.size();
        bytes -= bytesOf(batch);
        Delivery.Judgement judgement = outcome.judgement();
        settledAtNanos = System.nanoTime();
        unstoredFrom = judgement.letters().isEmpty()
                ? ALL_STORED
                : judgement.letters().getFirst().record().offset();
        bookmark = outcome.stored().settled(judgement.after(bookmark.times()), Rejections.spansOf(judgement.letters()));
        if (outcome.posting().isOwed()) {
            owed.add(
                    judgement.letters(),
                    bookmark.rejections().pages(),
                    outcome.posting().attempt());
        }
        firmTime.add(judgement.shownTimes(), nowMillis);
        takeFirmTime();
    }

    /** Goes on writing the dead letters that Kafka did not take in time, or throws the failure of an attempt. */
    public void writeOwedLetters(OwedLetterWriter letterWriter) {
        lost.pay(partition, letterWriter);
        owed.pay((from, until) -> letterWriter.start(partition, bookmarkStore, bookmark.rejections(), from, until));
    }

    /** Returns for how long dead letters have been waiting without any being written. */
    public Duration lettersOverdue() {
        return owed.overdue();
    }
}
