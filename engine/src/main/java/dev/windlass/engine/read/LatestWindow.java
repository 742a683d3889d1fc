package dev.windlass.engine.read;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.wire.Message;
import dev.windlass.engine.wire.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest window by asking a quorum of the voters, with no leader and no clock. Any thread may use it.
 *
 * <p>It is the register of Attiya, Bar-Noy and Dolev (1995), and keeps two rules. A window is shown only once a quorum knows of it.
 * A read takes no earlier window than the latest that a quorum names after the read began. Any two quorums meet, so no read goes
 * back. A question also tells the voter what its sender knows, so one round usually does both.
 *
 * <p>Voters keep this in memory. One that starts is silent until it has read the control record, which holds all it can have known.
 *
 * <p>One round runs at a time, and serves all reads that were waiting when it began. In a large cluster, most nodes' round is one question
 * to a {@linkplain Relays relay}, for which that is a read like any other. So its own round begins after all the reads that it serves.
 */
public final class LatestWindow {
    /**
     * The most questions that one voter gets in a millisecond. Nodes space out their rounds to keep to that, however
     * many nodes there are and however much they read.
     */
    private static final int CLUSTER_ROUNDS_PER_MILLI = 20;

    /**
     * While voters answer late or there is no coordinator, a node's rounds are this far apart for each node that asks
     * the same voters, which gives each voter 500 questions a second. Readers who are refused come back at once, and
     * would otherwise keep the voters too busy to end the outage.
     */
    private static final int TROUBLED_MILLIS_PER_NODE = 2;

    private static final long NANOS_PER_MILLI = 1_000_000;

    /**
     * Asking the voters costs as much as several lookups. So for this long after a round that served several, rounds are spaced out
     * to gather more. A lone reader never waits.
     */
    private static final int CROWD_MILLIS = 50;

    /**
     * A round that gets no answer asks the next relay after this time, a third relay after four times as long, and the voters after
     * nine times. When rounds are slow, it waits longer.
     */
    private static final int RELAY_MILLIS = 10;

    private static final int RELAYS_TRIED = 3;

    /**
     * A round counts as stalled after so many ticks, about half a second. Ticks are counted and not time, so that a pause of this
     * node does not make it refuse reads.
     */
    private static final int STALLED_AFTER_TICKS = 50;

    /**
     * After its own relay was late, a node starts its rounds with the next relay for this long. By then the late one has answered a
     * ping, or is skipped.
     */
    private static final int DETOUR_MILLIS = 50;

    /**
     * In a large cluster, rounds ask only the voters that answered first. After this long, a round asks all of them
     * again.
     */
    private static final int QUORUM_MILLIS = 50;

    /** If only the quickest voters were asked and they have not answered after this time, the next tick asks the others too. */
    private static final int QUORUM_LATE_MILLIS = 5;

    /**
     * The longest wait before a round asks again. It is short enough that all relays and voters are tried before lookups are
     * refused, even when rounds are slow.
     */
    private static final int LATEST_REPEAT_MILLIS = 120;

    private static final int ALL_VOTERS = -1;

    private final NodeContext node;
    private final Relays relays;
    private final Runnable beforeRound;
    private final ClusterView view;
    private final RetryTimer ticker;
    private final UsualTime ofRelays = new UsualTime();
    private final UsualTime ofVoters = new UsualTime();
    private volatile Publication shown = Publication.NONE;
    private volatile boolean hasReadRecord;
    private volatile @Nullable Round running;

    /** The round after the running one, if any read waits for that. */
    private @Nullable Next next;

    /** The voters whose answers formed the quorum in the last round that asked all of them, as one bit each. */
    private int promptVoters;

    private long promptUntil = Long.MIN_VALUE;
    private boolean pausing;
    private long crowdEndsAt = Long.MIN_VALUE;
    private long nextRoundAtNanos = Long.MIN_VALUE;
    private volatile long detourUntil = Long.MIN_VALUE;

    /** When this node last gave up on the relays. Only the ticker uses this. */
    private long bypassedAt = Long.MIN_VALUE / 2;

    /** The number of the next round. It starts at random, so that an answer to an earlier process matches no round. */
    private long nextNumber;

    /** Tells a voter the latest publication that the sender knows, and asks for the voter's. */
    public record Question(long round, Publication known) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    /** A voter's answer: the latest publication that it knows, after learning the one in the question. */
    public record Answer(long round, Publication known) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    /**
     * How a round has ended.
     *
     * @param brought what the question said
     * @param reachedQuorum false if it turned out that the voters have changed
     * @param foundLater whether some voter knew of a later window
     */
    private record Outcome(Publication brought, boolean reachedQuorum, boolean foundLater) {}

    private enum Reader {
        LOOKUP,
        PATIENT,
        OTHER_NODE
    }

    private static final class Next {
        final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

        /** Completes like {@code outcome}, but fails early if the previous round stalls. */
        final CompletableFuture<Outcome> ifSoon = outcome.copy();

        int reads;
        boolean servesLookups;

        /**
         * Whether other nodes wait for this round. It then asks the voters directly, since two nodes that take each other for the
         * relay would wait for each other.
         */
        boolean servesOtherNodes;
    }

    private static final class Round {
        final Question question;
        final CompletableFuture<Outcome> outcome;
        final long startedAt;
        final boolean isRelayed;
        final long turn;
        final boolean takesDetour;
        final AtomicInteger ticks = new AtomicInteger();
        final AtomicBoolean hasAskedVoters = new AtomicBoolean();
        int relaysAsked = 1;
        long askedAt;
        volatile int askedVoters = ALL_VOTERS;
        volatile int askedRelay = Relays.NONE;
        int answeredBy;
        boolean foundLater;

        Round(
                Question question,
                CompletableFuture<Outcome> outcome,
                long startedAt,
                boolean isRelayed,
                long turn,
                boolean takesDetour) {
            this.isRelayed = isRelayed;
            this.turn = turn;
            this.takesDetour = takesDetour;
            this.question = question;
            this.outcome = outcome;
            this.startedAt = startedAt;
            this.askedAt = startedAt;
        }
    }

    /** {@code beforeRound} runs after each {@link #find}, just before its questions are sent, or when it fails without any. */
    LatestWindow(NodeContext node, Runnable beforeRound) {
        this.beforeRound = beforeRound;
        this.relays = new Relays(node);
        this.node = node;
        this.view = node.view();
        this.nextNumber = node.fibers().random().nextLong();
        this.ticker = new RetryTimer(node.fibers(), this::askAgain, () -> running != null);
        node.rpc().serveNoticesAside(Question.class, this::answer);
        node.rpc().serveNoticesAside(Answer.class, this::count);
        node.rpc().serveNoticesAside(Relays.Question.class, this::relay);
        node.rpc().serveNoticesAside(Relays.Answer.class, (_, answer) -> accept(answer));
    }

    /**
     * Takes the publication from this node's first read of the control record, after which it answers as a voter. Later
     * reads are ignored: one may find a commit that the coordinator has not announced yet, and readers who were told of
     * that would have to wait for it.
     */
    void noteStored(Publication stored) {
        if (!hasReadRecord) {
            view.learn(stored);
            hasReadRecord = true;
        }
    }

    /**
     * Returns the latest publication that may be shown to clients without asking the voters. A later one may have been
     * shown elsewhere.
     */
    Publication shown() {
        return shown;
    }

    /** Returns a publication that may be shown. It is as late as any that was shown before this call, or that this node knew of. */
    CompletableFuture<Publication> find() {
        return findFor(Reader.PATIENT);
    }

    /** Like {@link #find}, for a lookup. While the voters do not answer, all but {@linkplain Stalls a few} are refused. */
    CompletableFuture<Publication> findSoon() {
        return findFor(Reader.LOOKUP);
    }

    /** Notes that one read serves several lookups, so that the next rounds are spaced out as if several reads had shared a round. */
    synchronized void noteCrowd() {
        crowdEndsAt = node.fibers().now() + CROWD_MILLIS;
    }

    boolean hasStalled() {
        Round round = running;
        return round != null && round.ticks.get() >= STALLED_AFTER_TICKS;
    }

    private CompletableFuture<Publication> findFor(Reader reader) {
        Reader again = reader == Reader.LOOKUP ? Reader.PATIENT : reader;
        return nextRound(reader).thenCompose(outcome -> {
            if (!outcome.reachedQuorum()) {
                return findFor(again);
            }
            return outcome.foundLater() ? spread(again) : CompletableFuture.completedFuture(outcome.brought());
        });
    }

    /**
     * Makes a quorum of voters learn the latest publication that this node knows, and returns that publication. Later windows that
     * turn up meanwhile are ignored, since they could keep coming for ever.
     */
    private CompletableFuture<Publication> spread(Reader reader) {
        return nextRound(reader)
                .thenCompose(outcome -> outcome.reachedQuorum()
                        ? CompletableFuture.completedFuture(outcome.brought())
                        : spread(reader));
    }

    private CompletableFuture<Outcome> nextRound(Reader reader) {
        Next joined;
        synchronized (this) {
            joined = next == null ? new Next() : next;
            next = joined;
            joined.servesLookups |= reader == Reader.LOOKUP;
            joined.servesOtherNodes |= reader == Reader.OTHER_NODE;
            if (joined.reads++ > 0) {
                return reader != Reader.LOOKUP || joined.reads <= Stalls.SEATS ? joined.outcome : joined.ifSoon;
            }
        }
        startRoundIfDue();
        return joined.outcome;
    }

    private void startRoundIfDue() {
        Next due;
        Round round;
        synchronized (this) {
            due = next;
            if (due == null || running != null || pausing) {
                return;
            }
            long now = node.fibers().now();
            long nanos = node.platform().scheduler().monotonicNanos();
            if (nanos < nextRoundAtNanos) {
                pausing = true;
                node.platform().network().runAmongFrames(nextRoundAtNanos - nanos, this::endPause);
                return;
            }
            crowdEndsAt = due.reads > 1 ? now + CROWD_MILLIS : crowdEndsAt;
            nextRoundAtNanos = nanos
                    + Math.max(
                            now < crowdEndsAt ? node.platform().network().nanosToNextBeat(Ticks.GAP_NANOS) : 0,
                            relays.askers() / CLUSTER_ROUNDS_PER_MILLI * NANOS_PER_MILLI);
            long turn = due.servesLookups ? relays.turn() : 0;
            round = new Round(
                    new Question(nextNumber++, view.publication()),
                    due.outcome,
                    now,
                    !due.servesOtherNodes && relays.areUsedHere(turn),
                    turn,
                    now < detourUntil);
            round.askedVoters = now < promptUntil
                            && !round.isRelayed
                            && round.question.known().voters().hasQuorumIn(promptVoters)
                    ? promptVoters
                    : ALL_VOTERS;
            running = round;
            next = null;
        }
        ticker.wake();
        beforeRound.run();
        if (round.isRelayed) {
            askRelay(round, 0);
        } else {
            ask(round.question, round.askedVoters);
        }
    }

    private void endPause() {
        synchronized (this) {
            pausing = false;
        }
        startRoundIfDue();
    }

    private void ask(Question question, int chosenVoters) {
        int voters = Math.max(question.known().voters().present(), node.lineup().voters());
        for (int voter = 0; voter < voters; voter++) {
            if ((chosenVoters & 1 << voter) != 0) {
                node.rpc().tell(voter, question);
            }
        }
    }

    private void askRelay(Round round, int tried) {
        int relay = relays.relay(round.takesDetour && tried < 2 ? 1 - tried : tried, round.turn);
        round.askedRelay = relay;
        Question question = round.question;
        if (relay == node.id()) {
            ask(question, ALL_VOTERS);
        } else if (relay != Relays.NONE) {
            node.rpc().tell(relay, new Relays.Question(question.round(), question.known()));
        }
    }

    private void relay(int asker, Relays.Question question) {
        view.learn(question.known());
        Round own = running;
        if (own != null && own.isRelayed && own.hasAskedVoters.compareAndSet(false, true)) {
            // This node's own relay may be waiting for this very answer, so its running round asks the voters directly.
            ask(own.question, ALL_VOTERS);
        }
        var _ = findFor(Reader.OTHER_NODE)
                .thenAccept(latest -> node.rpc().tell(asker, new Relays.Answer(question.round(), latest)));
    }

    private void accept(Relays.Answer answer) {
        view.learn(answer.latest());
        Round round;
        synchronized (this) {
            round = running;
            if (round == null || round.question.round() != answer.round()) {
                return;
            }
            shown = shown.with(answer.latest());
            end(round);
        }
        round.outcome.complete(new Outcome(answer.latest(), true, false));
        startRoundIfDue();
    }

    /**
     * Answers as a voter. The answer is sent only after the lookup rows that arrived with the question have been handled, so that it
     * leaves in the same packet as their replies.
     */
    private void answer(int asker, Question question) {
        if (hasReadRecord) {
            Answer answer = new Answer(question.round(), view.learn(question.known()));
            node.platform().network().runAmongFrames(0, () -> node.rpc().tell(asker, answer));
        }
    }

    private void count(int voter, Answer answer) {
        view.learn(answer.known());
        Round round;
        Outcome outcome;
        synchronized (this) {
            round = running;
            if (round == null || round.question.round() != answer.round()) {
                return;
            }
            Publication brought = round.question.known();
            round.answeredBy |= 1 << voter;
            round.foundLater |= answer.known().window() > brought.window();
            boolean sameVoters = answer.known().voters().equals(brought.voters());
            if (sameVoters && !brought.voters().hasQuorumIn(round.answeredBy)) {
                return;
            }
            outcome = new Outcome(brought, sameVoters, round.foundLater);
            shown = sameVoters ? shown.with(brought) : shown;
            if (round.askedVoters == ALL_VOTERS && relays.areUsed()) {
                promptVoters = round.answeredBy;
                promptUntil = node.fibers().now() + QUORUM_MILLIS;
            }
            end(round);
        }
        round.outcome.complete(outcome);
        startRoundIfDue();
    }

    private synchronized void end(Round round) {
        running = null;
        (round.isRelayed ? ofRelays : ofVoters)
                .note(round.startedAt, node.fibers().now());
        boolean wereVotersLate = !round.isRelayed && node.fibers().now() - round.startedAt >= Rpc.LATE_MILLIS;
        if (wereVotersLate || !view.isInContact()) {
            nextRoundAtNanos = Math.max(nextRoundAtNanos, (round.askedAt + troubledGapMillis()) * NANOS_PER_MILLI);
        }
    }

    private long troubledGapMillis() {
        return (long) relays.askers() * TROUBLED_MILLIS_PER_NODE;
    }

    private void askAgain() {
        Round round = running;
        if (round == null) {
            return;
        }
        long now = node.fibers().now();
        long waited = now - round.startedAt;
        if (round.ticks.incrementAndGet() >= STALLED_AFTER_TICKS) {
            refuseQueuedLookups();
        }
        if (waited >= Math.min(TimeLimits.RESEND_MILLIS, node.router().patienceMillis())) {
            giveUp(round);
        } else if (round.isRelayed) {
            askElsewhere(round, now);
        } else if (round.askedVoters != ALL_VOTERS && waited >= lateAfter(ofVoters, QUORUM_LATE_MILLIS)) {
            int others = ~round.askedVoters;
            round.askedVoters = ALL_VOTERS;
            ask(round.question, others);
        } else if (now - round.askedAt >= Math.max(Math.max(Rpc.LATE_MILLIS, waited / 4), troubledGapMillis())) {
            round.askedAt = now;
            ask(round.question, ALL_VOTERS);
        }
    }

    private static long lateAfter(UsualTime usual, int leastMillis) {
        return Math.min(usual.lateAfterMillis(leastMillis), LATEST_REPEAT_MILLIS);
    }

    private void askElsewhere(Round round, long now) {
        if (now - round.startedAt < lateAfter(ofRelays, RELAY_MILLIS * round.relaysAsked) * round.relaysAsked) {
            return;
        }
        if (round.askedRelay != Relays.NONE) {
            node.rpc().doubt(round.askedRelay);
        }
        if (round.relaysAsked < RELAYS_TRIED) {
            detourUntil = round.takesDetour ? Long.MIN_VALUE : now + DETOUR_MILLIS;
            askRelay(round, round.relaysAsked++);
        } else if (now - bypassedAt >= (long) node.lineup().count() * TROUBLED_MILLIS_PER_NODE) {
            bypassedAt = now;
            ask(round.question, ALL_VOTERS);
        }
    }

    private void refuseQueuedLookups() {
        Next queued;
        synchronized (this) {
            queued = next;
        }
        if (queued != null && !queued.ifSoon.isDone()) {
            queued.ifSoon.completeExceptionally(tooFewVoters());
            beforeRound.run();
        }
    }

    static EngineException tooFewVoters() {
        return EngineException.unavailable(
                "Too few voters have answered this node, so it cannot be sure of the latest window");
    }

    /** Fails a round. The reads that wait for the next round fail too, since that round would most likely fail as well. */
    private void giveUp(Round round) {
        Next queued;
        synchronized (this) {
            if (!round.equals(running)) {
                return;
            }
            end(round);
            queued = next;
            next = null;
        }
        EngineException failure = tooFewVoters();
        round.outcome.completeExceptionally(failure);
        if (queued != null) {
            queued.outcome.completeExceptionally(failure);
            beforeRound.run();
        }
    }
}
