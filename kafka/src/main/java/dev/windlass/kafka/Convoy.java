package dev.windlass.kafka;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.kafka.Readers.Reader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the groups of a restored cluster together. It is on the manual clock, where marks hold nothing, so one group would close the
 * windows of the others' links. Each therefore stores {@code FIRST_OPEN_WINDOW/IS_IDLE}, and closes no window that another needs.
 * One that the backup lists needs the first, until it has started.
 */
final class Convoy {
    private static final Logger LOG = LoggerFactory.getLogger(Convoy.class);
    private static final String KEY = "pace";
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

    private final Keys keys;
    private final String topicId;

    /** By their prefixes, each with the window that it needs before it has stored any. */
    private final Map<String, Reader> groups = new HashMap<>();

    private boolean knowsBackup;
    private int listed;
    private long dueNanos = System.nanoTime();
    private Wait wait = Wait.NONE;
    private long waitSinceNanos;
    private boolean hasWarned;

    Convoy(Keys keys, Commits commits) {
        this.keys = keys;
        topicId = commits.topicId();
    }

    /** Takes the first window that this group needs, and returns the window before which it may close all now. */
    long limit(long own, boolean isIdle, Status cluster) {
        long firstOpen = Objects.requireNonNull(cluster.firstOpenWindow());
        if (!cluster.restored()) {
            return own;
        }
        if (!cluster.ready() || System.nanoTime() - dueNanos < 0) {
            return firstOpen;
        }
        store(own, isIdle);
        Wait slowest = own > firstOpen ? slowestOther(firstOpen) : Wait.NONE;
        note(slowest.window() < own ? slowest : Wait.NONE, cluster);
        dueNanos = System.nanoTime() + INTERVAL.toNanos();
        return Math.min(own, slowest.window());
    }

    /** A source that has just started knows less than the one before it did. */
    private void store(long window, boolean isIdle) {
        Turn stored = keys.get(keys.prefix() + KEY);
        String memo = Math.max(window, Pace.of(stored, window).window()) + "/" + isIdle;
        if (!memo.equals(stored.memo())) {
            keys.offer(keys.prefix() + KEY, new Turn(stored.number() + 1, memo));
        }
    }

    private Wait slowestOther(long firstOpen) {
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
            // Another group of this topic has been replaced by this one.
            if (!group.writer().endsWith("." + topicId)) {
                Pace pace = Pace.of(keys.get(group.prefix() + KEY), group.number());
                // Whoever has closed a group's window has given up on it.
                if (!pace.isIdle() && pace.window() >= firstOpen && pace.window() < slowest.window()) {
                    slowest = new Wait(group.writer(), pace.window());
                }
            }
        }
        return slowest;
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
