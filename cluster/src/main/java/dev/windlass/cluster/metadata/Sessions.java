package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.engine.health.Backoff;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a working session whenever a request needs one. It tries the voters in turn without waiting for an earlier try
 * to fail, so a paused voter costs one step and not a time-out. All its state belongs to one thread.
 *
 * <p>A voter returns to its own server as soon as that works again. It may be the coordinator, whose lease would
 * otherwise run out when the other voter falls silent. A voter that the coordinator has found slow, or counts as down,
 * is used only if no other answers.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks and timers only hand tasks to that thread.
final class Sessions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);
    private static final Duration STEP = Duration.ofMillis(100);
    /** While no voter works, a whole cluster tries about this often, so that it does not crowd out their election. */
    private static final int CLUSTER_TRIES_PER_SECOND = 1_000;

    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(3);
    /** How long a retired session stays open for the answers that it still owes, which also tell how late the voters are. */
    private static final Duration LINGER = Duration.ofSeconds(3);

    private static final long FIRST_HOMING_MILLIS = 250;
    private static final long MAX_HOMING_MILLIS = 16_000;

    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("metadata").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final NodeConfig config;
    private final Strain strain;
    /** The voter to try first: this node's own, if it has one. The other nodes are spread evenly over the voters. */
    private final int home;

    /** The longer pause between tries that replaces {@link #STEP} once every voter has been tried. */
    private final Duration slowStep;

    private final Backoff homing = new Backoff(
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            FIRST_HOMING_MILLIS,
            MAX_HOMING_MILLIS,
            MAX_HOMING_MILLIS);
    private final Set<Session> unclosed = new HashSet<>();
    private final Map<Integer, Session> openingByVoter = new HashMap<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private @Nullable Session current;
    private int nextVoter;
    private int tries;
    private boolean searching;
    private boolean currentIsLastResort;

    Sessions(NodeConfig config, Strain strain) {
        this.config = config;
        this.strain = strain;
        this.home = config.id() % config.voters().size();
        this.nextVoter = home;
        Duration share = Duration.ofSeconds(config.nodes().size()).dividedBy(CLUSTER_TRIES_PER_SECOND);
        this.slowStep = config.isVoter() || share.compareTo(STEP) < 0 ? STEP : share;
    }

    /** Gives {@code action} a session, unless {@code request} is over before there is one. */
    void acquire(Future<?> request, Consumer<Session> action) {
        thread.execute(() -> {
            waiters.add(new Waiter(request, action));
            serveWaiters();
        });
    }

    void after(Duration delay, Runnable task) {
        thread.schedule(task, delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        thread.execute(() -> {
            List.copyOf(unclosed).forEach(this::discard);
            thread.shutdownNow();
        });
    }

    private void serveWaiters() {
        waiters.removeIf(waiter -> waiter.request.isDone());
        if (current != null && !currentIsLastResort && isShunned(current.voter())) {
            current.retire();
        }
        Session session = usableSession();
        if (session != null) {
            while (!waiters.isEmpty()) {
                waiters.remove().action.accept(session);
            }
        } else if (!waiters.isEmpty() && !searching) {
            searching = true;
            tryNextVoter();
            int voters = config.voters().size();
            if (++tries % voters == 0) {
                strain.noteSilence();
            }
            after(strain.stretch(tries < voters ? STEP : slowStep), () -> {
                searching = false;
                serveWaiters();
            });
        }
    }

    private boolean isShunned(int voter) {
        return config.known().isSlow(voter)
                || (voter != config.id() && config.known().down().contains(voter));
    }

    private @Nullable Session usableSession() {
        return current == null || current.retired().isDone() ? null : current;
    }

    private void tryNextVoter() {
        List<NodeAddress> voters = config.voters();
        for (int i = 0; i < voters.size(); i++) {
            int voter = nextVoter % voters.size();
            nextVoter = (voter + 1) % voters.size();
            boolean shunned = tries < voters.size() && isShunned(voter);
            if (!shunned && !openingByVoter.containsKey(voter)) {
                open(voter, voters.get(voter));
                return;
            }
        }
    }

    private void open(int voter, NodeAddress address) {
        try {
            Session session = new Session(voter, address, config.identity());
            unclosed.add(session);
            openingByVoter.put(voter, session);
            session.opened().thenAcceptAsync(accepted -> onOpened(session, accepted), thread);
            after(strain.stretch(OPEN_TIMEOUT), () -> {
                if (session.opened().complete(false)) {
                    strain.noteSilence();
                }
            });
        } catch (IOException e) {
            LOG.warn("Could not open a socket to voter {}", voter, e);
        }
    }

    private void onOpened(Session session, boolean accepted) {
        openingByVoter.remove(session.voter());
        Session other = usableSession();
        boolean isOwn = config.isVoter() && session.voter() == home;
        if (!accepted || (other != null && !isOwn)) {
            discard(session);
            return;
        }
        if (other != null) {
            other.retire();
        }
        if (config.isVoter() && !isOwn) {
            tryHomeWhileUsing(session);
        }
        current = session;
        currentIsLastResort = isShunned(session.voter());
        tries = 0;
        nextVoter = home;
        session.retired().thenRun(() -> after(strain.stretch(LINGER), () -> discard(session)));
        serveWaiters();
    }

    private void tryHomeWhileUsing(Session away) {
        after(Duration.ofMillis(homing.fail()), () -> {
            List<NodeAddress> voters = config.voters();
            if (!away.retired().isDone() && home < voters.size()) {
                if (!openingByVoter.containsKey(home) && !isShunned(home)) {
                    open(home, voters.get(home));
                }
                tryHomeWhileUsing(away);
            }
        });
    }

    private void discard(Session session) {
        if (unclosed.remove(session)) {
            session.close();
        }
    }

    private record Waiter(Future<?> request, Consumer<Session> action) {}
}
