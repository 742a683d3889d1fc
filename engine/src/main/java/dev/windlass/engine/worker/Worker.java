package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Limit;
import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.exchange.Detour;
import dev.windlass.engine.exchange.Frame;
import dev.windlass.engine.exchange.MissingFrame;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.ingest.Admission;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Duties;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.SteadyClock;
import dev.windlass.engine.read.LocalCopies;
import dev.windlass.engine.wire.Request;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Follows the coordinator's directives, and reports back. */
public final class Worker {
    private final NodeContext node;
    private final ClusterView view;
    private final long incarnation;
    private final OwnedPartitions partitions;
    private final ComputeThreads threads;
    private final Permits soleAttempt;
    private final Signal changed;
    private final Watcher watcher;
    private final StoreReach reach;
    private final SteadyClock clock;
    private @Nullable Attempt attempt;
    private final WindowTrace trace = new WindowTrace();
    private final ReportParts parts = new ReportParts();
    private Report.@Nullable Answer reported;
    private boolean mayHaveNews;

    private boolean leaving;

    public Worker(NodeContext node) {
        this.node = node;
        this.view = node.view();
        this.incarnation = node.platform().scheduler().random().nextLong();
        this.threads = new ComputeThreads(
                node.fibers(),
                node.platform().scheduler().cores(),
                node.tuning().limit(Limit.LIGHT_SUPERSTEP_ROWS),
                new AtomicLong(),
                new AtomicLong());
        this.soleAttempt = new Permits(node.fibers(), 1);
        this.changed = new Signal(node.fibers());
        this.watcher = new Watcher(node);
        this.clock = new SteadyClock(node.fibers()::now);
        this.partitions = new OwnedPartitions(node, changed, this::noteChange);
        this.reach = new StoreReach(node, () -> !partitions.trouble().isEmpty());
        node.rpc().serveNoticesAtOnce(Directive.class, this::hear);
        node.rpc().serveAtOnce(Frame.class, this::receive);
        node.rpc().serveNoticesAtOnce(MissingFrame.class, this::noteMissing);
        node.rpc().serveNoticesAside(Detour.class, (_, detour) -> node.rpc().tell(detour.target(), detour.frame()));
        OwnerHandlers.open(
                node, partitions, () -> attempt != null && attempt.report().ready());
        node.fibers().spawn(this::sendReports);
    }

    /** Returns how long the loop's threads have been busy. Any thread may call this. */
    public long loopBusyMillis() {
        return threads.busyMillis();
    }

    public Admission admission() {
        return partitions.admission();
    }

    public LocalCopies copies() {
        return partitions.replicas();
    }

    /**
     * Asks that other nodes take this node's partitions, and waits until they have, until no other node is left, or until the limit
     * has passed.
     */
    public void handOver(long limitMillis) {
        leaving = true;
        changed.await(() -> partitions.all().isEmpty() || isAlone(), limitMillis);
    }

    private boolean isAlone() {
        return node.lineup().nodes().allMatch(other -> other == node.id() || view.isDown(other));
    }

    /**
     * Handles a directive from the coordinator. The answer is sent from this very call, so that an idle node wakes no
     * fiber for it.
     */
    private void hear(int sender, Directive directive) {
        long term = view.term();
        long epoch = partitions.epoch();
        if (view.hear(sender, directive)) {
            follow(directive);
        }
        if (view.term() != term || partitions.epoch() != epoch) {
            node.rpc().endCallsTo(view::isDown);
        }
        // Report even on an outdated directive, since that may be the one that asked for a report.
        report(directive.wantsReport());
        changed.raise();
    }

    private void follow(Directive directive) {
        trace.noteHeard(directive.progress());
        parts.noteReceipt(directive.own().receipt());
        avoidUnhealthyNodes(directive);
        if (view.plan().epoch() > partitions.epoch()) {
            adopt(view.plan());
        }
        partitions.dropPublished();
        if (attempt != null && directive.progress().epoch() == partitions.epoch()) {
            attempt.direct(directive.batch(), directive.progress());
        }
        Duties duties = directive.own().duties();
        if (duties != null && directive.progress().epoch() == partitions.epoch()) {
            partitions.direct(duties);
        }
        Allowance allowance = directive.own().allowance();
        if (allowance != null && allowance.incarnation() == incarnation) {
            partitions.admission().credit().grant(allowance);
            node.platform().ledgers().setThrifty(allowance.diskIsScarce());
        }
        // A member without partitions has nothing to restore.
        boolean restored =
                attempt == null ? isMemberOf(view.plan()) : attempt.report().ready();
        node.platform().ledgers().setCatchingUp(!restored || directive.batch() != null);
        view.changed().raise();
    }

    private void avoidUnhealthyNodes(Directive directive) {
        Directive.Standings standings = directive.standings();
        node.rpc().stopDoubting(node.lineup().retired());
        watcher.noteDown(standings.down());
        reach.noteCutOff(setOf(standings.cutOff()));
        Set<Integer> avoided = setOf(standings.down());
        avoided.addAll(setOf(node.rpc().unreachableNodes()));
        avoided.remove(node.id());
        node.platform().ledgers().avoid(avoided);
        Set<Integer> slow = new TreeSet<>();
        standings.slow().forEach(found -> slow.add(found.node()));
        node.platform().metadata().avoidSlow(slow);
        node.platform().metadata().avoidDown(directive.authority() == null ? Set.of() : setOf(standings.down()));
        Set<Integer> spared = setOf(standings.spared());
        spared.addAll(slow);
        node.platform().ledgers().avoidSlow(spared);
    }

    private static Set<Integer> setOf(int[] nodes) {
        Set<Integer> set = new TreeSet<>();
        for (int other : nodes) {
            set.add(other);
        }
        return set;
    }

    private void adopt(Plan plan) {
        if (attempt != null) {
            attempt.cancel();
            attempt = null;
        }
        partitions.adopt(plan, isMemberOf(plan));
        if (!partitions.all().isEmpty()) {
            attempt = new Attempt(node, plan, partitions.all(), threads, soleAttempt, changed, this::noteChange);
        }
    }

    private boolean isMemberOf(Plan plan) {
        return plan.members().contains(new Plan.Member(node.id(), incarnation));
    }

    private Request.Done receive(Frame frame) {
        if (attempt == null) {
            throw EngineException.unavailable("Node " + node.id() + " has no work");
        }
        attempt.receive(frame);
        return new Request.Done();
    }

    private void noteMissing(int asker, MissingFrame missing) {
        if (attempt != null) {
            attempt.noteMissing(asker, missing);
        }
    }

    private void noteChange() {
        mayHaveNews = true;
        changed.raise();
    }

    private void sendReports() {
        while (true) {
            changed.await(() -> mayHaveNews && view.coordinator() >= 0);
            report(/* evenWithoutNews= */ false);
        }
    }

    private void report(boolean evenWithoutNews) {
        String cut = reach.cut();
        Report.Looping looping = attempt == null ? Report.Looping.IDLE : attempt.report();
        Report.Work work = new Report.Work(
                partitions.epoch(),
                partitions.reportInput(looping.directed()),
                looping,
                cut.isEmpty() ? partitions.trouble() : cut,
                !cut.isEmpty());
        trace.noteReported(work.input());
        if (evenWithoutNews
                || reported == null
                || reported.term() != view.term()
                || work.isNewsAfter(reported.work())) {
            Report report = reportOn(work);
            reported = report.answer();
            node.rpc().tell(view.coordinator(), parts.updateFor(report));
        }
        mayHaveNews = false;
    }

    private Report reportOn(Report.Work work) {
        Ledgers ledgers = node.platform().ledgers();
        clock.read(node.platform().scheduler().wallMillis());
        return new Report(
                new Report.Answer(
                        incarnation,
                        reported == null ? 1 : reported.sequence() + 1,
                        view.term(),
                        view.sequence(),
                        clock.time(),
                        clock.jumpMillis(),
                        work,
                        node.rpc().unreachableNodes(),
                        watcher.timings(),
                        threads.effort(),
                        partitions.kept()),
                new Report.Holdings(
                        ledgers.copies(),
                        ledgers.crowdedLedgers(),
                        partitions.replicas().report()),
                partitions.reportUsage(),
                new Report.Program(
                        node.catalog().job().build(), node.platform().release(), Keeping.of(node.settings()), leaving));
    }
}
