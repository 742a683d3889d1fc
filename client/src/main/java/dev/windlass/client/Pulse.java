package dev.windlass.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Tells a node that has stopped from one that is only making a call wait, long before the call's time-out. A node that has sent this client
 * nothing for a while is asked for {@code /live}. Sending every slow call twice instead would double the load of a cluster that is slow
 * from load. Safe for use by many threads, and its moments are those of {@link System#nanoTime}.
 */
final class Pulse {
    private static final long LEAST_QUIET_NANOS = Duration.ofMillis(100).toNanos();

    /**
     * The reply time that is assumed at first. It is long, since the network may be slow until replies show
     * otherwise.
     */
    private static final long FIRST_USUAL_NANOS = Duration.ofMillis(250).toNanos();

    private static final int REPLIES_AVERAGED = 8;
    private static final int QUIETS_PER_PROBE = 2;
    private static final int QUIETS_PER_ATTEMPT = 10;

    private static final class Heard {
        long atNanos;
        long probedAtNanos;
        boolean isBeingProbed;

        Heard(long atNanos) {
            this.atNanos = atNanos;
        }
    }

    private final Predicate<URI> answers;
    private final Map<URI, Heard> heard = new HashMap<>();
    private long usualNanos = FIRST_USUAL_NANOS;

    /** {@code answers} asks a node, and waits for the outcome. */
    Pulse(Predicate<URI> answers) {
        this.answers = answers;
    }

    synchronized void noteReply(URI node, long sentNanos) {
        long now = System.nanoTime();
        heard.computeIfAbsent(node, _ -> new Heard(now)).atNanos = now;
        // Cap each reply's effect on the average, so that one failover does not make the client slow to notice the
        // next.
        usualNanos += (Math.min(now - sentNanos, 2 * quietNanos()) - usualNanos) / REPLIES_AVERAGED;
    }

    /**
     * Returns when to give up a call that has been waiting since a moment. Ask again then.
     *
     * @param doublings how often the call has been given up already
     */
    synchronized long deadline(URI node, long sinceNanos, int doublings) {
        long now = System.nanoTime();
        long quiet = quietNanos() << doublings;
        Heard known = heard.computeIfAbsent(node, _ -> new Heard(sinceNanos));
        long quietAt = (known.atNanos - sinceNanos > 0 ? known.atNanos : sinceNanos) + quiet;
        if (now - quietAt < 0) {
            return quietAt;
        }
        if (!known.isBeingProbed) {
            known.isBeingProbed = true;
            known.probedAtNanos = now;
            Thread.startVirtualThread(() -> noteProbed(known, answers.test(node)));
        }
        return known.probedAtNanos + QUIETS_PER_PROBE * quiet;
    }

    /**
     * Returns the longest that a batch waits at a node that still answers probes. There is a limit, since that node
     * may be cut off from the others.
     */
    synchronized long longestWaitNanos(int doublings) {
        return QUIETS_PER_ATTEMPT * (quietNanos() << doublings);
    }

    synchronized boolean isAlive(URI node) {
        Heard known = heard.get(node);
        return known != null && System.nanoTime() - known.atNanos < QUIETS_PER_PROBE * quietNanos();
    }

    private long quietNanos() {
        return Math.max(LEAST_QUIET_NANOS, 2 * usualNanos);
    }

    private synchronized void noteProbed(Heard known, boolean answered) {
        known.isBeingProbed = false;
        known.atNanos = answered ? System.nanoTime() : known.atNanos;
    }
}
