package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterSummary;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Senders;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.protocol.WriterCalls.Marks;
import dev.windlass.engine.protocol.WriterCalls.Order;
import dev.windlass.engine.protocol.WriterCalls.Outcome;
import dev.windlass.engine.protocol.WriterCalls.Outcomes;
import dev.windlass.engine.protocol.WriterCalls.Recall;
import dev.windlass.engine.protocol.WriterCalls.Refusal;
import dev.windlass.engine.protocol.WriterCalls.Relay;
import dev.windlass.engine.protocol.WriterCalls.WriterId;
import dev.windlass.engine.writers.Writer;
import dev.windlass.engine.writers.Writers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Carries out the orders of {@link Writers} for one coordinator's term. It answers each order only once a later
 * coordinator would honour the answer.
 */
final class WriterHandlers implements Writers.Office {
    private static final long PATIENCE_MILLIS = TimeLimits.RESEND_MILLIS / 2;

    /**
     * How long a new coordinator waits for a node to tell the marks that it has heard. A node that has failed with the old
     * coordinator must not hold up the replies for long.
     */
    private static final long RECALL_MILLIS = 500;

    private final NodeContext node;
    private final Fibers fibers;
    private final Coordinator coordinator;
    private final Roster roster;
    private final DirectiveSender directives;
    private final WallClosing closing;
    private final OvertakenOrders overtaken;
    private final TimeLimit limit;
    private final Writers writers;
    private final Signal opened;

    /**
     * For each writer, when it last gave an order. These are kept here, since writers renew too often for the
     * {@link OvertakenOrders} to remember.
     */
    private final Map<Writer, Precedents> precedents = new WeakHashMap<>();

    /** Until this time, the previous coordinator may still be telling a writer that it is registered. */
    private final long overlapEndsAt;

    private boolean isOpen;
    private boolean hasRecalled;

    /**
     * The sequence numbers of the first directives after a writer's last change of terms, and after its last order of
     * any kind. They show whether a new order is out of date.
     */
    private record Precedents(long changedBefore, long calledBefore) {
        static final Precedents NONE = new Precedents(0, 0);
    }

    /** The answer to an order that has been carried out in memory. Getting it waits until the outcome is stored, or throws. */
    private interface Answer extends Supplier<Outcome> {}

    WriterHandlers(
            NodeContext node,
            Coordinator coordinator,
            Scope scope,
            Roster roster,
            DirectiveSender directives,
            WallClosing closing,
            OvertakenOrders overtaken) {
        Control claimed = coordinator.stored();
        this.node = node;
        this.fibers = node.fibers();
        this.coordinator = coordinator;
        this.roster = roster;
        this.directives = directives;
        this.closing = closing;
        this.overtaken = overtaken;
        this.limit = new TimeLimit(node.settings());
        this.writers = new Writers(
                node,
                scope,
                claimed.term(),
                directives.clusterTime() - claimed.office().aliveAt(),
                this);
        this.opened = new Signal(fibers);
        this.isOpen = claimed.holds().equals(Holds.NONE);
        this.hasRecalled = isOpen;
        this.overlapEndsAt = fibers.now() + (isOpen ? 0 : TimeLimits.LEASE_MILLIS);
        if (!isOpen) {
            scope.spawn(() -> takeOver(claimed));
        }
    }

    /** Returns the first window that a writer or a hold keeps open. */
    long firstHeld() {
        return isOpen ? writers.firstHeld() : Long.MIN_VALUE;
    }

    /** Returns the first window for which a replay's writers may still have links to send. */
    long firstNotReplayed() {
        return isOpen ? writers.firstNotReplayed() : Long.MIN_VALUE;
    }

    /** Returns the writers whose marks are before a time. Call {@link #awaitOpen} first. */
    List<WriterMark> marksBefore(long time) {
        return writers.marksWhere(writer -> writer.mark() < time);
    }

    /**
     * Returns the writers whose marks are before a time, and that have not said since then that they have caught up. Call
     * {@link #awaitOpen} first.
     */
    List<WriterMark> notCaughtUpSince(long time) {
        return writers.marksWhere(writer -> writer.mark() < time && writer.caughtUpAt() < time);
    }

    WriterSummary summary(Control control) {
        ReplayStage replay = control.replayStage();
        boolean followsMarks = control.watermark().clock() == ClockMode.WALL || replay == ReplayStage.FOLLOWING_MARKS;
        return writers.summary(followsMarks ? control.watermark().firstOpen() : Long.MAX_VALUE, replay);
    }

    Marks marks() {
        awaitOpen();
        awaitRecalled();
        return new Marks(writers.marksWhere(_ -> true));
    }

    Outcomes serve(Relay relay) {
        List<Optional<Answer>> refusals =
                relay.orders().stream().map(this::refusalOfTime).toList();
        awaitOpen();
        List<Answer> answers = new ArrayList<>();
        for (int place = 0; place < refusals.size(); place++) {
            Order order = relay.orders().get(place);
            answers.add(refusals.get(place).orElseGet(() -> carryOut(order)));
        }
        List<WriterMark> marks = new ArrayList<>();
        Map<String, Long> ages = new HashMap<>();
        relay.oldSigns().forEach(sign -> ages.put(sign.name(), sign.ageMillis()));
        for (String name : relay.sending()) {
            writers.find(new WriterId(name, /* hold= */ false)).ifPresent(writer -> {
                writers.renew(writer, ages.getOrDefault(name, 0L));
                marks.add(new WriterMark(name, writer.mark()));
            });
        }
        awaitRecalled();
        List<Outcome> outcomes = answers.stream().map(Answer::get).toList();
        if (outcomes.stream().anyMatch(WriterHandlers::isOvertaken)) {
            // Send the node a directive now. It retries once it has heard a newer one, which would otherwise take up to
            // a round.
            directives.inform(relay.node());
        }
        return new Outcomes(outcomes, marks);
    }

    @Override
    public long clusterTime() {
        return directives.clusterTime();
    }

    @Override
    public long replayEndsAt() {
        Control control = coordinator.stored();
        return control.progress().isReplaying()
                ? Writers.NOT_ENDED
                : control.replay().liveAt();
    }

    @Override
    public boolean isHearing() {
        return coordinator.holdsLease()
                && roster.hearsMajorityOfVoters()
                && roster.all(
                        coordinator.stored().plan(), report -> report.input().accepting());
    }

    @Override
    public boolean mayStillDetour(long begunBy) {
        return closing.mayStillDetour(begunBy);
    }

    @Override
    public Senders senders() {
        return roster.nodes()
                .boxed()
                .flatMap(other -> roster.live(other).stream())
                .map(report -> report.input().senders())
                .reduce(Senders.NONE, Senders::and);
    }

    @Override
    public void storePageCount(int pages) {
        store(holds -> new Holds(holds.all(), Math.max(pages, holds.pages())));
    }

    @Override
    public void wake() {
        coordinator.wake();
    }

    private void takeOver(Control claimed) {
        try {
            writers.takeOver(claimed.holds().pages(), claimed.watermark().firstOpen(), TimeLimits.LEASE_MILLIS);
        } catch (EngineException _) {
            // Another coordinator has taken over, so this one's next write will end its term.
            return;
        }
        if (!claimed.holds().all().isEmpty()) {
            moveToPages(claimed.holds().oneForEachName(), claimed.watermark().firstOpen());
        }
        isOpen = true;
        opened.raise();
        wake();
        fibers.forEach(roster.nodes().boxed().toList(), this::recallMarksOf);
        hasRecalled = true;
        opened.raise();
    }

    private void recallMarksOf(int other) {
        try {
            if (!roster.isDown(other)) {
                node.rpc()
                        .call(other, new Recall(), RECALL_MILLIS, () -> !roster.isDown(other))
                        .all()
                        .forEach(writers::recall);
            }
        } catch (EngineException _) {
            // Go on without that node's marks. Its writers will repeat them.
        }
    }

    private void awaitRecalled() {
        if (!opened.await(() -> hasRecalled, PATIENCE_MILLIS)) {
            throw EngineException.unavailable("The coordinator has not collected the writers' marks yet");
        }
    }

    private void moveToPages(List<Holds.Hold> old, long firstOpen) {
        List<BooleanSupplier> stored = new ArrayList<>();
        for (Holds.Hold hold : old) {
            Writer writer = writers.mark(
                    new WriterId(hold.name(), /* hold= */ true),
                    node.settings().startOf(hold.firstOpen()),
                    new WriterTerms(hold.leftMillis(), null),
                    firstOpen,
                    /* call= */ 0);
            stored.add(writers.whetherStored(writer));
        }
        stored.forEach(isStored -> writers.await(isStored, Fibers.FOREVER));
        store(holds -> new Holds(List.of(), holds.pages()));
    }

    /** Stores a change of the holds, and retries until that succeeds. So the change must have no further effect if it is made twice. */
    private void store(UnaryOperator<Holds> change) {
        var _ = fibers.retry(
                () -> {
                    coordinator.propose(
                            control -> control.withHolds(change.apply(control.holds())),
                            (control, _) -> change.apply(control.holds()).equals(control.holds()),
                            "The pages of the writers are not counted yet");
                    return true;
                },
                _ -> {});
    }

    /**
     * Waits until the writers have been read from the metadata and this coordinator holds its lease, so that a change
     * can follow without a wait.
     */
    void awaitOpen() {
        if (!opened.await(() -> isOpen, PATIENCE_MILLIS)) {
            throw EngineException.unavailable("The coordinator has not read its writers yet");
        }
        var _ = coordinator.readControl();
    }

    private Optional<Answer> refusalOfTime(Order order) {
        if (order.mark() == null) {
            return Optional.empty();
        }
        var _ = coordinator.readControl();
        try {
            limit.require(order.id().hold() ? "hold" : "mark", order.mark(), coordinator);
            return Optional.empty();
        } catch (EngineException e) {
            return Optional.of(refusing(e));
        }
    }

    private Answer carryOut(Order order) {
        try {
            return order.mark() == null ? end(order) : mark(order, order.mark());
        } catch (EngineException e) {
            return refusing(e);
        }
    }

    private Answer mark(Order order, long mark) {
        String subject = order.id().inWords();
        Optional<Writer> known = writers.find(order.id());
        long changedBefore = known.map(writer -> precedentsOf(writer).changedBefore())
                .orElseGet(() -> overtaken.changedBefore(subject));
        overtaken.require(subject, order.basis(), changedBefore);
        boolean changes = known.map(writer -> writer.wouldChange(order.terms())).orElse(true);
        Writer writer = writers.mark(order.id(), mark, order.terms(), coordinator.decidedFirstOpen(), order.call());
        precedents.put(
                writer, new Precedents(changes ? directives.nextSequence() : changedBefore, directives.nextSequence()));
        BooleanSupplier isStored = writers.whetherStored(writer);
        return () -> {
            awaitStored(isStored);
            boolean registered = writer.announce(order.call());
            WriterState state = new WriterState(
                    order.id().name(),
                    writer.mark(),
                    coordinator.decidedFirstOpen(),
                    registered,
                    writer.fromWindow(),
                    clusterTime(),
                    replayStageOf(writer));
            return new Outcome(state, null, writer.registration());
        };
    }

    /**
     * Returns the stage of the replay for one writer. A writer that was behind when the cluster switched to the wall clock is still
     * replaying.
     */
    private ReplayStage replayStageOf(Writer writer) {
        ReplayStage stage = coordinator.stored().replayStage();
        return stage == ReplayStage.NONE && writers.isReplaying(writer) ? ReplayStage.FOLLOWING_MARKS : stage;
    }

    private Answer end(Order order) {
        String subject = order.id().inWords();
        writers.find(order.id())
                .ifPresent(writer -> overtaken.require(
                        subject, order.basis(), precedentsOf(writer).calledBefore()));
        overtaken.admit(subject, order.basis());
        List<Writer> ended = writers.end(order.id());
        ended.forEach(writer -> overtaken.noteChange(writer.id().inWords()));
        List<BooleanSupplier> stored =
                ended.stream().map(writers::whetherStored).toList();
        return () -> {
            stored.forEach(this::awaitStored);
            if (stored.isEmpty()) {
                // Confirm that this node is still the coordinator. Otherwise a successor might have registered the
                // writer.
                var _ = coordinator.readCurrentControl();
            }
            if (fibers.now() < overlapEndsAt) {
                fibers.sleep(overlapEndsAt - fibers.now());
            }
            return new Outcome(null, null, 0);
        };
    }

    private void awaitStored(BooleanSupplier isStored) {
        if (!writers.await(isStored, PATIENCE_MILLIS)) {
            throw EngineException.unavailable("The change of a writer or a hold is not stored yet");
        }
    }

    private Precedents precedentsOf(Writer writer) {
        return Objects.requireNonNullElse(precedents.get(writer), Precedents.NONE);
    }

    private static Answer refusing(EngineException cause) {
        return () -> new Outcome(null, new Refusal(cause.reason(), String.valueOf(cause.getMessage())), 0);
    }

    private static boolean isOvertaken(Outcome outcome) {
        return outcome.refusal() != null && outcome.refusal().reason() == EngineException.Reason.OVERTAKEN;
    }
}
