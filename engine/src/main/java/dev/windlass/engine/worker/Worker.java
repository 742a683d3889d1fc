package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Limit;
import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.exchange.Frame;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.ingest.Admission;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.SlowNode;
import dev.windlass.engine.protocol.SteadyClock;
import dev.windlass.engine.read.LocalCopies;
import dev.windlass.engine.wire.Request;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    private final SteadyClock clock;
    private @Nullable Attempt attempt;
    private long reportSequence;
    private boolean mayHaveNews;
    private boolean reportWanted;
    private boolean leaving;

    public Worker(NodeContext node) {
        this.node = node;
        this.view = node.view();
        this.incarnation = node.platform().scheduler().random().nextLong();
        this.threads = new ComputeThreads(
                node.fibers(),
                node.platform().scheduler().cores(),
                node.tuning().limit(Limit.LIGHT_SUPERSTEP_ROWS),
                new AtomicLong());
        this.soleAttempt = new Permits(node.fibers(), 1);
        this.changed = new Signal(node.fibers());
        this.watcher = new Watcher(node);
        this.clock = new SteadyClock(node.fibers()::now);
        this.partitions = new OwnedPartitions(node, changed, this::noteChange);
        node.rpc().serveNotices(Directive.class, this::follow);
        node.rpc().serveAtOnce(Frame.class, this::receive);
        OwnerDesk.open(
                node, partitions, () -> attempt != null && attempt.report().ready());
        node.fibers().spawn(this::sendReports);
    }

    /** Any thread may call this. */
    public long loopBusyMillis() {
        return threads.busyMillis().get();
    }

    public Admission admission() {
        return partitions.admission();
    }

    public LocalCopies copies() {
        return partitions.replicas();
    }

    /** Has other nodes take this one's partitions, and waits until they have, for as long as there are any and the limit allows. */
    public void handOver(long limitMillis) {
        leaving = true;
        changed.await(() -> partitions.all().isEmpty() || isAlone(), limitMillis);
    }

    private boolean isAlone() {
        return node.lineup().nodes().allMatch(other -> other == node.id() || view.isDown(other));
    }

    private void follow(int sender, Directive directive) {
        // A directive that has been overtaken may be the one that asked for a report.
        reportWanted |= directive.wantsReport();
        noteChange();
        if (!view.hear(sender, directive)) {
            return;
        }
        avoidUnhealthyNodes(directive);
        if (view.plan().epoch() > partitions.epoch()) {
            adopt(view.plan());
        }
        partitions.dropPublished();
        if (attempt != null && directive.progress().epoch() == partitions.epoch()) {
            attempt.direct(directive.batch(), directive.progress());
        }
        if (directive.duties() != null && directive.progress().epoch() == partitions.epoch()) {
            partitions.direct(directive.duties());
        }
        Allowance allowance = directive.allowance();
        if (allowance != null && allowance.incarnation() == incarnation) {
            partitions.admission().credit().grant(allowance);
            node.platform().ledgers().setThrifty(allowance.diskIsScarce());
        }
        // A member without partitions has nothing to restore.
        boolean restored =
                attempt == null ? isMemberOf(view.plan()) : attempt.report().ready();
        node.platform().ledgers().setCatchingUp(!restored || directive.batch() != null);
        view.changed().raise();
        noteChange();
    }

    private void avoidUnhealthyNodes(Directive directive) {
        node.rpc().stopDoubting(node.lineup().retired());
        watcher.noteDown(directive.downNodes());
        NavigableSet<Integer> avoided = new TreeSet<>();
        IntStream.concat(
                        Arrays.stream(directive.downNodes()),
                        Arrays.stream(node.rpc().unreachableNodes()))
                .filter(other -> other != node.id())
                .forEach(avoided::add);
        node.platform().ledgers().avoid(avoided);
        Set<Integer> slow = directive.slowNodes().stream().map(SlowNode::node).collect(Collectors.toSet());
        node.platform().metadata().avoidSlow(slow);
        node.platform()
                .metadata()
                .avoidDown(
                        directive.authority() == null
                                ? Set.of()
                                : Arrays.stream(directive.downNodes()).boxed().collect(Collectors.toSet()));
        node.platform()
                .ledgers()
                .avoidSlow(Stream.concat(
                                slow.stream(),
                                Arrays.stream(directive.sparedNodes()).boxed())
                        .collect(Collectors.toSet()));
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

    private void noteChange() {
        mayHaveNews = true;
        changed.raise();
    }

    private void sendReports() {
        Report sent = null;
        while (true) {
            changed.await(() -> mayHaveNews && view.coordinator() >= 0);
            Report report = report();
            if (reportWanted || sent == null || report.isNewsAfter(sent)) {
                node.rpc().tell(view.coordinator(), report);
                sent = report;
            }
            mayHaveNews = false;
            reportWanted = false;
        }
    }

    private Report report() {
        clock.read(node.platform().scheduler().wallMillis());
        return new Report(
                incarnation,
                node.catalog().job().build(),
                ++reportSequence,
                view.term(),
                view.sequence(),
                clock.time(),
                clock.jumpMillis(),
                partitions.epoch(),
                partitions.reportInput(),
                attempt == null ? Report.Looping.IDLE : attempt.report(),
                node.rpc().unreachableNodes(),
                node.platform().ledgers().copies(),
                node.platform().ledgers().crowdedLedgers(),
                partitions.replicas().report(),
                partitions.reportUsage(),
                leaving,
                watcher.timings(),
                partitions.trouble(),
                node.platform().release(),
                partitions.kept(),
                Keeping.of(node.settings()));
    }
}
