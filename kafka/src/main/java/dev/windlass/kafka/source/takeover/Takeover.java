package dev.windlass.kafka.source.takeover;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.brokers.LogProbe;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.Commits.Commit;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.EarlierBookmark;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.ReadingGroups;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.delivery.ReplayedStamps;
import dev.windlass.kafka.source.delivery.TimeBounds;
import dev.windlass.kafka.source.letters.LostRejections;
import dev.windlass.kafka.source.letters.OwedLetters;
import dev.windlass.kafka.source.log.LeaderLog;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.ReadProgress;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.time.LinkTimes;
import dev.windlass.kafka.source.time.ShownTimes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the offset at which a source goes on when it takes over a Kafka partition.
 *
 * <ol>
 *   <li>The {@link Bookmark}, the progress stored in the cluster, says which records have counted. Its
 *       {@link LastBatch} is sent again, only to learn which of them were rejected.
 *   <li>Kafka's log must be shown to hold those same records. Leader epochs show it if the group's commit is no older
 *       than they are, since Kafka has then not been restored to before them. Otherwise only the checksum of the last
 *       record read shows it.
 *   <li>Without such proof, the source stops for an operator. It notes that in the cluster, and takes the next offset
 *       that the operator sets for the answer.
 *   <li>If another program has set the group's offset past the first unread record, records are skipped. An earlier
 *       offset only has dead letters written again.
 * </ol>
 */
public final class Takeover {
    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

    /** Thrown when only an operator can decide how the partition goes on. The message names the offsets and the remedy. */
    public static final class Halt extends KafkaException {
        private static final long serialVersionUID = 1;

        Halt(String message) {
            super(message);
        }
    }

    public record Means(
            Consumer<byte[], byte[]> consumer,
            WindlassClient client,
            LastingKeys keys,
            ReadingGroups readers,
            Closer closer,
            LogProbe probe,
            SourceTopic topics,
            Commits commits,
            RecordParser parser,
            ReplayedStamps stamps,
            SourceSettings settings) {
        /** Returns how to judge unread records' times, ignoring those after {@code nowMillis}. */
        public ShownTimes shownTimesAt(long nowMillis) {
            return new ShownTimes(
                    parser,
                    record -> settings.restamps() || LetterHeaders.isLetter(record)
                            ? stamps.first().leastStampOf(record)
                            : 0,
                    closer.openFrom(),
                    nowMillis);
        }

        public Delivery deliveryOf(BookmarkStore bookmarkStore, int partition) {
            long heldTime = closer.watermark().timeHeldBy(partition);
            return new Delivery(
                    bookmarkStore,
                    parser,
                    closer.cluster(),
                    closer.clock(),
                    closer.isLive(),
                    settings.restamps(),
                    stamps,
                    heldTime);
        }
    }

    /** All that is needed to start reading a partition. The bookmark is at the log's first unread record. */
    public record Start(
            LeaderLog log,
            BookmarkStore bookmarkStore,
            Bookmark bookmark,
            OwedLetters owed,
            LostRejections lost,
            boolean hasLostRecords) {}

    private final Means means;
    private final TopicPartition partition;
    private final Delivery delivery;
    private final BookmarkStore bookmarkStore;
    private final Rereading records;
    private final long logStart;
    private final @Nullable Commit commit;
    private final String metadata;
    private final int leaderEpoch;

    /** Prepares to take over a partition. {@code seenEpoch} is the epoch of its latest leader that has answered. */
    public Takeover(Means means, TopicPartition partition, int seenEpoch) {
        this.means = means;
        this.partition = partition;
        bookmarkStore = new BookmarkStore(means.keys(), partition.partition());
        delivery = means.deliveryOf(bookmarkStore, partition.partition());
        records = means.probe().recordsOf(partition);
        logStart = records.logStart();
        OffsetAndMetadata found = means.consumer().committed(Set.of(partition)).get(partition);
        commit = found == null ? null : means.commits().read(partition, found);
        metadata = found == null || commit == null || commit.isByTool() ? "" : found.metadata();
        leaderEpoch = Math.max(seenEpoch, committedEpoch());
    }

    /**
     * Returns where to go on reading, or throws a {@link Halt}.
     *
     * @param known the progress at which this source last stopped reading the partition, or null to ask the cluster
     * @param firstOffset where a group with no commit starts, if not at the first record
     */
    public Start start(@Nullable Bookmark known, @Nullable Long firstOffset) throws InterruptedException {
        means.readers().enter(partition.partition());
        FirstBookmark firstBookmark = new FirstBookmark(means, delivery.cluster(), partition, records);
        means.stamps().first().noteTakeover(partition.partition(), bookmarkStore, firstBookmark, delivery.cluster());
        Optional<Bookmark> stored = known == null ? recall() : Optional.of(known);
        if (stored.isPresent()) {
            return resume(
                    new LastBatch(means, delivery, partition, records).settle(stored.get(), groupOffset(stored.get())));
        }
        if (hasReaderCommitted() && !EarlierBookmark.isOne(metadata)) {
            // A source commits only once the cluster has its progress, which is stored apart for tags and for links. So
            // a commit without stored progress was made by a source of the other kind.
            throw new Halt(
                    "Group '%s' has read %s from %s, so its offsets tell nothing about this source. Give this one a --group of its own"
                            .formatted(
                                    means.commits().group(),
                                    means.parser().tag() == null ? "tags" : "links",
                                    partition));
        }
        long offset = commit != null ? commit.offset() : firstOffset != null ? firstOffset : logStart;
        boolean isByTool = commit != null && commit.isByTool();
        FirstBookmark.Start beginning = firstBookmark.from(offset, isByTool);
        if (isByTool) {
            if (mayHaveUnaccountedLinks(delivery.cluster())
                    && !means.settings().believesOffsets()
                    && means.parser().tag() == null) {
                throw new Halt(
                        ("Another program set the offset of %s to %d, and the cluster has no account of the partition. If release 0.3.0 or an earlier one has sent it "
                                        + "records from there on, they would count twice, so name the first that it has not: %s. Then, or if there was no such source, start with --from offsets")
                                .formatted(partition, offset, reset("OFFSET")));
            }
            LOG.warn("Another program set the offset of {} to {}. Records before that are not read", partition, offset);
        }
        LeaderLog log = surveyFrom(beginning.offset());
        Bookmark first = Bookmark.startingAt(log.firstUnread()).with(beginning.floors());
        long knownFrom = Math.min(offset, beginning.offset());
        return startAt(log, first, first.progress(), knownFrom, knownFrom, /* hasLostRecords= */ false);
    }

    /**
     * Tells whether an earlier release may have sent links that no bookmark covers. Only clusters that were created before release
     * 0.5.0 have a version 4 UUID as their id.
     */
    private static boolean mayHaveUnaccountedLinks(Status cluster) {
        return !cluster.restored() && String.valueOf(cluster.clusterId()).matches(".{8}-.{4}-4.*");
    }

    private Optional<Bookmark> recall() throws InterruptedException {
        Turn latest = bookmarkStore.latest();
        if (latest.number() > 0 && !EarlierBookmark.isOne(latest.memo())) {
            return Optional.of(Bookmark.of(latest));
        }
        return EarlierBookmark.take(metadata, latest, delivery, records, means.parser());
    }

    private Start resume(Bookmark stored) throws InterruptedException {
        ReadProgress progress = stored.progress();
        boolean isVouched = committedEpoch() >= progress.latestEpoch();
        LeaderLog log = leaderEpoch < progress.latestEpoch()
                ? null
                : means.probe().survey(partition, progress, leaderEpoch).orElse(null);
        long offset = groupOffset(stored);
        long owedFrom = Math.min(offset, stored.askedAt());
        boolean isByTool = commit != null && commit.isByTool();
        if (log != null && proves(log, stored, isVouched)) {
            long unread = log.firstUnread().offset();
            if (isByTool && offset > unread) {
                LOG.warn(
                        "Another program set the offset of {} to {}. Offsets {} to {} are not read",
                        partition,
                        offset,
                        unread,
                        offset - 1);
                LeaderLog rest = surveyFrom(offset);
                return startAt(rest, stored, progress.movedTo(rest.firstUnread()), offset, owedFrom, false);
            }
            return goOn(log, stored, offset, owedFrom);
        }
        if (!isByTool || (stored.askedAt() == Bookmark.NOT_ASKED && offset <= progress.highestOffset())) {
            throw ask(stored, log, offset);
        }
        if (log != null && !means.settings().believesOffsets() && seemsRead(offset, log, stored)) {
            throw new Halt(
                    ("The offset of %s was set to %d, but the record there is no newer than those that were read, and would count twice. To go on behind them: %s. "
                                    + "If Kafka has been restored from a backup and that record is new, start with --from offsets")
                            .formatted(
                                    partition, offset, reset(log.firstUnread().offset())));
        }
        LOG.warn("Another program set the offset of {} to {}. Records from there on count as new", partition, offset);
        boolean agrees = log != null && log.firstUnread().offset() == offset;
        LeaderLog rest = log != null && agrees ? log : surveyFrom(offset);
        // If the operator's offset is the one that the epochs gave, keep how far each epoch was read, since a former
        // leader's log may come back.
        ReadProgress answered = agrees ? progress.movedTo(rest.firstUnread()) : ReadProgress.upTo(rest.firstUnread());
        long knownFrom = offset > stored.offset() ? offset : Math.min(stored.knownFrom(), offset);
        TimeBounds floors = agrees ? stored.floors() : stored.floors().from(Long.MAX_VALUE);
        return startAt(rest, stored.with(floors), answered, knownFrom, owedFrom, /* hasLostRecords= */ false);
    }

    /**
     * Tells whether the offset that an operator has set names a record that was read before, in a log that only
     * compaction may have changed.
     */
    private boolean seemsRead(long offset, LeaderLog log, Bookmark stored) throws InterruptedException {
        RecordChecksum mark = stored.mark();
        if (!log.firstUnread().equals(stored.position())
                || (mark != null && mark.isReplacedIn(records, stored.offset()))) {
            return false;
        }
        return offset < log.firstUnread().offset()
                && records.head(Math.max(offset, logStart), log.firstUnread().offset()).stream()
                        .limit(1)
                        .anyMatch(record -> record.timestamp() <= stored.latestTimestamp());
    }

    /**
     * Tells whether the records before the log's first unread one are certain to be those that were read.
     * {@code isVouched} means that the group's commit is recent enough for the leader epochs to be trusted.
     */
    private boolean proves(LeaderLog log, Bookmark stored, boolean isVouched) throws InterruptedException {
        RecordChecksum mark = stored.mark();
        if (mark == null || !log.firstUnread().equals(stored.position())) {
            return isVouched;
        }
        RecordChecksum found = RecordChecksum.in(records, mark.from(), stored.offset());
        if (mark.isReplacedBy(found)) {
            return false;
        }
        // Compaction may have removed the last record read. Then only the leader epochs can show that the log is the
        // same.
        return isVouched
                || ((found.checksum() == mark.checksum() || mark.from() < logStart)
                        && stored.position().epoch() >= stored.progress().latestEpoch());
    }

    private Start goOn(LeaderLog log, Bookmark stored, long offset, long owedFrom) throws InterruptedException {
        Position unread = log.firstUnread();
        long knownFrom = Math.min(stored.knownFrom(), unread.offset());
        long wanted = commit == null ? offset : Math.max(offset, commit.read().offset());
        if (Math.max(wanted, logStart) < knownFrom) {
            throw new Halt(
                    ("The group's offset of %s is back at %d. The cluster has no account of offsets %d to %d, which were skipped or sent by an earlier release. "
                                    + "To go on behind them: %s. To have them judged, even if they count twice or get letters as late, use another --group")
                            .formatted(partition, wanted, wanted, knownFrom - 1, reset(knownFrom)));
        }
        boolean hasLostRecords =
                !unread.equals(stored.position()) && stored.position().hasEpoch();
        if (hasLostRecords) {
            LOG.warn(
                    "Kafka has lost records of {}, which was read to offset {}. Reading goes on at {}, its first unread record",
                    partition,
                    stored.offset(),
                    unread.offset());
        } else if (!hasReaderCommitted() && offset < unread.offset()) {
            LOG.warn(
                    "The group's offset of {} was reset or lost. This cluster has had its records up to offset {}, and they do not count again",
                    partition,
                    unread.offset() - 1);
        }
        return startAt(log, stored, stored.progress().movedTo(unread), knownFrom, owedFrom, hasLostRecords);
    }

    private Start startAt(
            LeaderLog log,
            Bookmark stored,
            ReadProgress progress,
            long knownFrom,
            long owedFrom,
            boolean hasLostRecords)
            throws InterruptedException {
        long offset = progress.position().offset();
        RecordChecksum mark = stored.mark();
        if (mark == null || !progress.equals(stored.progress()) || stored.askedAt() != Bookmark.NOT_ASKED) {
            // Another program may have set the offset past an open transaction, where records cannot be read yet.
            long end = Math.min(offset, records.logEnd());
            mark = end < offset
                    ? new RecordChecksum(offset, RecordChecksum.NO_RECORD)
                    : RecordChecksum.in(records, offset - RecordChecksum.SEARCHED_OFFSETS, offset);
        }
        LostRejections lost = new LostRejections(bookmarkStore);
        if (hasLostRecords) {
            lost.add(stored.rejections(), Math.max(offset, owedFrom));
        }
        Rejections rejections = bookmarkStore.cut(stored.rejections(), offset);
        OwedLetters owed = new OwedLetters(0, 0, 0);
        if (owedFrom < rejections.until()) {
            long keptFrom = bookmarkStore.keptFrom(rejections, owedFrom);
            if (keptFrom > owedFrom && stored.askedAt() == Bookmark.NOT_ASKED) {
                throw new Halt(
                        "The group's offset of %s is back at %d, and the cluster no longer knows which records before %d were rejected, so their dead letters cannot be written again. To go on: %s"
                                .formatted(partition, owedFrom, keptFrom, reset(keptFrom)));
            }
            owed = new OwedLetters(keptFrom, rejections.until(), bookmarkStore.firstPageAfter(rejections, keptFrom));
        }
        // Prefer the commit's times if it is at the same offset: they include what reading ahead has found since the
        // last batch.
        boolean isCurrent =
                commit != null && hasReaderCommitted() && commit.read().offset() == stored.offset();
        LinkTimes times = commit != null && isCurrent ? commit.times() : stored.times();
        // Release 0.4.0 did not note when a group began.
        TimeBounds floors = stored.floors().equals(TimeBounds.UNKNOWN)
                ? new TimeBounds(means.closer().openFrom(), List.of())
                : stored.floors();
        Bookmark bookmark = stored.resumed(
                        progress, mark, knownFrom, delivery.clock().millis())
                .with(floors)
                .with(rejections)
                .with(times);
        new MissedLinks(means, partition, bookmarkStore, records).makeUp(bookmark);
        return new Start(log, bookmarkStore, bookmark, owed, lost, hasLostRecords);
    }

    /**
     * Returns the failure that asks an operator for the first new offset. It notes the question in the cluster, and
     * makes sure that no offset which was set before now is taken for the answer.
     */
    private Halt ask(Bookmark stored, @Nullable LeaderLog log, long offset) {
        if (commit != null && commit.isByTool()) {
            means.consumer().commitSync(Map.of(partition, means.commits().write(Commit.at(offset))));
        }
        if (stored.askedAt() == Bookmark.NOT_ASKED) {
            Bookmark asking = bookmarkStore.shelve(stored.asking(offset).next(List.of(), stored.position()));
            var _ = delivery.judge(asking, List.of());
        }
        if (stored.offset() < logStart) {
            return deleted(stored.offset());
        }
        return new Halt(
                ("The log of %s was read to offset %d, but no longer shows the last record that was read. Kafka has lost or removed it, or has been restored from a backup, "
                                + "so the source cannot tell which records are new. Name the first that is: %s. After a restore, that is the first record written since, which --to-datetime finds%s")
                        .formatted(
                                partition,
                                stored.offset(),
                                reset("OFFSET"),
                                log == null
                                        ? ""
                                        : ". Otherwise it is offset "
                                                + log.firstUnread().offset()));
    }

    /**
     * Returns the unread part of the log from an offset on. The offset is assumed to belong to the log as it is
     * now.
     */
    private LeaderLog surveyFrom(long offset) throws InterruptedException {
        return means.probe()
                .survey(partition, ReadProgress.upTo(Position.at(offset)), leaderEpoch)
                .orElseThrow(() -> offset < logStart
                        ? deleted(offset)
                        : new Halt(
                                "The group's offset %d of %s is past the log, which ends at %d. Name the first record that is new: %s"
                                        .formatted(offset, partition, records.logEnd(), reset("OFFSET"))));
    }

    private Halt deleted(long offset) {
        return new Halt("Kafka deleted offsets %d to %d of %s/%d before they were delivered. To go on without them: %s"
                .formatted(offset, logStart - 1, partition.topic(), partition.partition(), reset(logStart)));
    }

    /**
     * Returns the offset from which dead letters may be missing. If the group's commit is lost, that is as early as
     * possible, since a restore of Kafka may have lost all the letters too.
     */
    private long groupOffset(Bookmark stored) {
        return commit != null && (commit.isByTool() || hasReaderCommitted())
                ? commit.offset()
                : Math.max(logStart, stored.knownFrom());
    }

    private boolean hasReaderCommitted() {
        return committedEpoch() != Position.NO_EPOCH;
    }

    private int committedEpoch() {
        return commit == null ? Position.NO_EPOCH : commit.read().epoch();
    }

    private String reset(Object offset) {
        return means.commits().resetCommand(partition, offset);
    }
}
