package dev.windlass.engine.read;

import dev.windlass.api.Ends;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walked;
import dev.windlass.engine.wire.Rpc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@linkplain PublishedWindow#follow Follows} rows from partition to partition for this node's reads, such as from an account to its
 * root. In each {@linkplain Ticks tick} it asks a <em>holder</em> of each row's partition, its owner or its standby, with one
 * message for each node. That node's {@link Walker} takes the row as far as it can and sends it back. So this node always knows
 * which node a row waits for:
 *
 * <ol>
 *   <li>While answers are usually slow and this node has time to spare, both holders are asked at once.
 *   <li>If the answer is a few milliseconds late, the other holder is asked too, and is preferred for a while.
 *   <li>If both are silent, the row waits, since asking a busy cluster twice makes it busier. Both are asked again at long and growing
 *       gaps.
 *   <li>If that fails too, the read goes on by {@link WalkCalls}. Most lookups are {@linkplain Stalls refused} instead.
 * </ol>
 *
 * <p>Any thread may call {@link #follow} and {@link #hurry}. All else runs on the thread of the ticks.
 */
final class Walks {
    /**
     * The least time to wait for an answer before asking another holder. It is shorter than most garbage collections, and doubles
     * with each try.
     */
    private static final long LEAST_LATE_MILLIS = 3;

    private static final long LONGEST_WAIT_MILLIS = 160;

    /** From this try on, even holders that have been silent are asked again, since the question may have been lost. */
    private static final int TRY_FOR_ALL = 4;

    private static final int TRIES = 7;

    /** An answer counts as slow if it comes only after so many tries. A standby's answer for a failed owner comes after fewer. */
    private static final int TRIES_WHEN_SLOW = 3;

    /**
     * A read that has waited this long goes on by calls, or is refused, after only two tries. Time alone is never
     * enough, since this node itself may have been paused.
     */
    private static final long LONG_MILLIS = 640;

    /**
     * The walk that finds a shortcut keeps trying for this long, since a new one would begin with short waits again.
     */
    private static final long SHORTCUT_MILLIS = 2_000;

    /**
     * The longest that rows are gathered before they are sent. It is just over the gap between the rounds of {@link LatestWindow},
     * so that under load they leave with such a round.
     */
    private static final long LONGEST_GAP_NANOS = Ticks.GAP_NANOS + 150_000;

    /**
     * The next tick gathers rows for this long for each row that the last one has sent. So a single lookup never waits, and a busy
     * node sends larger messages.
     */
    private static final long GAP_NANOS_PER_ROW = 100_000;

    private static final int ROWS_WITHOUT_GAP = 4;

    /**
     * Answers count as slow if they usually take longer than this, the gap between two ticks. Between nodes on one machine they take
     * less than half of it.
     */
    private static final double SLOW_ANSWER_MILLIS = Ticks.GAP_NANOS / 1e6;

    /**
     * While answers are slow, the next tick waits this long for each node that the last one has asked, even if it is hurried. A slow
     * network pays for each packet, and the lookups' packets would delay every barrier and each other. On 24 machines this made
     * supersteps four times as fast, and lookups more than twice. See journal/decisions/reads/fewer-packets-on-a-slow-network.md.
     */
    private static final long SPACING_NANOS_PER_NODE = 300_000;

    /** Among many more nodes, few rows would share a packet however long they waited. */
    private static final long LONGEST_SPACING_NANOS = 8_000_000;

    /**
     * Second holders are asked as well only while a tick has fewer rows than this. A node with more rows has no time to spare for
     * double questions.
     */
    private static final int MOST_ROWS_WITH_REPEATS = 256;

    /** Whether a read waits for a failover when a partition does not answer. */
    enum Patience {
        FULL,
        /** The read waits only if few other reads are already waiting. */
        IF_SEATED,
        /** The read never waits. It serves many callers, who would all be held up for the few that need the silent partition. */
        NONE
    }

    private final NodeContext node;
    private final Holders holders;
    private final Ticks ticks;
    private final Walker walker;
    private final Laggards laggards;
    private final Stalls stalls;
    private final Shortcuts shortcuts = new Shortcuts();
    private final UsualTime usual = new UsualTime();
    private final Map<Long, WalkGroup> underWay = new LinkedHashMap<>();

    /**
     * The number of the next group of rows. It starts at random, so that an answer to an earlier process matches none.
     */
    private final AtomicLong nextNumber;

    /**
     * The rows that the next tick will ask about. Their field for the asker holds the node that has just sent the row back without
     * progress, if any.
     */
    private Party toAsk = new Party();

    private @Nullable WalkGroup lastGroup;
    private long askAtNanos;
    private long lookAtNanos;
    private long spacingNanos;
    private long spacedUntilNanos = Long.MIN_VALUE;
    private long readClockAtNanos;
    private long awakeNanos;

    Walks(NodeContext node, LocalCopies copies, Holders holders) {
        this.node = node;
        this.holders = holders;
        this.laggards = new Laggards(holders);
        this.stalls = new Stalls(node.fibers()::now, node.settings().partitions());
        this.nextNumber =
                new AtomicLong(WalkGroup.numberIn(node.fibers().random().nextLong()) / 2);
        this.readClockAtNanos = node.platform().scheduler().monotonicNanos();
        this.askAtNanos = readClockAtNanos;
        this.lookAtNanos = readClockAtNanos;
        this.ticks = new Ticks(node.platform().network(), node.platform().scheduler(), this::tick);
        this.walker = new Walker(node, copies, ticks, this::takeBackOwn);
        node.rpc().serveNoticesAside(Walked.class, (holder, walked) -> ticks.execute(() -> receive(holder, walked)));
    }

    CompletableFuture<Ends> follow(long window, long epoch, Query query, Rows starts, Patience patience) {
        Query declared =
                walker.queryNamed(query.name()).orElseGet(() -> node.catalog().requireQuery(query.name()));
        Route route = new Route(epoch, window, query.name());
        WalkGroup group =
                new WalkGroup(nextNumber.getAndIncrement(), route, declared, starts, patience, /* isScout= */ false);
        ticks.execute(() -> begin(group));
        return group.ends;
    }

    /** Sends the waiting rows now, so that they share network packets with the question to the voters for the latest window. */
    void hurry() {
        ticks.execute(() -> askAtNanos = readClockAtNanos);
    }

    private void begin(WalkGroup group) {
        if (!group.ends.isDone()) {
            group.leftAt = node.fibers().now();
            underWay.put(group.number, group);
            for (int index = 0; index < group.size(); index++) {
                if (!group.hasEnded(index)) {
                    goOn(group, index);
                }
            }
        }
    }

    /**
     * Has a row take a shortcut, or else queues it for the next tick. A row that names no valid partition goes on by a call, which
     * reports the error.
     */
    private void goOn(WalkGroup group, int index) {
        int partition = group.partition(index);
        if (partition < 0 || partition >= node.settings().partitions()) {
            goOnByCalls(group);
        } else if (!takesShortcut(group, index)) {
            group.addTo(toAsk, index, Followers.NOBODY);
        }
    }

    private long tick(long nanos) {
        if (!underWay.isEmpty() && nanos >= nextTickAtNanos()) {
            long now = awakeMillis();
            if (nanos >= lookAtNanos - Ticks.GAP_NANOS / 2) {
                lookAtNanos = nanos + LONGEST_GAP_NANOS;
                List.copyOf(underWay.values()).forEach(group -> lookAfter(group, now));
            }
            long gap = (toAsk.size() - ROWS_WITHOUT_GAP) * GAP_NANOS_PER_ROW;
            Questions questions = new Questions(node, holders, laggards, walker, now);
            while (toAsk.size() > 0) {
                askAll(questions);
                walker.walkAll();
            }
            spacingNanos = spacingAfter(questions.send());
            spacedUntilNanos = nanos + spacingNanos;
            askAtNanos = nanos + Math.clamp(gap, 0, LONGEST_GAP_NANOS);
        }
        walker.walkAll();
        return underWay.isEmpty() ? Ticks.NEVER : Math.max(nanos, nextTickAtNanos());
    }

    private long nextTickAtNanos() {
        return Math.max(spacedUntilNanos, toAsk.size() > 0 ? askAtNanos : lookAtNanos);
    }

    private long spacingAfter(int askedNodes) {
        return askedNodes > ROWS_WITHOUT_GAP && usual.isAbove(SLOW_ANSWER_MILLIS)
                ? Math.min(askedNodes * SPACING_NANOS_PER_NODE, LONGEST_SPACING_NANOS)
                : 0;
    }

    /**
     * Returns a clock that hardly advances while this thread is paused, so that a pause of this node does not make other nodes look
     * late.
     */
    private long awakeMillis() {
        long nanos = node.platform().scheduler().monotonicNanos();
        awakeNanos += Math.min(nanos - readClockAtNanos, Math.max(spacingNanos, LONGEST_GAP_NANOS));
        readClockAtNanos = nanos;
        return TimeUnit.NANOSECONDS.toMillis(awakeNanos);
    }

    private void askAll(Questions questions) {
        Party due = toAsk;
        toAsk = new Party(due.size());
        int twiceFromStep = firstStepToAskTwice(due);
        int nodes = node.lineup().count();
        for (int member = 0; member < due.size(); member++) {
            WalkGroup group = groupOf(due.ticket(member));
            int index = WalkGroup.indexIn(due.ticket(member));
            if (group == null || group.isCalling || group.hasEnded(index) || group.steps(index) != due.steps(member)) {
                continue;
            }
            if (group.tries(index) == 0) {
                questions.askBestHolder(group, index);
                // Only reads with at least as many rows as there are nodes ask twice. A smaller read meets few nodes,
                // and each second question would need a message of its own.
                if (group.steps(index) >= twiceFromStep && group.isBrief() && group.size() >= nodes) {
                    questions.askOtherHolderToo(group, index);
                }
            } else {
                boolean hasBounced = due.asker(member) != Followers.NOBODY;
                questions.askAgain(group, index, due.asker(member), hasBounced || group.tries(index) >= TRY_FOR_ALL);
            }
        }
    }

    /**
     * Returns from which step on a row's question goes to both its holders at once. Where answers are slow, each step would
     * otherwise wait for the slowest of all nodes. If there is not room for all, the rows with the most steps get it, since their
     * reads are the oldest.
     */
    private int firstStepToAskTwice(Party due) {
        int room = usual.isAbove(SLOW_ANSWER_MILLIS) ? MOST_ROWS_WITH_REPEATS - due.size() : 0;
        int step = 0;
        while (room > 0 && due.countWithSteps(step) > room) {
            step++;
        }
        return room > 0 ? step : Integer.MAX_VALUE;
    }

    /** Tries a {@linkplain Shortcuts shortcut} for a row, and tells whether the row has ended by one or now waits for one. */
    private boolean takesShortcut(WalkGroup group, int index) {
        long window = group.route.window();
        String query = group.route.query();
        Rows batch = group.batch(index);
        CompletableFuture<Rows> end;
        if (!group.isBrief() || (group.isScout && group.steps(index) == 0)) {
            return false;
        } else if (group.isScout || group.tries(index) > 0) {
            // Use only shortcuts that already exist. If the walks that find shortcuts started further such walks, they
            // could go round a cycle without ever reaching the limit on steps.
            end = shortcuts.begunEndOf(window, query, batch, group.row(index));
        } else {
            end = shortcuts.endOf(window, query, batch, group.row(index), often -> sendScout(group, often));
        }
        if (end != null && end.state() == Future.State.SUCCESS) {
            endAt(group, index, end.resultNow());
        } else if (end != null) {
            group.noteAsked(index, Followers.NOBODY, awakeMillis());
            var _ = end.thenAccept(found -> ticks.execute(() -> endAt(group, index, found)));
        }
        return end != null;
    }

    private CompletableFuture<Rows> sendScout(WalkGroup like, Rows row) {
        WalkGroup scout = new WalkGroup(
                nextNumber.getAndIncrement(), like.route, like.query, row, Patience.NONE, /* isScout= */ true);
        begin(scout);
        return scout.ends.thenApply(ends -> ends.eachAlone().getFirst());
    }

    private void endAt(WalkGroup group, int index, Rows end) {
        if (group.advance(index, group.steps(index), end, 0)) {
            forgetIfDone(group);
        }
    }

    private void receive(int holder, Walked walked) {
        long now = awakeMillis();
        long realNow = node.fibers().now();
        laggards.noteAnswer(holder);
        WalkGroup first = groupOf(walked.tickets()[0]);
        int index = WalkGroup.indexIn(walked.tickets()[0]);
        if (first != null && first.askedNode(index) == holder) {
            usual.note(now - first.waited(index, now), now);
        }
        if (first != null && !first.hasEnded(index) && walked.steps()[0] > first.steps(index)) {
            stalls.notePace(first.tries(index) >= TRIES_WHEN_SLOW || first.waited(index, now) >= Rpc.LATE_MILLIS);
        }
        for (int row = 0; row < walked.tickets().length; row++) {
            takeBack(holder, walked.tickets()[row], walked.steps()[row], walked.rows(), row, realNow);
        }
    }

    private void takeBackOwn(Party party) {
        long realNow = node.fibers().now();
        laggards.noteAnswer(node.id());
        for (int member = 0; member < party.size(); member++) {
            takeBack(
                    node.id(),
                    party.ticket(member),
                    party.steps(member),
                    party.batch(member),
                    party.row(member),
                    realNow);
        }
    }

    private void takeBack(int holder, long ticket, int steps, Rows rows, int row, long realNow) {
        WalkGroup group = groupOf(ticket);
        int index = WalkGroup.indexIn(ticket);
        if (group == null || group.hasEnded(index)) {
            return;
        }
        int partition = group.partition(index);
        if (!group.advance(index, steps, rows, row)) {
            if (steps == group.steps(index) && group.askedNode(index) == holder) {
                takeUnmoved(holder, group, index);
            }
        } else if (steps == Walked.BLOCKED) {
            goOnByCalls(group);
        } else {
            stalls.noteAnswered(partition, realNow);
            if (group.hasEnded(index)) {
                forgetIfDone(group);
            } else {
                goOn(group, index);
            }
        }
    }

    /**
     * Handles a row that came back without progress, because the holder lacks the window or has no room. The other holders are asked
     * at once, but only the first time.
     */
    private void takeUnmoved(int holder, WalkGroup group, int index) {
        if (!group.isBrief()) {
            goOnByCalls(group);
        } else if (group.tries(index) == 0) {
            group.noteLate(index);
            group.addTo(toAsk, index, holder);
        } else {
            group.noteAsked(index, Followers.NOBODY, awakeMillis());
        }
    }

    private void forgetIfDone(WalkGroup group) {
        if (group.ends.isDone()) {
            underWay.remove(group.number);
            stalls.noteEnded(group.leftAt);
        }
    }

    /**
     * Returns the group that a ticket belongs to, or null if it has ended. The last one is cached, since a group's rows mostly
     * arrive together.
     */
    private @Nullable WalkGroup groupOf(long ticket) {
        long number = WalkGroup.numberIn(ticket);
        if (lastGroup == null || lastGroup.number != number || lastGroup.ends.isDone()) {
            lastGroup = underWay.get(number);
        }
        return lastGroup;
    }

    /** Asks again about those rows of a group whose answers are overdue. The earlier answer may still arrive first. */
    private void lookAfter(WalkGroup group, long now) {
        long lateMillis = usual.lateAfterMillis(LEAST_LATE_MILLIS);
        if (!group.hasWaited(lateMillis, now)) {
            return;
        }
        long longestMillis = Math.max(LONGEST_WAIT_MILLIS, 2 * lateMillis);
        int mostTries = 0;
        boolean meetsStall = false;
        for (int index = 0; index < group.size() && !group.isCalling; index++) {
            if (group.waited(index, now)
                    >= Math.min(lateMillis << Math.min(group.tries(index), TRIES), longestMillis)) {
                retry(group, index, now);
                mostTries = Math.max(mostTries, group.tries(index));
                meetsStall |= group.tries(index) > 2 && stalls.hasStalled(group.partition(index));
            }
        }
        long age = mostTries < 2 ? 0 : node.fibers().now() - group.leftAt;
        if (group.isScout ? age >= SHORTCUT_MILLIS : meetsStall || mostTries >= TRIES || age >= LONG_MILLIS) {
            waitOrRefuse(
                    group, meetsStall || group.isScout || age >= node.router().patienceMillis());
        }
    }

    private void retry(WalkGroup group, int index, long now) {
        int asked = group.askedNode(index);
        group.noteLate(index);
        if (!group.isBrief()) {
            // A query that is not brief may simply take long, and must not run twice, so keep waiting for it.
            group.noteAsked(index, asked, now);
            return;
        }
        if (asked != Followers.NOBODY && laggards.noteLate(asked, now)) {
            node.rpc().doubt(asked);
        }
        goOn(group, index);
    }

    /**
     * Decides whether a group with overdue rows waits for a failover or is refused. If its partitions are answering other rows it is
     * only slow, and a refusal would just make its callers retry.
     */
    private void waitOrRefuse(WalkGroup group, boolean isHopeless) {
        if (group.patience == Patience.FULL || (group.patience == Patience.IF_SEATED && stalls.seat(group.ends))) {
            goOnByCalls(group);
            return;
        }
        int[] silent = IntStream.range(0, group.size())
                .filter(index -> !group.hasEnded(index) && group.tries(index) > 0)
                .map(group::partition)
                .distinct()
                .filter(stalls::isSilent)
                .toArray();
        if (isHopeless || (silent.length > 0 && isStuck(group, silent))) {
            IntStream.of(silent).forEach(stalls::noteStalled);
            underWay.remove(group.number);
            group.giveUp(EngineException.unavailable(
                    "No node answers for a partition that this lookup needs. Lookups of other accounts may succeed"));
        }
    }

    private boolean isStuck(WalkGroup group, int[] silentPartitions) {
        Route route = group.route;
        boolean mostAnswer = 2 * node.rpc().lateNodes().count() < node.lineup().count() - 1;
        boolean lacksHolders = mostAnswer
                && IntStream.of(silentPartitions)
                        .anyMatch(partition -> holders.of(partition, route.window(), route.epoch()).stream()
                                .noneMatch(holders::seemsWell));
        return stalls.isStuckSince(group.leftAt, lacksHolders);
    }

    private void goOnByCalls(WalkGroup group) {
        if (group.isCalling) {
            return;
        }
        group.isCalling = true;
        WalkCalls calls = new WalkCalls(
                node, holders, shortcuts, group, (index, end) -> ticks.execute(() -> endAt(group, index, end)));
        var _ = node.fibers()
                .begin(calls::run)
                .whenComplete((_, failure) -> ticks.execute(() -> {
                    underWay.remove(group.number);
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    if (cause instanceof RuntimeException refusal) {
                        group.giveUp(refusal);
                    } else if (failure != null) {
                        group.ends.completeExceptionally(failure);
                    }
                }));
    }
}
