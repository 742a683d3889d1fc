package dev.windlass.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends all of a program's small lookups to one node, one after the other and without waiting for their replies. That costs a node
 * far less than a request for each. {@link WindlassClient#lookupAsync} uses one. Any thread may call it.
 *
 * <p>It switches to the next node when its node ends the connection, says "try again", or is silent for longer than usual. The
 * lookups that are under way are then sent to the new node too, and the first answer counts. A connection to that next node is kept
 * ready. If the whole cluster is slow it must not get everything twice, so only a few of a silent node's lookups are sent again
 * until another node has answered some.
 *
 * <p>It also leaves a node that answers slowly, as when failures have brought that node too many clients. While its node is slow, a
 * lookup is now and then also sent to the next node as a <em>trial</em>. The pipeline switches once that node has been far quicker
 * several times in a row.
 *
 * <p>A node of another cluster is left too, and its answers never count. If most nodes are such strangers, the cluster has been
 * replaced, and the lookup fails.
 */
public final class LookupPipeline implements AutoCloseable {
    private static final long WATCH_MILLIS = 2;

    /**
     * A node counts as silent only after at least this long. A healthy one may take 10 to 20 ms, if it has to ask a standby because
     * another node is paused.
     */
    private static final long LEAST_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final int SILENT_AFTER_USUAL_TIMES = 4;

    /** The usual time of a reply is a moving average over about this many replies. */
    private static final int USUAL_WEIGHT = 256;

    /** A lookup waits for a silent node for at most a third of its deadline, before it is sent to another. */
    private static final int PARTS_OF_DEADLINE = 3;

    /** A node counts as slow if its usual reply takes longer than this. A healthy but busy node takes about a quarter of that. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /**
     * The time between two trial lookups at the next node. A series of trials then outlasts the work at a window's end, which
     * briefly slows every busy node.
     */
    private static final long TRIAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final int TRIALS_TO_WIN = 5;
    private static final int TIMES_QUICKER_TO_WIN = 3;

    private static final long DEAD_AFTER_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int RETRY_DOUBLINGS = 8;
    private static final int FIRST_HANDED_ON = 16;
    private static final int MOST_LINES = 4;
    private static final int MOST_UNDER_WAY = 100_000;
    private static final int TOO_MANY = 429;

    private final Supplier<List<URI>> nodes;
    private final Login login;
    private final OwnCluster ownCluster;
    private final Map<URI, Line> lines = new HashMap<>();
    private final Map<URI, Long> endedAtNanos = new HashMap<>();
    private final Queue<PendingLookup> byDeadline = new PriorityQueue<>(earliest(lookup -> lookup.deadlineNanos));
    private final Queue<PendingLookup> toRetry = new PriorityQueue<>(earliest(lookup -> lookup.retryAtNanos));
    private final LongAdder underWay = new LongAdder();
    private final LongAdder repeats = new LongAdder();
    private @Nullable Line current;
    private @Nullable URI lastChosen;
    private long usualNanos;
    private long triedAtNanos = System.nanoTime();
    private int trialsWon;

    /** When the most recent of the lookups that have been answered was sent. */
    private long lastAnsweredWasSentAtNanos = System.nanoTime();

    private String lastFailure = "no node has answered";
    private boolean isWatched;
    private boolean isClosed;

    /**
     * {@code nodes} supplies the nodes' HTTP addresses, in the order in which to try them. No connection is made until the first
     * lookup.
     */
    public LookupPipeline(Supplier<List<URI>> nodes, Login login) {
        this(nodes, login, new OwnCluster());
    }

    LookupPipeline(Supplier<List<URI>> nodes, Login login, OwnCluster ownCluster) {
        this.ownCluster = ownCluster;
        this.nodes = nodes;
        this.login = login;
    }

    /** See {@link WindlassClient#lookupAsync}. */
    public CompletableFuture<LatestAccounts> lookUp(List<String> ids, Duration deadline) {
        PendingLookup lookup = new PendingLookup(ids, deadline);
        if (underWay.sum() >= MOST_UNDER_WAY) {
            lookup.fail(TOO_MANY, "This client has " + MOST_UNDER_WAY + " lookups under way");
        } else if (begin(lookup)) {
            underWay.increment();
            var _ = lookup.answer.whenComplete((_, _) -> underWay.decrement());
        } else {
            lookup.fail(WindlassException.NO_ANSWER, "The client is closed");
        }
        return lookup.answer;
    }

    /** Returns how often a lookup has been sent again, after a refusal or a failure. */
    public long repeats() {
        return repeats.sum();
    }

    @Override
    public void close() {
        List<PendingLookup> left;
        synchronized (this) {
            isClosed = true;
            lines.values().forEach(line -> line.connection.close());
            left = List.copyOf(byDeadline);
            byDeadline.clear();
            notifyAll();
        }
        left.forEach(lookup -> lookup.fail(WindlassException.NO_ANSWER, "The client is closed"));
    }

    private synchronized boolean begin(PendingLookup lookup) {
        if (isClosed) {
            return false;
        }
        if (!isWatched) {
            isWatched = true;
            Thread.ofPlatform().name("windlass-lookups").daemon().start(this::watch);
        }
        if (byDeadline.isEmpty()) {
            notifyAll();
        }
        byDeadline.add(lookup);
        send(lookup);
        return true;
    }

    private void send(PendingLookup lookup) {
        if (current == null) {
            turnToNextNode();
        }
        if (current != null) {
            current.send(lookup, /* isTrial= */ false);
            tryNextNodeIfSlow(lookup);
        } else {
            retryLater(lookup);
        }
    }

    private void tryNextNodeIfSlow(PendingLookup lookup) {
        if (usualNanos < SLOW_NANOS) {
            trialsWon = 0;
        } else if (System.nanoTime() - triedAtNanos >= TRIAL_GAP_NANOS) {
            triedAtNanos = System.nanoTime();
            Line spare = lineAfter(lastChosen);
            if (spare != null && spare.sent.isEmpty()) {
                spare.send(lookup, /* isTrial= */ true);
            }
        }
    }

    private void judgeTrial(boolean hasValues, long nanos) {
        trialsWon = hasValues && TIMES_QUICKER_TO_WIN * nanos < usualNanos ? trialsWon + 1 : 0;
        if (trialsWon == TRIALS_TO_WIN) {
            usualNanos = nanos;
            turnToNextNode();
        }
    }

    private void retryLater(PendingLookup lookup) {
        lookup.retryAtNanos = System.nanoTime() + (FIRST_RETRY_NANOS << Math.min(lookup.refusals++, RETRY_DOUBLINGS));
        toRetry.add(lookup);
    }

    /** Switches to the next node that is neither silent nor has just failed. If there is none, it stays with the present one. */
    private void turnToNextNode() {
        Line next = lineAfter(lastChosen);
        if (next != null) {
            current = next;
            trialsWon = 0;
            lastChosen = next.node;
            Line spare = lineAfter(lastChosen);
            lines.values().stream()
                    .filter(line -> lines.size() > MOST_LINES && line.sent.isEmpty())
                    .filter(line -> !line.equals(next) && !line.equals(spare))
                    .forEach(line -> line.connection.close());
        }
    }

    /**
     * Returns a connection to the first node after {@code node} that is not silent and has not just failed, and opens it if need be.
     * Returns null if there is none.
     */
    private @Nullable Line lineAfter(@Nullable URI node) {
        List<URI> all = nodes.get();
        int start = node == null ? 0 : all.indexOf(node) + 1;
        long now = System.nanoTime();
        for (int step = 0; step < all.size() && !isClosed; step++) {
            URI candidate = all.get((start + step) % all.size());
            Line line = lines.get(candidate);
            if (line != null && !line.isSilent && !line.equals(current)) {
                return line;
            }
            if (line == null && now - endedAtNanos.getOrDefault(candidate, now - RECONNECT_NANOS) >= RECONNECT_NANOS) {
                return open(candidate);
            }
        }
        return null;
    }

    private Line open(URI node) {
        Line line = new Line(node);
        lines.put(node, line);
        line.connection.start();
        return line;
    }

    private void watch() {
        try {
            for (List<PendingLookup> expired = awaitExpired(); expired != null; expired = awaitExpired()) {
                expired.forEach(lookup -> lookup.fail(
                        WindlassException.NO_ANSWER,
                        "No answer within the deadline. The last failure: " + lastFailure()));
                Thread.sleep(WATCH_MILLIS);
            }
        } catch (InterruptedException _) {
            close();
        }
    }

    private synchronized String lastFailure() {
        return lastFailure;
    }

    /**
     * Sends the lookups that are due for a retry, and returns those whose deadline has passed. Returns null once the pipeline is
     * closed.
     */
    private synchronized @Nullable List<PendingLookup> awaitExpired() throws InterruptedException {
        while (byDeadline.isEmpty() && !isClosed) {
            wait();
        }
        if (isClosed) {
            return null;
        }
        long now = System.nanoTime();
        List.copyOf(lines.values()).forEach(line -> line.leaveIfSilent(now));
        while (!toRetry.isEmpty() && toRetry.element().retryAtNanos - now <= 0) {
            sendAgain(toRetry.remove());
        }
        List<PendingLookup> expired = new ArrayList<>();
        while (!byDeadline.isEmpty()
                && (byDeadline.element().answer.isDone() || byDeadline.element().deadlineNanos - now <= 0)) {
            PendingLookup first = byDeadline.remove();
            if (!first.answer.isDone()) {
                expired.add(first);
            }
        }
        return expired;
    }

    private void sendAgain(PendingLookup lookup) {
        if (!lookup.answer.isDone()) {
            repeats.increment();
            send(lookup);
        }
    }

    private static Comparator<PendingLookup> earliest(ToLongFunction<PendingLookup> nanos) {
        return (one, other) -> Long.signum(nanos.applyAsLong(one) - nanos.applyAsLong(other));
    }

    private record Sent(PendingLookup lookup, long nanos, boolean isTrial) {}

    /** One connection to a node, and the lookups that await a reply on it. The pipeline's lock guards its fields. */
    private final class Line implements RespLine.Listener {
        final URI node;
        final RespLine connection;
        final Queue<Sent> sent = new ArrayDeque<>();
        boolean isSilent;
        private long silentSinceNanos;
        private boolean isGreeted;
        private long heardAtNanos = System.nanoTime();

        /** How many of the oldest lookups in {@link #sent} have also been sent to another node. */
        private int handedOn;

        /** The cluster that the node has named in its greeting. Only the connection's reading thread uses this and the next field. */
        private @Nullable String cluster;

        /** The node's reason for refusing the token, if it has. Later lookups report this, since their own errors say less. */
        private @Nullable WindlassException refusalOfToken;

        Line(URI node) {
            this.node = node;
            this.connection = new RespLine(node, login, this);
        }

        void send(PendingLookup lookup, boolean isTrial) {
            sent.add(new Sent(lookup, System.nanoTime(), isTrial));
            connection.send(lookup.command);
        }

        void leaveIfSilent(long now) {
            Sent oldest = sent.peek();
            long silence = oldest == null ? 0 : Math.min(now - oldest.nanos, now - heardAtNanos);
            if (silence > DEAD_AFTER_NANOS) {
                connection.close();
            }
            long limit = Math.max(LEAST_SILENCE_NANOS, SILENT_AFTER_USUAL_TIMES * usualNanos);
            if (oldest == null || silence < Math.min(limit, oldest.lookup.patienceNanos / PARTS_OF_DEADLINE)) {
                return;
            }
            silentSinceNanos = isSilent ? silentSinceNanos : now;
            isSilent = true;
            lastFailure = node + " is silent";
            if (equals(current)) {
                turnToNextNode();
            }
            int due = lastAnsweredWasSentAtNanos - silentSinceNanos >= 0
                    ? sent.size()
                    : Math.min(sent.size(), FIRST_HANDED_ON);
            if (!equals(current) && handedOn < due) {
                List<Sent> further = sent.stream().limit(due).skip(handedOn).toList();
                handedOn = due;
                further.forEach(each -> sendAgain(each.lookup));
            }
        }

        @Override
        public void onGreeting(String named) {
            cluster = named;
            var _ = takeReply(/* hasValues= */ false);
        }

        @Override
        public void onValues(byte[] values, int length) {
            WindlassException asStranger = refusalAsStranger();
            Reply reply = takeReply(/* hasValues= */ asStranger == null);
            if (reply == null || reply.lookup.answer.isDone()) {
                return;
            }
            if (asStranger == null) {
                reply.lookup.take(values, length);
            } else {
                passOver(reply, asStranger);
            }
        }

        @Override
        public void onError(String text) {
            Reply reply = takeReply(/* hasValues= */ false);
            boolean mayPass = text.startsWith("TRYAGAIN");
            WindlassException asStranger = refusalAsStranger();
            if (reply == null) {
                refusalOfToken = PendingLookup.failureOf(text);
                if (mayPass) {
                    throw new IllegalStateException(text);
                }
            } else if (asStranger != null) {
                passOver(reply, asStranger);
            } else if (mayPass) {
                askElsewhere(reply, text);
            } else {
                reply.lookup.answer.completeExceptionally(PendingLookup.failureOf(text));
            }
        }

        /** Returns why this node seems to be of another cluster, or null. A secured one refuses the token before it names itself. */
        private @Nullable WindlassException refusalAsStranger() {
            if (cluster == null) {
                return refusalOfToken;
            }
            return ownCluster.admits(cluster) ? null : OwnCluster.refusalOf(node, "This is cluster " + cluster);
        }

        private void passOver(Reply reply, WindlassException refusal) {
            synchronized (LookupPipeline.this) {
                if (2 * reply.lookup.countStranger(node) <= nodes.get().size()) {
                    askElsewhere(reply, String.valueOf(refusal.getMessage()));
                    return;
                }
            }
            reply.lookup.answer.completeExceptionally(refusal);
        }

        private void askElsewhere(Reply reply, String reason) {
            synchronized (LookupPipeline.this) {
                lastFailure = node + ": " + reason;
                if (equals(current)) {
                    turnToNextNode();
                }
                if (!reply.isElsewhereToo) {
                    retryLater(reply.lookup);
                }
            }
        }

        private record Reply(PendingLookup lookup, boolean isElsewhereToo) {}

        /** Matches a reply that has arrived to its lookup. Returns null for the connection's first reply, which answers the greeting. */
        private @Nullable Reply takeReply(boolean hasValues) {
            synchronized (LookupPipeline.this) {
                heardAtNanos = System.nanoTime();
                isSilent = false;
                if (!isGreeted) {
                    isGreeted = true;
                    return null;
                }
                Sent first = sent.remove();
                Reply reply = new Reply(first.lookup, handedOn > 0 || first.isTrial);
                if (hasValues && first.nanos - lastAnsweredWasSentAtNanos > 0) {
                    lastAnsweredWasSentAtNanos = first.nanos;
                }
                if (handedOn > 0) {
                    handedOn--;
                } else if (first.isTrial) {
                    judgeTrial(hasValues, heardAtNanos - first.nanos);
                } else if (hasValues && equals(current)) {
                    usualNanos += (heardAtNanos - first.nanos - usualNanos) / USUAL_WEIGHT;
                }
                return reply;
            }
        }

        @Override
        public void onEnd(String reason) {
            synchronized (LookupPipeline.this) {
                lines.remove(node);
                endedAtNanos.put(node, System.nanoTime());
                lastFailure = node + ", on its port for the Redis protocol: " + reason;
                current = equals(current) ? null : current;
                sent.stream().skip(handedOn).toList().forEach(each -> sendAgain(each.lookup));
            }
        }
    }
}
