package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds, for one voter, the moments at which the office of coordinator may be claimed.
 *
 * <p>The coordinator rewrites the control record a few times a second, and a voter that sees it unchanged for longer
 * than a lease claims it. Judging by the record, and not by messages, means that two voters who cannot reach each other
 * do not depose each other in turn.
 *
 * <p>A coordinator that seems to have crashed is succeeded at once. So is one that has found itself slow or is set aside, or that was
 * {@linkplain Promptness always on time} and now shows no sign of life. It may live on, but its next write fails, and
 * readers never take its word for the latest window.
 *
 * <p>Only a voter that a majority of the voters answer may claim. One that reaches just the metadata store would keep
 * out those that can work.
 */
final class Vacancies {

    private static final long WATCH_MILLIS = 200;

    /**
     * While the control record keeps changing this often, a {@linkplain Metadata#glance cheap read that may be stale}
     * shows that its coordinator is alive. Only to show that it has stopped takes a read that the voters agree on. Such
     * reads were four fifths of the voters' writes in an idle cluster.
     */
    private static final long GLANCE_MILLIS = TimeLimits.RENEW_MILLIS + WATCH_MILLIS;

    /** A node that crashed longer ago may have started again. */
    private static final long RECENT_CRASH_MILLIS = 2 * TimeLimits.TAKEOVER_MILLIS;

    /**
     * The time between two voters' claims, lowest node number first. The metadata store tends to be led by a high one,
     * and one death should not hit both.
     */
    private static final long STAGGER_MILLIS = 100;

    /**
     * After an outage of the metadata store, a coordinator whose process shows signs of life gets this long to write
     * again.
     */
    private static final long REWRITE_MILLIS = 1_000;

    private static final long SHORT_TERM_MILLIS = 6_000;

    /**
     * A coordinator that is usually on time, but whose directive is overdue, is pinged this often. It has failed after
     * {@link #PINGS} pings without an answer.
     */
    private static final long PING_MILLIS = 100;

    private static final int PINGS = 3;

    private static final long FIRST_STAY_MILLIS = 30_000;
    private static final long MAX_STAY_MILLIS = 3_600_000;

    private final NodeContext node;
    private final Fibers fibers;
    private final Shape shape;
    private final Consumer<Publication> onRead;
    private final Signal crashed;
    private final Signal answered;
    private final Map<Integer, Timeout> crashes = new TreeMap<>();

    /**
     * Lengthens the wait for a silent coordinator from the third short term in a row on. Coordinators are then deposed
     * too soon to learn that the cluster is overloaded.
     */
    private final Backoff turnover;

    /**
     * Lets a coordinator that is set aside stay for a while if its predecessor was set aside too, and each time for
     * longer. The office itself may be what makes them late.
     */
    private final Backoff stays;

    private final Timeout sincePulse;
    private int holder = -1;
    private long term;
    private boolean hasServed;
    private int unansweredPings;

    /** When this voter first pinged the other voters since it found the cluster without a coordinator. */
    private long canvassedSince = Fibers.FOREVER;

    /** The last term whose coordinator this node has seen crash. */
    private long crashedTerm = -1;

    Vacancies(NodeContext node, Shape shape, Consumer<Publication> onRead) {
        this.onRead = onRead;
        this.node = node;
        this.fibers = node.fibers();
        this.shape = shape;
        this.crashed = new Signal(fibers);
        this.answered = new Signal(fibers);
        this.sincePulse = new Timeout(fibers::now);
        this.stays = new Backoff(fibers::now, FIRST_STAY_MILLIS, MAX_STAY_MILLIS, MAX_STAY_MILLIS);
        this.turnover = new Backoff(
                fibers::now,
                TimeLimits.TAKEOVER_MILLIS / 4,
                SilenceLimit.MAX_FACTOR * TimeLimits.TAKEOVER_MILLIS,
                SHORT_TERM_MILLIS);
    }

    void notePulse(int other) {
        answered.raise();
        if (other == holder) {
            sincePulse.restart();
            unansweredPings = 0;
        }
    }

    void noteCrash(int other) {
        crashes.put(other, Timeout.started(fibers::now));
        if (other == node.view().coordinator()) {
            crashedTerm = node.view().term();
            crashed.raise();
        }
    }

    /** Tells whether the coordinator was {@linkplain Promptness always on time} until it crashed or fell silent. */
    boolean hasLostPromptHolder() {
        return isHolderPrompt() && (unansweredPings > PINGS || term == crashedTerm);
    }

    void noteServed() {
        hasServed = true;
    }

    List<Integer> recentlyCrashed() {
        return crashes.entrySet().stream()
                .filter(crash -> crash.getValue().isWithin(RECENT_CRASH_MILLIS))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns how many times longer than usual to wait for a silent coordinator. */
    int patience() {
        int starvation = Math.max(
                node.view().starvation().patience(), node.platform().scheduler().crowding());
        return Math.max(starvation, (int) (turnover.next() / 2 / TimeLimits.TAKEOVER_MILLIS));
    }

    /**
     * Waits until the cluster needs a new coordinator, and returns the control record with which to claim the office.
     */
    Cell<Control> await() {
        int version = Integer.MIN_VALUE;
        long longestLookMillis = 0;
        Timeout unchanged = new Timeout(fibers::now);
        Timeout storeUp = new Timeout(fibers::now);
        Timeout sinceLook = Timeout.started(fibers::now);
        while (true) {
            long knownCrashedTerm = crashedTerm;
            long pauseMillis = fibers.spaced(WATCH_MILLIS);
            try {
                long askedAt = fibers.now();
                Cell<Control> cell = look(storeUp.isRunning() && unchanged.isWithin(GLANCE_MILLIS), version);
                if (cell.version() != version) {
                    version = cell.version();
                    unchanged.restart();
                    canvassedSince = Fibers.FOREVER;
                    longestLookMillis = 0;
                    unansweredPings = 0;
                }
                longestLookMillis = Math.max(longestLookMillis, fibers.now() - askedAt);
                // A gap between two looks at the record means that the metadata store was down, or that this voter was
                // paused and may have been the store's leader.
                if (!storeUp.isRunning() || sinceLook.hasReached(pauseMillis + TimeLimits.LEASE_MILLIS / 2)) {
                    storeUp.restart();
                }
                sinceLook.restart();
                long untilDoubtMillis = millisUntilDoubt();
                unansweredPings = untilDoubtMillis > 0 ? 0 : unansweredPings + 1;
                pauseMillis = untilDoubtMillis > 0 ? Math.min(pauseMillis, untilDoubtMillis) : PING_MILLIS;
                if (holder >= 0 && (untilDoubtMillis <= 0 || unchanged.hasReached(TimeLimits.LEASE_MILLIS / 2))) {
                    node.rpc().ping(holder);
                }
                long waitMillis = millisUntilVacant(cell, unchanged, storeUp, longestLookMillis);
                if (waitMillis > 0) {
                    pauseMillis = Math.min(pauseMillis, waitMillis);
                } else if (isAnsweredByMajority()) {
                    return cell;
                }
            } catch (EngineException e) {
                storeUp.stop();
            }
            crashed.await(() -> crashedTerm != knownCrashedTerm, pauseMillis);
        }
    }

    /**
     * Pings the other voters, and tells whether a majority answers. An answer that comes too late for one try counts
     * for the next, so a slow network keeps no voter from standing.
     */
    private boolean isAnsweredByMajority() {
        int voters = node.lineup().voters();
        List<Integer> others = IntStream.range(0, voters)
                .filter(voter -> voter != node.id())
                .boxed()
                .toList();
        others.forEach(node.rpc()::ping);
        canvassedSince = Math.min(canvassedSince, fibers.now());
        return answered.await(
                () -> others.stream()
                                .filter(voter -> node.rpc().hasAnsweredPingSince(voter, canvassedSince))
                                .count()
                        >= voters / 2,
                WATCH_MILLIS);
    }

    private boolean isHolderPrompt() {
        return holder != node.id()
                && node.view().term() == term
                && node.view().starvation().prompt()
                && patience() == 1;
    }

    /**
     * Returns how long it is until the next directive is overdue, if the coordinator is
     * {@linkplain Promptness always on time}.
     */
    private long millisUntilDoubt() {
        return isHolderPrompt()
                ? node.view().lastHeardFrom(holder)
                        + Directive.roundMillis(node.lineup())
                        + 2 * PING_MILLIS
                        - fibers.now()
                : Fibers.FOREVER;
    }

    private Cell<Control> look(boolean mayGlance, int knownVersion) {
        Control initial = Control.initial(shape, node.settings().clock());
        Metadata metadata = node.platform().metadata();
        Cell<Control> cell = mayGlance ? Cell.glance(fibers, metadata, Control.KEY, Control.FORMAT, initial) : null;
        if (cell == null || cell.version() < knownVersion) {
            cell = Cell.read(fibers, metadata, Control.KEY, Control.FORMAT, initial);
        }
        StoredShape.requireFit(shape, node.catalog().job(), cell.value());
        if (term > 0 && cell.value().term() > term) {
            turnover.fail();
            if (node.view().isSetAside(holder)) {
                stays.fail();
            }
        }
        term = cell.value().term();
        holder = cell.value().coordinator();
        onRead.accept(cell.value().progress().publication());
        return cell;
    }

    private boolean shouldMakeWayFor(int voter) {
        ClusterView view = node.view();
        return !view.isSlow(voter)
                && (view.isSlow(holder) || (view.isSetAside(holder) && !view.isSetAside(voter) && !stays.isWaiting()));
    }

    private long millisUntilVacant(Cell<Control> cell, Timeout unchanged, Timeout storeUp, long lookMillis) {
        long staggerMillis = STAGGER_MILLIS * (node.id() - (holder >= 0 && holder < node.id() ? 1 : 0));
        if (shouldMakeWayFor(node.id()) && node.view().term() == cell.value().term()) {
            return 0;
        }
        if (node.view().isSlow(node.id())) {
            // Claim the office much later, so that this node gets it only if no other voter does.
            staggerMillis += 2 * TimeLimits.TAKEOVER_MILLIS;
        } else if (node.view().isSetAside(node.id())) {
            staggerMillis += STAGGER_MILLIS * node.lineup().voters();
        }
        Timeout sinceCrash = crashes.get(holder);
        if (cell.value().term() == crashedTerm && sinceCrash != null && sinceCrash.isWithin(RECENT_CRASH_MILLIS)) {
            return staggerMillis - sinceCrash.elapsed();
        }
        // The control record must have stopped changing too, so that one broken connection deposes nobody.
        if (unansweredPings > PINGS + staggerMillis / PING_MILLIS
                && unchanged.hasReached(GLANCE_MILLIS)
                && storeUp.hasReached(GLANCE_MILLIS)) {
            return 0;
        }
        if (holder == node.id() && !hasServed) {
            // The coordinator was an earlier process on this node.
            return 0;
        }
        if (cell.version() == Metadata.ABSENT) {
            return 2 * staggerMillis - unchanged.elapsed();
        }
        // Wait longer if the metadata store is slow. That delays the coordinator too, and twice as much as a voter on
        // the store's leading node, which would otherwise take over.
        long slowStoreMillis = sincePulse.isWithin(Math.max(TimeLimits.TAKEOVER_MILLIS, lookMillis))
                ? Math.min(2 * lookMillis, SilenceLimit.MAX_FACTOR * TimeLimits.TAKEOVER_MILLIS)
                : 0;
        long overdueMillis =
                unchanged.elapsed() - TimeLimits.TAKEOVER_MILLIS * patience() - staggerMillis - slowStoreMillis;
        // In an overloaded cluster, a coordinator without any sign of life is more likely paused than dead.
        boolean mayBeAlive = sincePulse.isWithin(REWRITE_MILLIS) || patience() > 1;
        long allowedMillis = mayBeAlive ? REWRITE_MILLIS * patience() : WATCH_MILLIS;
        // Limit this wait, since a metadata store that keeps failing must not keep a dead coordinator from being
        // replaced.
        long rewriteMillis = Math.min(
                allowedMillis + staggerMillis - storeUp.elapsed(), 3 * TimeLimits.TAKEOVER_MILLIS - overdueMillis);
        return Math.max(-overdueMillis, rewriteMillis);
    }
}
