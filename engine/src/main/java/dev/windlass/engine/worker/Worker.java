package dev.windlass.engine.worker;

import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.backup.BackupCalls;
import dev.windlass.engine.backup.Page;
import dev.windlass.engine.backup.Pager;
import dev.windlass.engine.exchange.Frame;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.ingest.Admission;
import dev.windlass.engine.ingest.InputLog;
import dev.windlass.engine.ingest.ReadInput;
import dev.windlass.engine.ingest.Submit;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.Router;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.read.Ask;
import dev.windlass.engine.read.PartitionRows;
import dev.windlass.engine.read.QueryQueue;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the coordinator's directives, reports back, and answers for the partitions that this node owns. */
public final class Worker {
    private final NodeContext node;
    private final ClusterView view;
    private final long incarnation;
    private final Map<Integer, Partition> partitions = new TreeMap<>();
    private final Admission admission;
    private final Partition.Shared shared;
    private final ComputeThreads threads;
    private final Permits soleAttempt;
    private final Signal changed;
    private final Pace pace;
    private @Nullable Attempt attempt;
    private long adoptedEpoch;
    private long reportSequence;
    private boolean mayHaveNews;
    private boolean reportWanted;

    public Worker(NodeContext node) {
        this.node = node;
        this.view = node.view();
        this.incarnation = node.platform().scheduler().random().nextLong();
        this.admission = new Admission(node, this::inputLogs);
        this.threads =
                new ComputeThreads(node.fibers(), node.platform().scheduler().cores(), new AtomicLong());
        this.soleAttempt = new Permits(node.fibers(), 1);
        this.changed = new Signal(node.fibers());
        this.pace = new Pace(node.fibers(), node.platform().scheduler());
        this.shared = new Partition.Shared(
                admission,
                new Permits(node.fibers(), node.platform().scheduler().cores() + 1),
                new Permits(node.fibers(), node.platform().scheduler().cores()),
                new Permits(node.fibers(), 1),
                this::noteChange);
        node.rpc().serveNotices(Directive.class, this::follow);
        node.rpc().serveAtOnce(Frame.class, this::receive);
        node.rpc().serve(Submit.class, this::submit);
        node.rpc().serve(ReadInput.class, this::readInput);
        node.rpc().serve(Ask.class, this::answer);
        node.rpc().serve(BackupCalls.ReadPage.class, this::readPage);
        node.rpc().serve(BackupCalls.LoadPage.class, this::loadPage);
        node.fibers().spawn(this::sendReports);
    }

    /** Any thread may call this. */
    public long loopBusyMillis() {
        return threads.busyMillis().get();
    }

    public Admission admission() {
        return admission;
    }

    /** Returns a partition's queue, if it can answer now about the windows that were published by an epoch. */
    public Optional<QueryQueue> queriesOf(int partition, long epoch) {
        return Optional.ofNullable(partitions.get(partition))
                .filter(_ -> adoptedEpoch >= epoch)
                .flatMap(Partition::state)
                .map(StateLog::queries);
    }

    private void follow(int sender, Directive directive) {
        // A directive that has been overtaken may be the one that asked for a report.
        reportWanted |= directive.wantsReport();
        noteChange();
        if (!view.hear(sender, directive)) {
            return;
        }
        node.rpc().stopDoubting(node.lineup().retired());
        NavigableSet<Integer> avoided = new TreeSet<>();
        IntStream.concat(
                        Arrays.stream(directive.downNodes()),
                        Arrays.stream(node.rpc().unreachableNodes()))
                .filter(other -> other != node.id())
                .forEach(avoided::add);
        node.platform().ledgers().avoid(avoided);
        if (view.plan().epoch() > adoptedEpoch) {
            adopt(view.plan());
        }
        partitions.values().forEach(Partition::dropPublished);
        if (attempt != null && directive.progress().epoch() == adoptedEpoch) {
            attempt.direct(directive.batch());
        }
        view.changed().raise();
        noteChange();
    }

    private void adopt(Plan plan) {
        adoptedEpoch = plan.epoch();
        if (attempt != null) {
            attempt.cancel();
            attempt = null;
        }
        boolean member = plan.members().contains(new Plan.Member(node.id(), incarnation));
        for (int number = 0; number < plan.owners().length; number++) {
            boolean owned = member && plan.owners()[number] == node.id();
            Partition held = partitions.get(number);
            if (held != null && (!owned || held.ownedSince() != plan.ownedSince()[number])) {
                held.close();
                partitions.remove(number);
            }
            if (owned) {
                partitions.computeIfAbsent(number, added -> new Partition(node, shared, plan, added));
            }
        }
        if (member) {
            attempt = new Attempt(
                    node, plan, List.copyOf(partitions.values()), threads, soleAttempt, changed, this::noteChange);
        }
    }

    private Request.Done receive(Frame frame) {
        if (attempt == null) {
            throw EngineException.unavailable("Node " + node.id() + " has no work");
        }
        attempt.receive(frame);
        return new Request.Done();
    }

    private Verdict submit(Submit request) {
        InputLog log = restored(request.partition(), Partition::input);
        if (!view.isInContact()) {
            throw EngineException.unavailable("Node " + node.id() + " is not in contact with a coordinator");
        }
        if (view.progress().isRestoring()) {
            throw EngineException.unavailable("The cluster is being restored from a backup");
        }
        return log.submit(request.submission());
    }

    private ReadInput.Page readInput(ReadInput request) {
        requireEpoch(request.epoch());
        Origin origin = view.progress().origin();
        if (origin != null && request.window() <= origin.window()) {
            throw EngineException.noLongerKept(request.window());
        }
        return restored(request.partition(), Partition::input).read(request);
    }

    private Page readPage(BackupCalls.ReadPage request) {
        requireEpoch(request.epoch());
        CarriedState state = restored(request.partition(), Partition::state).state();
        return node.fibers().compute(() -> Pager.read(node, state, request.window(), request.position()));
    }

    /** Waits for the attempt to be ready, because one that began before the restore first rolls everything back. */
    private BackupCalls.Wanted loadPage(BackupCalls.LoadPage request) {
        Loader loader = restored(request.partition(), Partition::state).loader();
        Origin origin = view.progress().origin();
        if (origin == null
                || !view.progress().comesFrom(request.backup())
                || attempt == null
                || !attempt.report().ready()) {
            throw EngineException.unavailable("Node " + node.id() + " is not ready for the restore yet");
        }
        return new BackupCalls.Wanted(loader.load(origin.window(), request.page()));
    }

    private Ask.Answers answer(Ask ask) {
        requireEpoch(ask.epoch());
        Query query = node.catalog().queries().get(ask.query());
        List<CompletableFuture<Rows>> answers = new ArrayList<>();
        for (PartitionRows request : ask.requests()) {
            QueryQueue queue = restored(request.partition(), Partition::state).queries();
            answers.add(queue.answer(query, request.rows(), ask.window()));
        }
        return new Ask.Answers(node.fibers().awaitAll(answers));
    }

    /** An owner in that epoch or a later one holds exactly what was committed, up to any window published by then. */
    private void requireEpoch(long epoch) {
        if (adoptedEpoch < epoch) {
            throw EngineException.unavailable("Node " + node.id() + " has not heard of the latest plan");
        }
    }

    /** Returns one side of a partition, after a short wait for it to be restored. */
    private <T> T restored(int number, Function<Partition, Optional<T>> side) {
        Supplier<Optional<T>> current =
                () -> Optional.ofNullable(partitions.get(number)).flatMap(side);
        changed.await(() -> !partitions.containsKey(number) || current.get().isPresent(), Router.RESEND_MILLIS / 2);
        return current.get()
                .orElseThrow(() -> EngineException.unavailable("Partition " + number + " is being moved or restored"));
    }

    private List<InputLog> inputLogs() {
        return partitions.values().stream()
                .flatMap(partition -> partition.input().stream())
                .toList();
    }

    private void noteChange() {
        mayHaveNews = true;
        changed.raise();
    }

    private void sendReports() {
        Report sent = null;
        while (true) {
            changed.await(() -> mayHaveNews);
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
        return new Report(
                incarnation,
                ++reportSequence,
                view.term(),
                view.sequence(),
                node.platform().scheduler().wallMillis(),
                adoptedEpoch,
                reportInput(),
                attempt == null ? new Report.Looping(false, "", "", null) : attempt.report(),
                node.rpc().unreachableNodes(),
                node.platform().ledgers().copies(),
                pace.standardWorkMillis(),
                partitions.values().stream()
                        .map(Partition::trouble)
                        .filter(trouble -> !trouble.isEmpty())
                        .findFirst()
                        .orElse(""));
    }

    private Report.Input reportInput() {
        List<InputLog> logs = inputLogs();
        long firstOpen = view.progress().firstOpen();
        long sealedBelow = logs.size() < partitions.size()
                ? 0
                : logs.stream().mapToLong(InputLog::sealedBelow).reduce(firstOpen, Math::min);
        return new Report.Input(
                partitions.values().stream().allMatch(Partition::isAccepting),
                admission.isPushingBack(),
                admission.arriving(),
                sealedBelow,
                WindowCount.merge(logs.stream()
                        .flatMap(log -> log.backlog().waitingBelow(sealedBelow).stream())
                        .toList()),
                new WindowCount(
                        firstOpen,
                        logs.stream()
                                .mapToLong(log -> log.backlog().records(firstOpen))
                                .sum()),
                admission.backlogBytes());
    }
}
