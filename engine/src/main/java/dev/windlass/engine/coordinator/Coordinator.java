package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.closing.ClientPorts;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Orders;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One term of one coordinator. A single fiber compares the reports with the control record, stores what follows from
 * them, and announces it.
 */
final class Coordinator {

    private static final String NO_LEASE = "The coordinator cannot reach a majority of the voters";
    static final long TICK_MILLIS = 100;

    /** Partitions move just after a commit, or when the next window is due in at least this long. */
    private static final long LULL_MILLIS = 10_000;

    /** A writer that is not behind has sent its mark by this long after a window is due. */
    private static final long PROMPT_MARK_MILLIS = 1_000;

    /** Decisions are one millisecond apart for each this many nodes, so that in a large cluster many nodes' news shares one decision. */
    private static final int NODES_PER_MILLI_APART = 100;

    private final NodeContext node;
    private final Fibers fibers;
    private final Cell<Control> cell;
    private final Roster roster;
    private final Scope rounds;
    private final Quarantine quarantine;
    private final IsolationWatch isolation;
    private final DirectiveSender directives;
    private final VoterCount voterCount;
    private final FollowerTable followers;
    private final NodeComparison comparison;
    private final Planner planner;
    private final PlanPreparation placement;
    private final Budget budget;
    private final HistoryPages pages;
    private final Expiring expiring;
    private final OvertakenOrders overtaken;
    private final Signal news;
    private final Signal decided;
    private final Queue<UnaryOperator<Control>> proposals = new ArrayDeque<>();
    private final WallClosing closing;
    private final WriterHandlers writers;
    private final ReplayClosing replay;
    private final FailureWatch failures;
    private Committer committer;

    /**
     * Passes that have finished near a window's close, and are not stored yet. They go with the next write of the
     * control record, so that a write of their own does not hold up the commit.
     */
    private @Nullable Passes unstoredPasses;

    private boolean hasNews;
    private long decisions;
    private long decidedFirstOpen;
    // How many readers have asked for a write, and how many had when the last finished one began.
    private long writesWanted;
    private long writesGranted;
    private long wroteAt;
    private long committedAt;

    /**
     * How a node became the coordinator.
     *
     * @param predecessorHeardAt when its last directive came
     * @param claimedAt when the write began that made it the coordinator
     */
    record Succession(
            int predecessor,
            long predecessorHeardAt,
            long claimedAt,
            Directive.Starvation starvation,
            ClientPorts ports) {}

    Coordinator(NodeContext node, Cell<Control> cell, Succession succession) {
        this.node = node;
        this.fibers = node.fibers();
        this.cell = cell;
        this.wroteAt = succession.claimedAt();
        // A predecessor that has made way because it is slow has not been silent, and gets as long to answer as any
        // node.
        int predecessor = succession.predecessor();
        int silentNode = node.view().isSlow(predecessor) || node.view().isSetAside(predecessor) ? -1 : predecessor;
        this.roster = new Roster(fibers::now, node.lineup(), silentNode, succession.starvation());
        this.rounds = fibers.newScope();
        this.quarantine = new Quarantine(
                roster,
                node.id(),
                () -> fibers.now() / Directive.roundMillis(node.lineup()),
                new LoadTrials(node, rounds),
                node.view().slowNodes());
        this.isolation = new IsolationWatch(roster);
        this.budget = new Budget(node, roster);
        this.committer = new Committer(node, roster, budget);
        Damage damage = new Damage(fibers::now, roster);
        Machines machines = new Machines(fibers::now, roster, this::probe);
        this.placement = new PlanPreparation(node, roster, quarantine, damage, budget, machines);
        this.followers = new FollowerTable(node.view().followers());
        this.directives = new DirectiveSender(
                node,
                roster,
                quarantine,
                placement,
                budget,
                followers,
                cell::value,
                () -> Optional.ofNullable(committer.batch()),
                () -> wroteAt);
        this.closing = new WallClosing(node, roster, directives, succession, cell.value());
        this.voterCount = new VoterCount(
                directives::nextSequence,
                voter -> roster.live(voter).map(Report::echo).orElse(0L));
        this.comparison = new NodeComparison(roster, quarantine, new Loading(fibers::now));
        this.planner = new Planner(
                node, roster, new Membership(roster, comparison, placement, machines), placement, budget, damage);
        this.pages = new HistoryPages(
                fibers, node.platform().metadata(), node.tuning().limit(Limit.HISTORY_PAGE_COMMITS));
        this.expiring = new Expiring(node.settings(), roster, pages, closing);
        this.overtaken = new OvertakenOrders(cell.value().term(), directives::nextSequence);
        this.failures = new FailureWatch(node, roster, directives, cell.value(), () -> diagnose(Diagnosis.ANY_ECHO));
        this.news = new Signal(fibers);
        this.decided = new Signal(fibers);
        this.decidedFirstOpen = cell.value().watermark().firstOpen();
        this.writers = new WriterHandlers(node, this, rounds, roster, directives, closing, overtaken);
        this.replay = new ReplayClosing(node.settings(), writers);
    }

    /** Returns once this node hears too few voters to go on, or throws {@link EngineException} when it has been deposed. */
    void run() {
        rounds.spawn(this::keepRounds);
        rounds.spawn(budget.footprints()::keepStored);
        rounds.spawn(failures::keepWatching);
        rounds.spawn(failures.log()::keepStored);
        try {
            tidyHistory();
            while (!isolation.isCutOff()) {
                hasNews = false;
                boolean hadFullPage = pages.hasFullPage(cell.value().history());
                decide();
                if (hadFullPage) {
                    tidyHistory();
                }
                decisions++;
                decided.raise();
                long apartMillis = roster.lineup().count() / NODES_PER_MILLI_APART;
                if (apartMillis > 0) {
                    fibers.sleep(apartMillis);
                }
                news.await(() -> hasNews, Math.clamp(millisUntilDue(), 1, TICK_MILLIS));
            }
        } finally {
            rounds.cancel();
            wroteAt = -TimeLimits.LEASE_MILLIS;
        }
    }

    void hear(int sender, Report.Update update) {
        if (update.answer().term() != cell.value().term()) {
            return;
        }
        long arrivedAt = fibers.now();
        Report before = roster.live(sender).orElse(null);
        roster.hear(sender, update);
        roster.live(sender).ifPresent(report -> {
            if (roster.heardAt(sender) >= arrivedAt) {
                closing.noteReport(sender, report, cell.value());
            }
            if (before == null || callsForDecision(report, before)) {
                wake();
            }
        });
        decided.raise();
    }

    /** Tells whether a new report needs a decision at once. A decision reads every node's report, so other news waits for the next tick. */
    private boolean callsForDecision(Report report, Report before) {
        return report.incarnation() != before.incarnation()
                || report.answer().work().isNewsAfter(before.answer().work())
                || before.echo() < directives.lastProbe()
                || (report.input().fullPass() && committer.batch() == null)
                || (roster.lineup().count() < NODES_PER_MILLI_APART
                        && !report.usage().equals(before.usage()));
    }

    void notePulse(int sender) {
        roster.health(sender).notePulse();
    }

    void noteCrash(int crashed) {
        roster.noteCrash(crashed, directives.nextSequence());
        wake();
    }

    /** Returns the control record as this coordinator has lately written it. A successor may have changed it since. */
    Control readControl() {
        await(this::holdsLease, NO_LEASE);
        return cell.value();
    }

    /** Returns a control record that is as new as any before this call. It waits for the next write, which proves that. */
    Control readCurrentControl() {
        long askedAt = fibers.now();
        await(() -> wroteAt > askedAt, NO_LEASE);
        return cell.value();
    }

    /** Like {@link #readCurrentControl}, but causes the write instead of waiting for a routine one. */
    Control readCurrentControlAtOnce() {
        long number = ++writesWanted;
        wake();
        await(() -> writesGranted >= number, NO_LEASE);
        return cell.value();
    }

    /** Returns the last record that this coordinator has written, however long ago. */
    Control stored() {
        return cell.value();
    }

    /** Returns the first open window. A close counts here as soon as it is decided, before it is stored. */
    long decidedFirstOpen() {
        return decidedFirstOpen;
    }

    WriterHandlers writers() {
        return writers;
    }

    ReplayClosing replay() {
        return replay;
    }

    FailureWatch failures() {
        return failures;
    }

    Followers followers() {
        return followers.table();
    }

    Optional<Commit> findCommit(Control control, long fromWindow, Predicate<Commit> wanted) {
        return pages.find(control.history(), fromWindow, wanted);
    }

    /**
     * Adds a change to the next write of the control record, and waits until {@code done} holds. The change may decline, by
     * returning the record as it is.
     */
    void propose(UnaryOperator<Control> change, BiPredicate<Control, Roster> done, String otherwise) {
        if (!done.test(readControl(), roster)) {
            proposals.add(change);
            wake();
            await(() -> done.test(cell.value(), roster), otherwise);
        }
    }

    /**
     * Adds a change to the next write of the control record, and waits until that is stored. It is for changes whose effect cannot
     * be told from the record.
     */
    void store(UnaryOperator<Control> change, String otherwise) {
        long[] partOfDecision = {Long.MAX_VALUE};
        propose(
                control -> {
                    partOfDecision[0] = decisions;
                    return change.apply(control);
                },
                (_, _) -> decisions > partOfDecision[0],
                otherwise);
    }

    /**
     * Throws if another {@linkplain Orders order} has changed {@code subject} while this one was on its way. It waits
     * for the lease first, so that the change can follow without a wait.
     */
    void admit(String subject, Orders.Basis basis) {
        readControl();
        overtaken.admit(subject, basis);
    }

    void setCancelled(boolean wanted) {
        store(control -> control.withCancelled(wanted, node.catalog().job().build()), NO_LEASE);
        await(() -> !planner.stillRunsCancelledAttempt(cell.value().plan()), "The running window is not dropped yet");
    }

    long clusterTime() {
        return directives.clusterTime();
    }

    ClusterStatus recentStatus() {
        boolean leased = decided.await(this::holdsLease, TICK_MILLIS);
        ClusterStatus status = diagnose(Diagnosis.ANY_ECHO)
                .status(clusterTime(), failures.log().all());
        if (!leased) {
            // Without a lease, still say which nodes are down. That matters most just now, and needs no lease.
            return ClusterStatus.unsure(status.clock(), status.epoch(), NO_LEASE, status.nodes());
        }
        return status;
    }

    ClusterStatus status() {
        ClusterStatus status = recentStatus();
        if (status.coordinator() == null
                || (!status.fullyReplicated() && !roster.lineup().changing())) {
            return status;
        }
        // An operator may remove a disk because of this status, so it must not rest on reports from before the
        // question. Wait for the next regular round, so that many callers cause no extra reports.
        long sequence = directives.nextSequence();
        awaitEchoes(sequence);
        readControl();
        return diagnose(sequence).status(clusterTime(), failures.log().all());
    }

    /** Waits until every member has heard all that is decided by now. */
    void awaitAllInformed() {
        if (!awaitEchoes(directives.probe())) {
            throw EngineException.unavailable("Not every node has heard of the change yet");
        }
    }

    /** Returns a report from every member, made after this call and with all its input restored. */
    List<Report> freshReports() {
        awaitAllInformed();
        return roster.allCurrent(cell.value().plan())
                .filter(reports ->
                        reports.stream().allMatch(report -> report.input().accepting()))
                .orElseThrow(() -> EngineException.unavailable("Partitions are being moved or restored"));
    }

    boolean holdsLease() {
        return fibers.now() - wroteAt < TimeLimits.LEASE_MILLIS;
    }

    private long probe(IntStream nodes) {
        return directives.probe(nodes);
    }

    private boolean awaitEchoes(long sequence) {
        return decided.await(roster.allHaveEchoed(() -> cell.value().plan(), sequence), 2 * directives.roundMillis());
    }

    private Diagnosis diagnose(long leastEcho) {
        roster.follow(node.lineup());
        return new Diagnosis(
                cell.value(),
                roster,
                quarantine,
                node.settings(),
                committer.batch(),
                planner.failure(),
                planner.isCancelled(),
                writers.summary(cell.value()),
                closing.reasonToWait(),
                closing.remarkOnClock(cell.value()),
                budget.reserves(cell.value(), placement.unprotected(), placement.zoneWarnings()),
                placement.isSettled(cell.value().plan()),
                leastEcho);
    }

    private void decide() {
        Control stored = cell.value();
        Batch running = committer.batch();
        Control next = unstoredPasses == null ? stored : stored.withPasses(unstoredPasses);
        unstoredPasses = null;
        while (!proposals.isEmpty()) {
            next = proposals.remove().apply(next);
        }
        long build = node.catalog().job().build();
        planner.setCancelled(next.isCancelled(build), next.plan());
        next = next.withCancelled(planner.isCancelled(), build);
        next = replay.advance(next, clusterTime());
        next = closing.advance(next, writers.firstHeld())
                .withVoters(voterCount.after(stored.knownVoters(), node.lineup().voters()));
        decidedFirstOpen = next.watermark().firstOpen();
        budget.review(stored, running != null, writers.firstHeld());
        if (planner.hasPlanned()) {
            placement.review(stored.plan());
        }
        Optional<Plan> plan = planner.replan(next, committer, momentOf(next));
        if (plan.isPresent()) {
            failures.noteReplanning();
            committer = plan.get().epoch() == next.plan().epoch() ? committer : committer.successor(planner.failure());
            next = next.withPlan(plan.get());
        } else if (planner.hasPlanned() && next.stageFor(build) == Control.Stage.RUNNING) {
            committer.noteAwaitsHandover(placement.awaitsHandover(next.plan()));
            next = withCommits(next);
        }
        next = expiring.advance(next);
        if (committer.batch() != null && !committer.batch().equals(running)) {
            directives.announce();
        }
        if (!next.equals(stored) && !canWait(stored, next)) {
            write(next);
            directives.announce();
            noteWritten(stored, next);
        } else if (fibers.now() - wroteAt >= TimeLimits.RENEW_MILLIS) {
            write(withTidyHistory(next));
        } else if (writesGranted < writesWanted) {
            write(next);
        } else if (!next.equals(stored)) {
            unstoredPasses = next.passes();
        }
    }

    private boolean canWait(Control stored, Control next) {
        boolean isClosing =
                next.published() + 1 < next.watermark().firstOpen() || millisUntilDue() < TimeLimits.RENEW_MILLIS;
        return isClosing && stored.cut() == null && next.equals(stored.withPasses(next.passes()));
    }

    private Control withCommits(Control control) {
        try {
            return committer.advance(control, clusterTime());
        } catch (EngineException e) {
            planner.noteCommitFailed(e);
            return control;
        }
    }

    private HandoverTiming.Moment momentOf(Control control) {
        if (committer.batch() != null) {
            return HandoverTiming.Moment.IN_A_PASS;
        }
        boolean isLull = control.published() + 1 == control.watermark().firstOpen()
                && (fibers.now() - committedAt < TimeLimits.RENEW_MILLIS
                        || millisUntilDue() > LULL_MILLIS
                        || isHeld(control));
        return isLull ? HandoverTiming.Moment.LULL : HandoverTiming.Moment.BETWEEN_PASSES;
    }

    /**
     * Tells whether the first open window is overdue because a writer's mark or a hold keeps it open, which may last
     * any time.
     */
    private boolean isHeld(Control control) {
        long firstOpen = control.watermark().firstOpen();
        long dueAt =
                node.settings().startOf(firstOpen + 1) + node.settings().grace().toMillis();
        return writers.firstHeld() <= firstOpen && clusterTime() - dueAt >= PROMPT_MARK_MILLIS;
    }

    private void noteWritten(Control before, Control after) {
        if (!after.plan().equals(before.plan())) {
            planner.noteReplanned(before, after);
        }
        if (after.published() > before.published()) {
            committedAt = fibers.now();
            planner.noteCommitted();
        }
        hasNews = true;
    }

    /**
     * Moves old commits out of the control record into pages, to make room for the next batch's. It runs one decision after a batch
     * has ended, so that the next batch is already running, but cannot be committed before this is done.
     */
    private void tidyHistory() {
        if (pages.hasFullPage(cell.value().history())) {
            write(withTidyHistory(cell.value()));
        }
    }

    private Control withTidyHistory(Control stored) {
        return stored.withHistory(fibers.retry(() -> pages.tidy(stored.history()), _ -> {}));
    }

    private void write(Control next) {
        long start = fibers.now();
        long wanted = writesWanted;
        cell.update(_ -> next.withAliveAt(clusterTime(), closing.save(next)));
        writesGranted = wanted;
        wroteAt = start;
        decided.raise();
    }

    /** Returns how long it is until the first open window is due, or a short while if it is overdue. */
    private long millisUntilDue() {
        Watermark watermark = cell.value().watermark();
        if (watermark.clock() == ClockMode.MANUAL) {
            return Fibers.FOREVER;
        }
        long millis = node.settings().startOf(watermark.firstOpen() + 1)
                + node.settings().grace().toMillis()
                - clusterTime();
        return millis >= 0 ? millis : TICK_MILLIS / 4;
    }

    private void keepRounds() {
        while (true) {
            long start = fibers.now();
            if (start - wroteAt < TimeLimits.SILENT_AFTER_MILLIS) {
                roster.follow(node.lineup());
                roster.promptness()
                        .review(node.settings(), cell.value().watermark().clock());
                roster.startRound();
                comparison.startRound(cell.value().plan(), budget.footprints().all());
                isolation.startRound(holdsLease());
                followers.review(roster.copies());
                roster.nodes()
                        .filter(other -> !roster.isDown(other)
                                && roster.silentRounds(other)
                                        >= (roster.isPrompt(other)
                                                ? Promptness.HICCUP_ROUNDS
                                                : SilenceLimit.LATE_ROUNDS))
                        .forEach(node.rpc()::ping);
                wake();
                directives.makeRound();
            } else {
                fibers.sleep(directives.roundMillis());
            }
            roster.noteAnswer(node.id(), (int) ((fibers.now() - start) / directives.roundMillis()));
        }
    }

    void wake() {
        hasNews = true;
        news.raise();
    }

    private void await(BooleanSupplier condition, String otherwise) {
        if (!decided.await(condition, TimeLimits.RESEND_MILLIS / 2)) {
            throw EngineException.unavailable(otherwise);
        }
    }
}
