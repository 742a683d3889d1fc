package dev.windlass.kafka.source.closing;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.Writers.Receipt;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.LastingKeys;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one named writer that all of a consumer group's sources of a topic share. Its mark is that of the slowest partition, which
 * each source works out in the same way. With a writer for each partition, none of them could count as the cluster's sole sender.
 */
public final class GroupWriter {
    private static final Logger LOG = LoggerFactory.getLogger(GroupWriter.class);

    private static final Duration RENEWAL = Duration.ofSeconds(1);

    // The cluster's limits on a writer's time-out, and on the length of the group's part in its name.
    private static final Duration MAX_TIMEOUT = Duration.ofHours(1);
    private static final int MAX_GROUP_CHARS_OF_HOLD = 100;

    private final WindlassClient client;
    private final Commits commits;
    private final String name;
    private final String earlierHold;
    private final Duration timeout;
    private final LeftWriter left;

    private volatile @Nullable Receipt last;
    private boolean hasEnded;
    private long sentMark;
    private boolean hasSucceeded;
    private long renewAtNanos = System.nanoTime();

    public GroupWriter(SourceSettings settings, WindlassClient client, Commits commits, Status cluster) {
        this.client = client;
        this.commits = commits;
        name = commits.writerName();
        earlierHold = commits.nameInCluster(MAX_GROUP_CHARS_OF_HOLD);
        timeout = timeoutFor(settings, cluster);
        left = new LeftWriter(settings, client);
    }

    static Duration timeoutFor(SourceSettings settings, Status cluster) {
        // If all sources stop, windows should wait for them as for a lagging partition. That wait starts only when a
        // window is due, so add a window and the grace.
        Duration wanted = settings.maxHold().plus(settings.grace()).plusMillis(cluster.windowMs());
        return Duration.ofMillis(Math.clamp(wanted.toMillis(), 5 * RENEWAL.toMillis(), MAX_TIMEOUT.toMillis()));
    }

    boolean hasRegistered() {
        return last != null;
    }

    /** Tells whether the group is sending a restored cluster what its backup lacks, as of the last mark. */
    boolean isReplaying() {
        Receipt receipt = last;
        return receipt != null && receipt.replaying();
    }

    /** Returns the cluster's own grace, or zero before the first mark. */
    Duration clusterGrace() {
        Receipt receipt = last;
        return Duration.ofMillis(receipt == null ? 0 : receipt.graceMs());
    }

    /** Tells whether the writer is registered, and has missed its renewal. */
    synchronized boolean isOverdue() {
        return last != null && !hasEnded && System.nanoTime() - renewAtNanos >= 0;
    }

    /** Repeats the last mark, so that the writer's time-out begins anew. */
    synchronized void renew(Status cluster) {
        if (isOverdue()) {
            markAt(cluster.windowOf(sentMark), /* isCaughtUp= */ false, cluster);
        }
    }

    /**
     * Says that the windows before {@code window} may close. It may be called often, since it asks the cluster only if that can make
     * a difference.
     *
     * @param isCaughtUp whether every partition has just been read to its end
     */
    public synchronized void markAt(long window, boolean isCaughtUp, Status cluster) {
        long mark = cluster.startOf(window);
        // Outside a replay marks are not stored. So if a window that the mark allows is overdue, send it again, since a
        // new coordinator may not know it.
        boolean isNeeded = !isReplaying()
                && cluster.dueWindow() != null
                && cluster.firstOpenWindow() != null
                && cluster.firstOpenWindow() < Math.min(window, cluster.dueWindow() + 1);
        if (mark <= sentMark && !isNeeded && !hasEnded && System.nanoTime() - renewAtNanos < 0) {
            return;
        }
        Receipt receipt = isCaughtUp && isReplaying()
                ? client.writers().markAsCaughtUp(name, mark, timeout)
                : client.writers().markAsSole(name, mark, timeout);
        if (last == null) {
            // Release the hold that a source of release 0.4.0 may have left, since nothing would ever move it on.
            client.releaseHold(earlierHold);
            if (receipt.awaitingSenders()) {
                LOG.info(
                        "Registered as the writer {}. This restored cluster closes no window until an admin runs 'windlass replay'",
                        name);
            }
        } else if (!hasEnded && receipt.promisedFromWindow() != last.promisedFromWindow()) {
            LOG.warn(
                    "Windows had stopped waiting for this group. Its links before window {} are late",
                    receipt.promisedFromWindow());
        }
        last = receipt;
        hasEnded = false;
        sentMark = mark;
        renewAtNanos = System.nanoTime() + RENEWAL.toNanos();
    }

    /**
     * Says that the group has nothing more to replay, and that its links end in {@code window}. That ends the writer until its next
     * mark. While the cluster still waits for an admin to confirm the senders, the writer stays, so that the admin sees it.
     */
    synchronized void restAt(long window, Status cluster) {
        if (!hasEnded || cluster.startOf(window) > sentMark) {
            markAt(window, /* isCaughtUp= */ true, cluster);
        } else if (System.nanoTime() - renewAtNanos < 0) {
            return;
        }
        if (last != null && !last.awaitingSenders()) {
            // End the writer on every call, since another source may have registered it again and then failed.
            hasEnded = true;
            client.writers().end(name);
            renewAtNanos = System.nanoTime() + RENEWAL.toNanos();
        }
    }

    /**
     * Unregisters the named writer that this group had for an earlier, deleted topic of the same name. Call it once
     * the present writer is registered, so that no window closes between the two. The earlier writer is found
     * through a stored key, since a topic of another Kafka cluster may have the same name and group. It also lets later sources
     * find this one as the {@link LeftWriter}.
     */
    void succeed(SourceTopic topics, LastingKeys keys) throws InterruptedException {
        if (hasSucceeded) {
            return;
        }
        String key = LastingKeys.prefixOf(topics.kafkaId(), commits.topic(), commits.group()) + "writer";
        Turn earlier = keys.get(key);
        if (!earlier.memo().equals(name)) {
            // Check that our topic still exists. Otherwise the stored writer may be the newer one, and must not be
            // ended.
            topics.requireSameTopic(commits);
            if (earlier.number() > 0) {
                client.writers().end(earlier.memo());
            }
            keys.offer(key, new Turn(earlier.number() + 1, name));
        }
        left.store(name, keys);
        hasSucceeded = true;
    }
}
