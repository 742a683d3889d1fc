package dev.windlass.kafka.source.takeover;

import dev.windlass.client.BackupClient;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.delivery.BackupPlace;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.EarlierBookmark;
import dev.windlass.kafka.source.delivery.FirstCluster;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.TimeBounds;
import dev.windlass.kafka.source.log.LeaderLog;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.ReadProgress;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.takeover.Takeover.Halt;
import dev.windlass.kafka.source.time.LinkTimes;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Decides where to start reading a Kafka partition from which this cluster has had no batch. If the cluster was
 * restored, its backup may already have some of the records.
 */
public final class FirstBookmark implements FirstCluster.LogCheck {
    private static final String BEGAN = "began";
    private static final String FIRST_PARTITIONS = "first-partitions";

    /**
     * This prefix plus a topic's id is the key under which a backup names the writer of a group that has read that
     * topic.
     */
    private static final String TOPIC = "kafka-topic-";

    /** The offset at which reading starts, and the bounds on the times of the links that are sent from there on. */
    record Start(long offset, TimeBounds floors) {}

    private final Takeover.Means means;
    private final LastingKeys keys;
    private final Status cluster;
    private final TopicPartition partition;
    private final Rereading records;

    FirstBookmark(Takeover.Means means, Status cluster, TopicPartition partition, Rereading records) {
        this.means = means;
        this.cluster = cluster;
        this.partition = partition;
        this.records = records;
        keys = means.keys();
    }

    /**
     * Returns a status that says for certain whether the cluster comes from a backup. Listing the source's group settles that: a
     * cluster that awaits or runs a restore does not allow it, and a cluster with a listed group refuses a restore.
     */
    public static Status afterAnyRestore(Status cluster, WindlassClient client, Runnable listGroup) {
        if (!cluster.isOnManualClock() || !Objects.equals(cluster.firstOpenWindow(), 0L)) {
            return cluster;
        }
        listGroup.run();
        Status now = client.status();
        if (!Closer.isSure(now) || (now.restored() && Objects.equals(now.firstOpenWindow(), 0L))) {
            throw new TimeoutException("The cluster does not tell yet whether it has been restored");
        }
        return now;
    }

    /**
     * Returns the last window of the backup that the cluster was restored from, or nothing if the restore has not
     * ended or the node that answers is starting.
     */
    static OptionalLong restoredWindow(BackupClient backups) {
        try {
            return backups.restoredWindow();
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_UNAVAILABLE) {
                throw e;
            }
            return OptionalLong.empty();
        }
    }

    /** Tells whether a group has read for this cluster before, or for the one that it was restored from. */
    public static boolean isPast(LastingKeys keys, Status cluster) {
        // Earlier releases did not store when a group began, but they did use the key of partition 0's first batch.
        return keys.get(keys.prefix() + BEGAN).number() > 0
                || new BookmarkStore(keys, 0).get("1").number() > 0
                || (cluster.restored() && keys.backedUp(keys.prefix() + 0).number() > 0);
    }

    /**
     * Returns where to start, given the group's offset and whether another program has set it. Throws a
     * {@link Halt} if an operator must decide.
     */
    Start from(long offset, boolean isByTool) throws InterruptedException {
        Turn saved = backedUp(partition.partition());
        boolean isAdded = cluster.restored() && partition.partition() >= firstPartitionCount();
        if (saved.memo().isEmpty() || (saved.number() == 0 && isAdded)) {
            requireNoneSkipped(offset, isByTool);
            requireConsentToNewGroup();
            return new Start(offset, floorsFrom(0));
        }
        long lackedFrom = cluster.startOf(saved.number());
        Optional<BackupPlace> place = BackupPlace.in(saved);
        long logStart = records.logStart();
        // A link for a later window may have been read long before the backup's window closed.
        Turn savedReach = keys.backedUp(keys.prefix() + partition.partition() + "-reach");
        Optional<BackupPlace> reach = BackupPlace.in(savedReach);
        boolean readsLinks = means.parser().tag() == null;
        boolean mayLackAny = readsLinks && savedReach.memo().equals(BackupPlace.UNKNOWN);
        Optional<BackupPlace> hasAll = Stream.concat(place.stream(), reach.stream())
                .min(Comparator.comparingLong(known -> known.position().offset()));
        long hasAllBefore =
                mayLackAny ? 0 : hasAll.map(known -> known.position().offset()).orElse(logStart);
        if (place.isPresent() && place.get().position().offset() < logStart) {
            if (isByTool) {
                requireConsentToSkip(logStart, offset);
            }
            requireConsentToDeletion(hasAllBefore, logStart);
            return new Start(
                    isByTool ? Math.max(offset, logStart) : logStart,
                    place.get().floors());
        }
        Optional<Position> unread = place.isPresent() ? firstUnread(place.get()) : Optional.empty();
        if (place.isEmpty() || unread.isEmpty()) {
            if (isByTool && readsLinks) {
                long time = saved.number() > 0 ? lackedFrom : endOfBackup();
                requireConsentToSkip(firstLinkFrom(time, logStart, offset), offset);
            }
            requireConsentToDeletion(place.isPresent() ? hasAllBefore : 0, logStart);
            // A group without offsets need not be new, since offsets expire and groups are renamed. For tags and
            // restamped links, only an offset can tell what the backup has.
            boolean needsPlace = (!readsLinks || means.settings().restamps()) && offset < records.logEnd();
            if (isByTool || saved.number() > 0 || needsPlace) {
                requireConsentToUnknownPlace();
            } else if (offset > logStart && means.settings().start() instanceof OffsetSpec.LatestSpec) {
                requireConsent(
                        "The group had no offsets, and the cluster's backup does not tell whether it has read %s. So --from latest may skip records that the backup lacks. To read them: %s. To skip them"
                                .formatted(partition, means.commits().resetCommand(partition, logStart)));
            }
            return new Start(offset, floorsFrom(lackedFrom));
        }
        long lacked = unread.get().offset();
        long firstLacked = isByTool
                ? firstLinkFrom(lackedFrom, Math.max(hasAllBefore, logStart), Math.min(offset, lacked))
                : offset;
        requireConsentToSkip(firstLacked, offset);
        requireConsentToDeletion(hasAllBefore, logStart);
        long first = isByTool ? offset : logStart;

        TimeBounds floors = place.get().floors().and(new TimeBounds.BackedUp(unread.get(), lackedFrom));
        BackupPlace whole = hasAll.orElseThrow();
        if (reach.isPresent() && first < hasAllBefore && has(whole)) {
            // The backed-up cluster had judged every record before this position. Send none of their links, whatever
            // their times: one that is dated after the backup was rejected then, though it may be valid by now.
            floors = floors.and(new TimeBounds.BackedUp(whole.position(), Long.MAX_VALUE));
        }
        return readsLinks
                ? new Start(first, floors.under(ceilingsFrom(first)))
                : new Start(Math.max(first, lacked), floors);
    }

    /**
     * Returns upper bounds on the times of the links that the backed-up cluster accepted from an offset on. It went
     * on reading after the backup's window, and the backup records how far in time its links had come.
     */
    private List<TimeBounds.BackedUp> ceilingsFrom(long offset) throws InterruptedException {
        List<TimeBounds.BackedUp> ceilings = new ArrayList<>();
        String reaches = keys.backedUp(keys.prefix() + partition.partition() + "-later-reach")
                .memo();
        for (BackupPlace.OfWindow reach : BackupPlace.byWindow(reaches)) {
            if (reach.place().position().offset() > offset && has(reach.place())) {
                ceilings.add(reach.asBound(cluster));
            }
        }
        return ceilings;
    }

    @Override
    public long end() {
        return records.logEnd();
    }

    @Override
    public boolean has(BackupPlace place) throws InterruptedException {
        return firstUnread(place).equals(Optional.of(place.position()));
    }

    /** Checks that a restored cluster skips no records: its backup lacks every record of a partition that had not been read. */
    private void requireNoneSkipped(long offset, boolean isByTool) throws InterruptedException {
        if (!cluster.restored()) {
            return;
        }
        long logStart = records.logStart();
        if (isByTool) {
            boolean goesByTime =
                    means.parser().tag() == null && !means.settings().restamps();
            requireConsentToSkip(
                    firstLinkFrom(goesByTime ? endOfBackup() : LinkTimes.UNKNOWN, logStart, offset), offset);
        }
        if (isByTool || backedUp(0).number() > 0) {
            requireConsentToDeletion(0, logStart);
        }
    }

    /** Returns the start of the first window that the backup lacks. Other groups may have closed windows since. */
    private long endOfBackup() {
        return endOfBackup(means.client(), cluster);
    }

    /** Returns the start of the first window that a restored cluster's backup lacks. */
    public static long endOfBackup(WindlassClient client, Status cluster) {
        return cluster.startOf(restoredWindow(client.backups())
                        .orElseThrow(() -> new TimeoutException("The cluster does not tell its backup's window"))
                + 1);
    }

    /**
     * Stops for the operator's consent if Kafka has deleted records that the backup may lack. Call it after any
     * check that advises resetting the offset, since one option gives consent to both.
     */
    private void requireConsentToDeletion(long firstLacked, long logStart) {
        if (firstLacked < logStart) {
            requireConsent(
                    "Kafka has deleted offsets %d to %d of %s, and the backup lacks or may lack some of them. To go on without them"
                            .formatted(firstLacked, logStart - 1, partition));
        }
    }

    private void requireConsentToSkip(long firstLacked, long offset) {
        if (firstLacked < offset) {
            requireConsent(
                    "The group's offset of %s is %d, but the backup lacks records from offset %d on. To read them: %s. To skip them"
                            .formatted(
                                    partition,
                                    offset,
                                    firstLacked,
                                    means.commits().resetCommand(partition, firstLacked)));
        }
    }

    /**
     * Returns how many partitions the topic had when the group first read for this cluster. The first call stores
     * it.
     */
    private int firstPartitionCount() throws InterruptedException {
        String key = keys.prefix() + FIRST_PARTITIONS;
        if (keys.get(key).number() == 0) {
            // The broker that answers may know of fewer partitions than the consumer does.
            int count = Math.max(
                    partition.partition() + 1,
                    means.topics().partitionsOf(means.commits()).size());
            keys.offer(key, new Turn(1, Integer.toString(count)));
        }
        return Integer.parseInt(keys.get(key).memo());
    }

    /**
     * Returns the first offset in a range whose links are at or after {@code time}, or {@code until} if there is
     * none. It does not search if the operator has already agreed to skip records.
     */
    private long firstLinkFrom(long time, long from, long until) throws InterruptedException {
        for (long next = from; next < until && !means.settings().believesOffsets(); ) {
            List<ParsedRecord> entries = ParsedRecord.of(records.head(next, until), means.parser());
            for (ParsedRecord entry : entries) {
                if (entry.time() >= time) {
                    return entry.record().offset();
                }
            }
            next = entries.isEmpty() ? until : entries.getLast().record().offset() + 1;
        }
        return until;
    }

    /**
     * Returns the first unread position in the log, given how far the backed-up cluster had read. Returns nothing
     * if the log is no longer the one that was read.
     */
    private Optional<Position> firstUnread(BackupPlace place) throws InterruptedException {
        Position read = place.position();
        int leaderEpoch =
                means.topics().endOf(partition, Clients.ANSWER_PATIENCE).epoch();
        Optional<Position> unread = leaderEpoch < read.epoch()
                ? Optional.empty()
                : means.probe()
                        .survey(partition, ReadProgress.upTo(read), leaderEpoch)
                        .map(LeaderLog::firstUnread);
        RecordChecksum mark = place.mark();
        return unread.equals(Optional.of(read)) && mark != null && mark.isReplacedIn(records, read.offset())
                ? Optional.empty()
                : unread;
    }

    /**
     * Stops for the operator's consent when the backup does not tell how far the partition was read. Only tags and
     * restamped links need that: any other link shows by its time whether the backup has it.
     */
    private void requireConsentToUnknownPlace() {
        String cause = "The cluster's backup does not tell which records of " + partition
                + " it has: release 0.5.0 or an earlier one has read them, or Kafka's log has changed since. ";
        if (means.parser().tag() != null) {
            requireConsent(cause
                    + "A change that applies again undoes later ones, so name exactly the first that the backup lacks: "
                    + means.commits().resetCommand(partition, "OFFSET") + ". Then, or if the group is new");
        } else if (means.settings().restamps()) {
            requireConsent(
                    cause
                            + "So links that were restamped after the backup will get letters as late, like those that it has. To go on all the same");
        }
    }

    /**
     * Stops for the operator's consent if the backup knows this topic only under another group's name. Only an
     * operator knows whether this group replaces that one, or reads the topic another way.
     */
    private void requireConsentToNewGroup() {
        String harm;
        if (means.parser().tag() != null) {
            harm =
                    "changes that the backup has would apply again, unless the offsets name exactly the first that it lacks";
        } else if (means.settings().restamps()) {
            harm = "links that were restamped after the backup would get letters as late";
        } else if (means.settings().start() instanceof OffsetSpec.LatestSpec) {
            harm = "--from latest would skip records that the backup lacks";
        } else {
            return;
        }
        Turn other = cluster.restored() ? keys.backedUp(TOPIC + means.commits().topicId()) : new Turn(0, "");
        if (other.number() > 0 && !isPast(keys, cluster)) {
            requireConsent(
                    ("The cluster's backup does not know group '%s', but has the places of another in %s, whose writer is %s. If this one takes over from that, %s. "
                                    + "So reset that group, and give its name as --group. If this one is new, or to go on all the same")
                            .formatted(means.commits().group(), partition.topic(), other.memo(), harm));
        }
    }

    private void requireConsent(String question) {
        if (!means.settings().believesOffsets()) {
            throw new Halt(question + ", start with --from offsets");
        }
    }

    /**
     * Returns the time before which links are not sent: the later of {@code earliest} and the time when the group
     * began. That is stored once for all partitions, whenever they are first read.
     */
    private TimeBounds floorsFrom(long earliest) throws InterruptedException {
        String key = keys.prefix() + BEGAN;
        Turn began = keys.get(key);
        if (began.number() == 0) {
            long time = placeOfFirstPartition()
                    .map(place -> place.floors().beginning())
                    .filter(beginning -> beginning != LinkTimes.UNKNOWN)
                    .orElse(
                            means.settings().late() == SourceSettings.Late.RESTAMP_ALL
                                    ? 0
                                    : cluster.startOf(Objects.requireNonNull(cluster.firstOpenWindow())));
            keys.offer(key, new Turn(1, Long.toString(time)));
            began = keys.get(key);
        }
        return new TimeBounds(Math.max(earliest, Long.parseLong(began.memo())), List.of());
    }

    /**
     * Returns the stored progress of partition 0, if any. It tells when the group began, if that was under an
     * earlier release or before a restore.
     */
    private Optional<BackupPlace> placeOfFirstPartition() throws InterruptedException {
        Turn latest = new BookmarkStore(keys, 0).latest();
        return latest.number() > 0 && !EarlierBookmark.isOne(latest.memo())
                ? Optional.of(Bookmark.of(latest).place())
                : BackupPlace.in(backedUp(0));
    }

    /**
     * Returns a backup's entry for a partition. Its number is the first window that the backup lacks. Its memo says
     * how far the partition had been read, and is empty if nothing had been.
     */
    private Turn backedUp(int number) {
        return cluster.restored() ? keys.backedUp(keys.prefix() + number) : new Turn(0, "");
    }
}
