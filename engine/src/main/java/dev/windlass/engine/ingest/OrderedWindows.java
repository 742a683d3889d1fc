package dev.windlass.engine.ingest;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Progress;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Chooses the windows of ordered submissions. All that it remembers follows from the input that is not published. */
final class OrderedWindows {
    /** A node's clock that is more than this ahead of the cluster's time is taken to be wrong, and not just more up to date. */
    private static final long MAX_LEAD_MILLIS = 10_000;

    /**
     * If the clocks leave the cluster's time in doubt by up to this much, the later time is used. At worst, a change
     * then shows that much later.
     */
    private static final long MAX_DOUBT_MILLIS = 300_000;

    /** A jump of most voters' clocks is in the directives after this long. */
    private static final long NEWS_MILLIS = 3_000;

    private final NodeContext node;
    private final Timeout sinceOwnJump;
    private final NavigableSet<Long> covering = new TreeSet<>();
    private long lastOfOthers;
    private long ownLead;

    OrderedWindows(NodeContext node) {
        this.node = node;
        this.sinceOwnJump = new Timeout(node.fibers()::now);
    }

    /**
     * Refuses an ordered submission while the clocks have jumped and it is unclear which time is right. By the old time
     * it might show in the past, and by the new one it might hold back all later submissions for years.
     */
    void requireKnownPresent(Submission submission) {
        if (!Submission.isOrdered(submission.key())
                || Submission.isCovering(submission.key())
                || node.view().progress().clock() != ClockMode.WALL) {
            return;
        }
        long heard = node.view().clusterTime();
        long lead = node.platform().scheduler().wallMillis() - heard;
        if (lead > MAX_LEAD_MILLIS && (ownLead <= MAX_LEAD_MILLIS || lead > ownLead + MAX_LEAD_MILLIS)) {
            sinceOwnJump.restart();
        }
        ownLead = lead;
        if (node.view().latestTime() > heard + MAX_DOUBT_MILLIS
                || (lead > MAX_LEAD_MILLIS && sinceOwnJump.isWithin(NEWS_MILLIS))) {
            throw EngineException.unavailable(
                    "The voters' clocks have jumped or disagree, so this change cannot be dated yet. If this lasts, set them right");
        }
    }

    long windowFor(Submission ordered) {
        Progress progress = node.view().progress();
        long earliest = Math.max(progress.firstOpen(), ordered.notBefore());
        if (Submission.isCovering(ordered.key())) {
            return covering.isEmpty() ? earliest : Math.max(earliest, covering.getLast());
        }
        long present = progress.clock() == ClockMode.WALL ? node.settings().windowOf(presentTime()) : 0;
        return Math.max(earliest, Math.max(present, lastOfOthers));
    }

    /** Notes the window that a submission has got. One that is not ordered does not count. */
    void note(String key, long window) {
        if (Submission.isCovering(key)) {
            noteCovering(window);
        } else if (Submission.isOrdered(key)) {
            lastOfOthers = Math.max(lastOfOthers, window);
        }
    }

    void noteCovering(long window) {
        covering.headSet(node.view().progress().published(), true).clear();
        covering.add(window);
    }

    /** Returns the first window with covering input that is not published, or else {@link Long#MAX_VALUE}. */
    long firstCovering() {
        Long first = covering.higher(node.view().progress().published());
        return first == null ? Long.MAX_VALUE : first;
    }

    /**
     * Returns the best guess at the present time. The cluster's time as a node has heard it lags by what the messages took, and a
     * window may have ended in between.
     */
    private long presentTime() {
        long heard = node.view().clusterTime();
        long own = node.platform().scheduler().wallMillis();
        long latest = Math.clamp(node.view().latestTime(), heard, heard + MAX_DOUBT_MILLIS);
        return own <= heard + MAX_LEAD_MILLIS ? Math.max(own, latest) : latest;
    }
}
