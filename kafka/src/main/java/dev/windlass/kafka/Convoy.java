package dev.windlass.kafka;

import dev.windlass.client.BackupClient;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.Writers;
import dev.windlass.kafka.Readers.Reader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the groups of a restored cluster together. It is on the manual clock, where marks hold nothing, so one group would close the
 * windows of the others' links. Each therefore stores {@code FIRST_OPEN_WINDOW/IS_IDLE}, and closes no window that another needs.
 * One that the backup lists needs the first, until it has started. A running {@code ingest} needs that of its writer's mark.
 */
public final class Convoy {
    /** The writer of an {@code ingest} that began on the manual clock has such a name. */
    public static final String INGEST_WRITER_PREFIX = "ingest-on-manual-clock-";

    private static final Logger LOG = LoggerFactory.getLogger(Convoy.class);
    private static final String KEY = "pace";

    /** Its turn is the window before which a group has let all close while it was idle. */
    private static final String LEAVE_KEY = "leave";

    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration WAIT_WORTH_A_WARNING = Duration.ofSeconds(30);

    private record Pace(long window, boolean isIdle) {
        static Pace of(Turn stored, long firstWindow) {
            String[] words = stored.memo().split("/", -1);
            return stored.number() == 0
                    ? new Pace(firstWindow, false)
                    : new Pace(Long.parseLong(words[0]), Boolean.parseBoolean(words[1]));
        }
    }

    /** A group, and the first window that it keeps open. */
    private record Wait(String writer, long window) {
        static final Wait NONE = new Wait("", Long.MAX_VALUE);
    }

    /**
     * How far an idle group lets windows close. Its word counts only for windows that were asked for before it last looked at its topic.
     *
     * @param turn its key's, when the window {@code asked} was
     */
    private record Leave(long granted, long asked, long turn) {
        /** The look behind the very next turn may have begun earlier. */
        Leave renewed(long wanted, long turnNow) {
            return turnNow - turn >= 2 ? new Leave(asked, wanted, turnNow) : this;
        }
    }

    private final Keys keys;
    private final BackupClient backups;
    private final Writers writers;
    private final Map<String, Leave> leaves = new HashMap<>();

    /** By their prefixes, each with the window that it needs before it has stored any. */
    private final Map<String, Reader> groups = new HashMap<>();

    private boolean knowsBackup;
    private boolean mayMissGroups;
    private boolean hasAskedForGroups;
    private int listed;
    private long dueNanos = System.nanoTime();
    private Wait wait = Wait.NONE;
    private long waitSinceNanos;
    private boolean hasWarned;

    Convoy(Keys keys, WindlassClient client, boolean mayMissGroups) {
        this.backups = client.backups();
        this.writers = client.writers();
        this.mayMissGroups = mayMissGroups;
        this.keys = keys;
    }

    /** Returns one for a writer that is no group, and only asks for its {@link #limit}. */
    public static Convoy followedBy(String writer, WindlassClient client) {
        return new Convoy(
                new Keys(client, Keys.prefixOf(writer), writer, /* tag= */ null), client, /* mayMissGroups= */ false);
    }

    /** Takes the first window that this group needs, and hands on the window before which it may close all now. Its mark must be there already. */
    void advance(long own, boolean isIdle, Status cluster, LongConsumer closeBefore) {
        if (!cluster.restored()) {
            closeBefore.accept(own);
        } else if (System.nanoTime() - dueNanos >= 0 && !Beginning.mayBeRestoring(cluster, backups)) {
            if (cluster.ready()) {
                // Before any window closes by it, or the others would take this group for given up.
                store(own, isIdle);
            }
            closeBefore.accept(passedByIngests(limit(own, cluster), cluster));
            if (!cluster.ready()) {
                storeIfTaken(own, isIdle);
            }
            dueNanos = System.nanoTime() + INTERVAL.toNanos();
        }
    }

    /** A full cluster may take no key until a window has closed. The group's mark speaks for it meanwhile. */
    private void storeIfTaken(long window, boolean isIdle) {
        try {
            store(window, isIdle);
        } catch (WindlassException e) {
            // A source joins its group only after a whole look, and a full cluster needs it to.
            if (e.status() != WindlassException.NO_ANSWER) {
                throw e;
            }
        }
    }

    /** Returns the first window that any group of a restored cluster needs, or else one's own. */
    public long limit(long own, Status cluster) {
        long firstOpen = Objects.requireNonNull(cluster.firstOpenWindow());
        if (own > firstOpen && awaitsUnlistedGroups(firstOpen)) {
            return firstOpen;
        }
        Wait slowest = own > firstOpen ? slowestOther(own, firstOpen, cluster) : Wait.NONE;
        note(slowest.window() < own ? slowest : Wait.NONE, cluster);
        return Math.min(own, slowest.window());
    }

    /** Files that do not fit in open windows need the groups to run beside them. */
    private long passedByIngests(long wanted, Status cluster) {
        if (wanted <= Objects.requireNonNull(cluster.firstOpenWindow())) {
            return wanted;
        }
        return writers.list().stream()
                .filter(writer -> writer.name().startsWith(INGEST_WRITER_PREFIX))
                .mapToLong(writer -> cluster.windowOf(writer.mark()))
                .reduce(wanted, Math::min);
    }

    /**
     * If the backup lists no group, or not all, only an operator can tell that all groups and files have started. A closed window shows
     * that one has, or that an {@code ingest} has begun. Otherwise the listed groups hold the windows until the operator starts them.
     */
    private boolean awaitsUnlistedGroups(long firstOpen) {
        mayMissGroups = mayMissGroups
                && (keys.backedUp(keys.prefix()).memo().equals(Place.UNKNOWN)
                        || Readers.listed(keys::backedUp, 0).isEmpty())
                && hasClosedNone(firstOpen);
        if (mayMissGroups && !hasAskedForGroups) {
            hasAskedForGroups = true;
            LOG.warn(
                    "The cluster's backup lists no group, or not all, so this source closes no window that another group or a file may need."
                            + " Start all sources, send any files, and then run 'windlass go-live'. To stay on the manual clock, start one again with --from offsets instead");
        }
        return mayMissGroups;
    }

    private boolean hasClosedNone(long firstOpen) {
        return firstOpen <= Beginning.restoredWindow(backups).orElse(firstOpen) + 1;
    }

    /** A source that has just started knows less than the one before it did. */
    private void store(long window, boolean isIdle) {
        Turn stored = keys.get(keys.prefix() + KEY);
        String memo = Math.max(window, Pace.of(stored, window).window()) + "/" + isIdle;
        if (isIdle || !memo.equals(stored.memo())) {
            keys.offer(keys.prefix() + KEY, new Turn(stored.number() + 1, memo));
        }
    }

    private Wait slowestOther(long own, long firstOpen, Status cluster) {
        if (!knowsBackup) {
            Readers.listed(keys::backedUp, 0).forEach(group -> groups.put(group.prefix(), group));
            knowsBackup = true;
        }
        for (Reader group : Readers.listed(keys::get, listed)) {
            groups.putIfAbsent(group.prefix(), new Reader(group.prefix(), group.writer(), -1));
            listed++;
        }
        Wait slowest = Wait.NONE;
        for (Reader group : groups.values()) {
            long needed = group.prefix().equals(keys.prefix()) ? own : neededBy(group, own);
            if (needed < firstOpen) {
                needed = markedBy(group, cluster);
            }
            // Whoever has closed a group's window has given up on it.
            if (needed >= firstOpen && needed < slowest.window()) {
                slowest = new Wait(group.writer(), needed);
            }
        }
        return slowest;
    }

    /** Returns the window of a group's mark, or -1. */
    private long markedBy(Reader group, Status cluster) {
        return writers.list().stream()
                .filter(writer -> writer.name().equals(group.writer()))
                .mapToLong(writer -> cluster.windowOf(writer.mark()))
                .reduce(-1, Math::max);
    }

    private long neededBy(Reader group, long wanted) {
        Turn stored = keys.get(group.prefix() + KEY);
        Pace pace = Pace.of(stored, group.number());
        long passed =
                Math.max(pace.window(), keys.get(group.prefix() + LEAVE_KEY).number());
        if (!pace.isIdle()) {
            return passed;
        }
        Leave leave = leaves.getOrDefault(group.prefix(), new Leave(0, wanted, stored.number()))
                .renewed(wanted, stored.number());
        leaves.put(group.prefix(), leave);
        if (leave.granted() <= passed) {
            return passed;
        }
        // Stored before any window closes by it, or the others would take the group for given up.
        keys.offer(group.prefix() + LEAVE_KEY, new Turn(leave.granted(), ""));
        return leave.granted();
    }

    private void note(Wait current, Status cluster) {
        if (!current.equals(wait)) {
            wait = current;
            waitSinceNanos = System.nanoTime();
            hasWarned = false;
        } else if (!wait.equals(Wait.NONE)
                && !hasWarned
                && System.nanoTime() - waitSinceNanos > WAIT_WORTH_A_WARNING.toNanos()) {
            hasWarned = true;
            LOG.warn(
                    "Window {} of this restored cluster waits for {}. Start that group's sources. To go on without its links, post the time {} to /v1/watermark",
                    wait.window(),
                    wait.writer(),
                    cluster.startOf(wait.window() + 1));
        }
    }
}
