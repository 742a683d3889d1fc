package dev.windlass.engine.ingest;

import static dev.windlass.engine.protocol.Report.Delayed.NONE;
import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;
import static dev.windlass.engine.protocol.Retries.RETRY_MILLIS;
import static dev.windlass.engine.protocol.Retries.TIMEOUT_MILLIS;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches that this node knows to be on their way: those that arrive or wait in it, those that it has turned away, and those
 * that may be queued behind the last ones. The coordinator keeps their windows open.
 */
public final class Outstanding {
    /**
     * A call or a batch that has waited this long counts as delayed. A node also keeps what it has seen in its reports
     * for this long.
     */
    public static final long DELAY_MILLIS = 1_000;

    /** The window number used for a batch that has not been parsed yet, and so may have records for any window. */
    public static final long ANY_WINDOW = 0;

    /** A call that takes less than this is ordinary latency, which the grace period covers. */
    private static final long HICCUP_MILLIS = 200;

    /**
     * The owner judges a batch's age if no more than one record in so many was left out on the way to it, since so few
     * hardly move the median.
     */
    private static final int RECORDS_PER_UNSEEN = 10;

    private static final long NOT_READ = Long.MAX_VALUE;

    private final NodeContext node;
    private final Runnable onChange;
    private final Refusals refusals;
    private final QueueHeads queueHeads;
    private final Set<Call> calls = new LinkedHashSet<>();

    private final PauseWatch pauses;
    private final PortWatch ports;
    private final Repeats repeats = new Repeats();

    private final Map<Long, Report.Queued> queued = new TreeMap<>();
    private final Map<Long, Report.Queued> repeated = new TreeMap<>();

    /** By window, until when to expect the retry of a batch that this node has sent away to other nodes. */
    private final NavigableMap<Long, Long> diverted = new TreeMap<>();

    /**
     * By window, until when to wait for a retry that no key's owner is waiting for. After that the coordinator asks all
     * nodes again.
     */
    private final NavigableMap<Long, Long> awaited = new TreeMap<>();

    /**
     * By the moment at which this node refused some batches unread, until when it reports them as pending. After that,
     * their partitions' owners report them.
     */
    private final Map<Refusals.Since, Long> handedOn = new LinkedHashMap<>();

    private final long startedAt;
    private boolean knowsShortage;
    private boolean lacksStorage;
    private long afterCloseBytes;
    private long heldUpUntil = Long.MIN_VALUE;

    /**
     * A client's call in progress. Any thread may create one. Until its batch is parsed, the call counts as having records for any
     * window.
     */
    static final class Call {
        private Refusals.Since since = new Refusals.Since(0, 0);
        private boolean hasBegun;
        private long readAt = NOT_READ;
        private long firstWindow = ANY_WINDOW;
        private long firstNotDue = NONE;
        private long listedUntil = Long.MAX_VALUE;
        private @Nullable BatchAge age;

        /** Whether the batch has no record for an open window. */
        private boolean isLate;

        private boolean isReported;

        /** Whether a registered writer sent the batch. The writer's mark then keeps windows open for whatever it has queued. */
        boolean hasMark;
    }

    /** When a call began. {@code firstNotDue} is the first window that was not due then, unless its batch has been read. */
    record Beginning(Refusals.Since since, long firstNotDue) {}

    /** {@code onChange} is told when a due window has stopped waiting for a call. */
    public Outstanding(NodeContext node, Runnable onChange) {
        this.node = node;
        this.onChange = onChange;
        this.refusals =
                new Refusals(node.fibers()::now, this::since, node.settings().memoryBytes());
        this.queueHeads = new QueueHeads(node);
        this.pauses = new PauseWatch(node, onChange);
        this.ports = new PortWatch(node);
        this.startedAt = node.fibers().now() - node.platform().scheduler().uptimeMillis();
    }

    QueueHeads queueHeads() {
        return queueHeads;
    }

    /** Notes the first byte of a call, unless that is known. */
    void begin(Call call) {
        if (!call.hasBegun) {
            call.hasBegun = true;
            call.since = since();
            call.firstNotDue = queueHeads.firstNotDueAt(node.view().clusterTime());
            calls.add(call);
        }
    }

    /**
     * Notes the end of a call's request. If the call got no verdict and a window may be waiting for it, the window goes
     * on waiting for the retry. This then returns when the call began, for the node that refused the batch, which knows
     * only the time of the refusal.
     */
    Optional<Beginning> endArrival(Call call) {
        call.hasBegun = true;
        if (call.readAt == NOT_READ) {
            // The coordinator asks for reports only a moment after a window has fallen due, so a call that spans that
            // moment counts as reported.
            call.isReported |= call.firstNotDue < dueBelow();
            if (call.isReported) {
                call.listedUntil = now() + RETRY_MILLIS;
                awaited.put(call.firstNotDue, call.listedUntil);
            } else {
                calls.remove(call);
            }
        }
        return call.isReported && calls.contains(call)
                ? Optional.of(new Beginning(call.since, call.readAt == NOT_READ ? call.firstNotDue : NONE))
                : Optional.empty();
    }

    /** Notes that a batch which was turned away unread had begun to arrive earlier. */
    void backdate(String key, Beginning beginning) {
        refusals.backdate(key, beginning.since(), beginning.firstNotDue());
    }

    /**
     * Runs {@code submit} for a client's call and tracks it, given the batch's records and their windows. The future
     * must complete on a fiber.
     */
    CompletableFuture<Verdict> during(
            Call call, Submission batch, Rows read, long[] windows, Supplier<CompletableFuture<Verdict>> submit) {
        boolean isClients = (call.hasBegun || windows.length > 0) && !Submission.isOrdered(batch.key());
        begin(call);
        call.readAt = now();
        long firstOpen = node.view().progress().firstOpen();
        call.firstWindow = firstFrom(firstOpen, windows);
        call.isLate = call.firstWindow == NONE;
        call.age = windows.length == 0 ? null : BatchAge.of(List.of(read));
        // A stuck batch's own windows may have closed at their time limit. The batches queued behind it in its client
        // still need the first open one.
        call.firstWindow = call.isLate ? firstOpen : call.firstWindow;
        long windowIfRefused = call.firstWindow;
        if (call.age != null && isOnWallClock()) {
            windowIfRefused = Math.clamp(queueHeads.firstBehind(call.age.medianTime()), firstOpen, call.firstWindow);
            call.firstWindow = Math.clamp(call.firstNotDue, firstOpen, windowIfRefused);
        }
        tellIfReported(call);
        // A node that has lost contact with the coordinator may be reading requests whose senders have long gone
        // elsewhere.
        boolean isFresh = node.view().isInContact();
        long refusedFor = windowIfRefused;
        boolean mayBeAbandoned = pauses.hasJustWoken() && !call.isLate;
        return submit.get().whenComplete((verdict, failure) -> {
            if (failure == null && !verdict.repeated() && isClients && !call.hasMark && hidesAge(call.age, verdict)) {
                noteQueued(NONE, /* overdue= */ !isOnlyJustAhead(call.age), /* isRepeat= */ false);
            }
            if (mayBeAbandoned && failure == null && verdict.repeated()) {
                // Wait for one more retry. The key's owner ignores further repeats as a sign of a backlog, but the
                // sender may still lack the verdict.
                awaited.merge(refusedFor, now() + RETRY_MILLIS, Math::max);
            }
            EngineException.Reason reason = failure instanceof EngineException refusal ? refusal.reason() : null;
            if (failure == null && isFresh && !isHeldUp(call)) {
                // Note the batch's age here only if many of its records were left out. Otherwise the owner does, since
                // only it sees every repeat.
                if (read.size() - batch.records().size() > read.size() / RECORDS_PER_UNSEEN) {
                    noteUnlogged(batch.key(), call.age, /* isRepeat= */ false);
                } else if (call.isReported) {
                    // Report the batch's age from here too, since this node's report without the call may arrive before
                    // the owner's report with it.
                    queuedAge(call.age).ifPresent(age -> noteAge(age, /* mayBeOverdue= */ false));
                }
            }
            // A partition's owner reports its own refusals, since it will see their retries. This call stays listed
            // until that report can have arrived.
            if (reason == EngineException.Reason.OVERLOADED) {
                call.listedUntil = now() + 2 * Directive.roundMillis(node.lineup());
                call.firstWindow = refusedFor;
                if (batch.records().size() == 0) {
                    queuedAge(call.age).ifPresent(age -> noteAge(age, /* mayBeOverdue= */ true));
                }
            }
            end(batch, call, reason == EngineException.Reason.UNAVAILABLE);
        });
    }

    /**
     * Tells whether a batch's times say nothing of its age, because it is invalid, late or from a fast clock. It may
     * then have waited in its client for any time.
     */
    private boolean hidesAge(@Nullable BatchAge age, Verdict verdict) {
        return isOnWallClock()
                && (age == null
                        || age.medianTime() < verdict.fromTime()
                        || age.medianTime() > node.view().latestTime() + DELAY_MILLIS);
    }

    /**
     * Tells whether a batch is ahead of the clock by only seconds. A backlog cannot stay so from one outage to the next, since each
     * would make its batches look that much older.
     */
    private boolean isOnlyJustAhead(@Nullable BatchAge age) {
        long time = node.view().latestTime();
        return age != null && age.medianTime() > time && age.medianTime() <= time + DETOUR_MILLIS;
    }

    void noteAllowance(Allowance latest) {
        Room shortage = latest.shortage();
        knowsShortage = shortage != null;
        lacksStorage = shortage != null && (shortage.resource() != Resource.MEMORY || latest.diskIsScarce());
        afterCloseBytes = latest.afterCloseBytes();
    }

    /**
     * Notes that this node has just turned a batch away unread, and is about to tell its owner. Returns the present
     * moment, for that message.
     */
    Beginning noteHandedOn() {
        handedOn.values().removeIf(until -> until <= now());
        handedOn.put(since(), now() + 2 * Directive.roundMillis(node.lineup()));
        return new Beginning(since(), queueHeads.firstNotDueAt(node.view().clusterTime()));
    }

    /** Notes that a batch has been turned away that may be for any window, and whose retry nobody will recognise. */
    void noteTurnedAway() {
        diverted.put(ANY_WINDOW, now() + RETRY_MILLIS);
    }

    /**
     * Notes that this node, as a batch's owner, has no room for it. Windows may wait long for the retry, since its
     * arrival ends the wait.
     */
    void noteRefused(String key, long window, long bytes, List<Part> parts) {
        queueHeads.noteRefused(key, parts);
        // A batch with no record to accept has no age here, and so counts from its first refusal.
        long firstBehind = parts.isEmpty() && isOnWallClock()
                ? Math.min(
                        refusals.windowOf(key),
                        queueHeads.firstBehind(node.view().clusterTime()))
                : queueHeads.firstBehind(parts);
        refusals.add(key, window, firstBehind, bytes, DETOUR_MILLIS);
    }

    /** Like {@link #noteRefused}, for a batch that no earlier window would gain by waiting for. */
    void noteNeverFits(String key, long window) {
        refusals.add(key, window, DETOUR_MILLIS);
    }

    /**
     * Notes that some node has turned a batch away without reading it. The wait allows for the retry going to a silent
     * node first.
     */
    void noteUnread(String key) {
        refusals.addUnread(key, queueHeads.firstNotDueAt(node.view().clusterTime()), RETRY_MILLIS + DETOUR_MILLIS);
    }

    /**
     * Notes that this node has logged a batch, or found it logged. If the batch was refused before, its sender gets
     * time to send the next one. If most of its records are old, it has waited in its client, and more may follow.
     */
    void noteLogged(String key, List<Part> parts, Optional<BatchAge> age) {
        if (!isOnWallClock()) {
            refusals.remove(key);
            return;
        }
        if (refusals.awaitsRetry(key)) {
            long window = Math.min(
                    refusals.windowOf(key),
                    parts.isEmpty() ? NONE : parts.getFirst().firstWindow());
            refusals.noteAnswered(key, Math.min(window, queueHeads.firstBehind(parts)), DELAY_MILLIS);
        }
        age.ifPresent(this::noteNewBatch);
    }

    /** Notes the age of a plain sender's batch that has just been logged, here or on another node. */
    void noteNewBatch(BatchAge age) {
        if (isOnWallClock()) {
            noteAge(age, /* mayBeOverdue= */ true, /* isRepeat= */ false);
        }
    }

    /** Notes that this node, as a batch's owner, has found its verdict. */
    void noteRepeated(Submission batch) {
        noteLogged(batch.key(), List.of(), Optional.empty());
        if (batch.records().size() > 0) {
            noteUnlogged(batch.key(), BatchAge.of(List.of(batch.records())), /* isRepeat= */ true);
        }
    }

    private void noteUnlogged(String key, @Nullable BatchAge read, boolean isRepeat) {
        queuedAge(read)
                .filter(age -> repeats.isFirst(key, age, node.view().progress().epoch()))
                .ifPresent(age -> noteAge(age, /* mayBeOverdue= */ true, isRepeat));
    }

    /**
     * Notes the age of a batch that this node has only forwarded. It counts as a repeat here, since its owner reports
     * it if it is new.
     */
    private void noteAge(BatchAge age, boolean mayBeOverdue) {
        noteAge(age, mayBeOverdue, /* isRepeat= */ true);
    }

    private void noteAge(BatchAge age, boolean mayBeOverdue, boolean isRepeat) {
        long time = node.view().clusterTime();
        if (time - age.medianTime() > DELAY_MILLIS) {
            noteQueued(
                    Math.min(node.settings().windowOf(age.medianTime()), queueHeads.firstBehind(age.medianTime())),
                    mayBeOverdue
                            && time - age.earliestTime()
                                    > node.settings().grace().toMillis(),
                    isRepeat);
        }
    }

    private void noteQueued(long window, boolean overdue, boolean isRepeat) {
        Map<Long, Report.Queued> byWindow = isRepeat ? repeated : queued;
        Report.Queued known = byWindow.get(window);
        // Replace an overdue batch only by another overdue one, since it must still be reported.
        if (overdue || known == null || !known.overdue()) {
            byWindow.put(window, new Report.Queued(window, now() - startedAt, overdue, isRepeat));
        }
    }

    /** Returns the room that batches which were turned away need, for windows before the given one. */
    long refusedBytesBefore(long window) {
        return refusals.bytesBefore(window);
    }

    public Report.Delayed report() {
        refusals.expire();
        calls.removeIf(call -> call.listedUntil <= now());
        diverted.values().removeIf(until -> until <= now());
        awaited.values().removeIf(until -> until <= now());
        handedOn.values().removeIf(until -> until <= now());
        List<Report.Queued> heads = new ArrayList<>();
        for (Map<Long, Report.Queued> byWindow : List.of(queued, repeated)) {
            byWindow.values().removeIf(batch -> startedAt + batch.at() + DELAY_MILLIS <= now());
            heads.addAll(byWindow.values());
        }
        long withoutRoom = refusals.firstNeedingMoreThan(afterCloseBytes);
        return new Report.Delayed(
                now() < heldUpUntil || calls.stream().anyMatch(this::isHeldUp),
                !refusals.isEmpty(),
                Math.min(refusals.firstWindow(), awaited.isEmpty() ? NONE : awaited.firstKey()),
                diverted.isEmpty() ? NONE : diverted.firstKey(),
                heads,
                pending(),
                now() - startedAt,
                node.settings().maxRetryWait().toMillis(),
                withoutRoom <= queueHeads.lastClosedTogether() ? withoutRoom : null,
                knowsShortage,
                lacksStorage,
                ports.closed());
    }

    /** Lists the batches in progress that windows should wait for. A batch that has not been parsed yet may be for any window. */
    private List<Report.Pending> pending() {
        long dueBelow = dueBelow();
        long term = node.view().term();
        Map<Long, Long> sinceByWindow = new TreeMap<>();
        if (pauses.isBehind()) {
            sinceByWindow.put(ANY_WINDOW, 0L);
        }
        Stream.concat(refusals.unread(), handedOn.keySet().stream())
                .forEach(since -> sinceByWindow.merge(ANY_WINDOW, since.sequenceIn(term), Math::min));
        for (Call call : calls) {
            if (call.firstWindow < dueBelow) {
                call.isReported = true;
                sinceByWindow.merge(call.firstWindow, call.since.sequenceIn(term), Math::min);
            }
        }
        return sinceByWindow.entrySet().stream()
                .map(entry -> new Report.Pending(entry.getKey(), entry.getValue()))
                .toList();
    }

    /**
     * Ends a call, and notes whether to wait for its retry. A client that has timed out retries whatever the outcome.
     * One that was refused promptly only has to ask another node.
     */
    private void end(Submission batch, Call call, boolean unavailable) {
        long tookMillis = now() - call.readAt;
        if (tookMillis >= HICCUP_MILLIS && !isHeldUp(call) && call.listedUntil == Long.MAX_VALUE) {
            // The call was too quick to be reported as slow. Keep it listed for as long again, for the batches that
            // have queued behind it.
            call.listedUntil = now() + tookMillis;
        }
        if (call.listedUntil == Long.MAX_VALUE) {
            calls.remove(call);
        }
        if (isHeldUp(call)) {
            heldUpUntil = Math.max(heldUpUntil, Math.min(now(), call.readAt + TIMEOUT_MILLIS) + DELAY_MILLIS);
            if (tookMillis < DETOUR_MILLIS && (unavailable || tookMillis >= TIMEOUT_MILLIS)) {
                refusals.add(batch.key(), call.firstWindow, Math.min(RETRY_MILLIS, DETOUR_MILLIS - tookMillis));
            }
            // Note the batch's age now, so that the first report without this call shows the backlog behind it. The
            // owner's report may come too late.
            if (tookMillis < TIMEOUT_MILLIS) {
                noteAgeOf(call);
            }
        } else if (unavailable && !call.isLate) {
            diverted.put(call.firstWindow, now() + RETRY_MILLIS);
            // Note the batch's age, since its sender may go on with this node. Skip that if the node has lost contact,
            // since the request may be stale.
            if (node.view().isInContact()) {
                noteAgeOf(call);
            }
        }
        if (call.firstWindow < dueBelow()) {
            onChange.run();
        }
    }

    /**
     * Returns a batch's age if that shows a backlog in its client. An owner sees only the records that it logs, but a
     * backlog goes on whatever its verdicts are. A batch that has no time, or is mostly for closed windows, shows none
     * here: its sender never catches up, and would keep the first open window open for as long as is allowed. See
     * {@link #hidesAge}.
     */
    private Optional<BatchAge> queuedAge(@Nullable BatchAge age) {
        long firstOpen = node.view().progress().firstOpen();
        // The batch's latest record may be one that is rejected for being in the future, so only the median time tells
        // the batch's age.
        return Optional.ofNullable(age)
                .map(BatchAge::medianTime)
                .filter(time -> isOnWallClock() && node.settings().windowOf(time) >= firstOpen)
                .filter(time -> node.view().clusterTime() - time > DELAY_MILLIS)
                .map(time -> new BatchAge(time, time));
    }

    private void noteAgeOf(Call call) {
        if (call.age != null && isOnWallClock()) {
            noteAge(call.age, /* mayBeOverdue= */ true);
        }
    }

    private boolean isOnWallClock() {
        return node.view().progress().clock() == ClockMode.WALL;
    }

    private void tellIfReported(Call call) {
        if (call.isReported) {
            onChange.run();
        }
    }

    private boolean isHeldUp(Call call) {
        return call.readAt != NOT_READ && now() - call.readAt >= DELAY_MILLIS;
    }

    private Refusals.Since since() {
        return new Refusals.Since(node.view().term(), node.view().sequence());
    }

    private long dueBelow() {
        if (node.view().progress().clock() == ClockMode.MANUAL) {
            return 0;
        }
        return node.settings()
                .windowOf(node.view().latestTime() - node.settings().grace().toMillis());
    }

    private long now() {
        return node.fibers().now();
    }

    private static long firstFrom(long window, long[] windows) {
        int found = Arrays.binarySearch(windows, window);
        int index = found >= 0 ? found : -found - 1;
        return index < windows.length ? windows[index] : NONE;
    }
}
