package dev.windlass.components.contraction.removal;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.DueWindows;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.unstable.BackedUpInput;
import dev.windlass.components.common.RowOrder;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Takes in a pass's retractions. Partition 0 logs each one, has all partitions set its fence, and sends what it names
 * to the owners. They store that before any link of the pass, and {@link Marking} goes on from there. This begins in
 * the pass's first superstep, so a pass without links needs no other. It waits for the second if the link store has not
 * been started, or if the first one's messages may belong to later windows.
 */
public final class RetractionIntake {
    /**
     * Tells a partition to set a fence. A row has an address there, the {@code until} and the lane. If it has bytes, it is also a
     * row for {@link SeenScan#RULES}.
     */
    private static final Channel FENCES =
            Channel.byAddress("retraction-fences", 3).asTrailing();
    /**
     * Takes each named account or pair to the owner of its first id, as {@link RetractionRows} with two further fields: the
     * {@code until} and the lane.
     */
    private static final Channel NAMES =
            Channel.byKey("retracted-names", LinkRows.WIDTH + 2).asTrailing();

    private static final Aggregate BATCHES = Aggregate.sum("batches-of-input");
    /**
     * Asks the engine to run the windows in which expiries are due. It reuses an aggregate that otherwise only
     * supersteps use, since all releases that share a loop must declare the same number of them.
     */
    private static final DueWindows EXPIRIES = new DueWindows(BATCHES);

    private static final BackedUpInput BACKED_UP =
            new BackedUpInput(Restored.ROWS, RetractionRows::among, RetractionLog.LAST_INPUT_WINDOW);

    private static final int UNTIL = LinkRows.WIDTH;
    private static final int LANE = UNTIL + 1;

    private final LoopContext context;
    private final Expiry expiry;
    private final long start;
    private final long end;
    /** A flag, set by adding a row: there are retractions to take in after the pass's first superstep. */
    private final Rows due;
    /** A flag, set by adding a row: later windows may share this pass. */
    private final Rows mayShare;
    // The fences and the named accounts and pairs that have arrived for later windows which share this pass.
    private final Deferred laterFences;
    private final Deferred laterNames;

    public RetractionIntake(LoopContext context, Expiry expiry) {
        this.context = context;
        this.expiry = expiry;
        start = context.window() * context.windowMillis();
        end = start + context.windowMillis();
        due = context.rows("retractions-due", 1);
        mayShare = context.rows("retractions-may-share", 1);
        LongUnaryOperator windowOf = until -> until / context.windowMillis() - 1;
        laterFences = new Deferred(context.rows("later-fences", FENCES.width()), 1, windowOf);
        laterNames = new Deferred(context.rows("later-names", NAMES.width()), UNTIL, windowOf);
    }

    static void declareIn(Dataflow flow) {
        flow.declare(FENCES, NAMES, BATCHES, EXPIRIES, Restored.ROWS, BACKED_UP, LoadedIds.CHANNEL);
    }

    public void enter(Superstep step) {
        step.contribute(BATCHES, step.input().size());
        LoadedIds.send(step);
        if (!step.laterWindows().isEmpty()) {
            mayShare.add();
        }
        if (isOrdered()) {
            Expiry.noteHold(step, step.input(), context.windowMillis());
        }
        if (isOrdered() && step.sets(LinkStore.LINKS).isEmpty()) {
            expiry.noteFirstPass(step, start);
        }
        if (isOrdered()
                && (hasRestored(step)
                        || expiry.mayBeDue(step, start, end)
                        || step.input().stream()
                                .anyMatch(batch -> !RetractionRows.among(batch).isEmpty()))) {
            // Whether an expiry is due may depend on whether any partition has input, which only the next superstep
            // knows.
            boolean dependsOnInput = expiry.mayBeDue(step, start, end) && !expiry.isDue(step, start, end);
            if (!dependsOnInput
                    && mayShare.isEmpty()
                    && !step.sets(LinkStore.LINKS).isEmpty()) {
                takeAll(step);
            } else {
                due.add();
                step.voteToContinue();
            }
        }
    }

    /**
     * Returns how many later windows may share this pass. Such a window can take in retractions of accounts and pairs,
     * but cannot work on any. So a window with such work gets a pass of its own, unless the cluster is behind the wall
     * clock.
     */
    public int sharingWindows(Superstep step) {
        List<LaterWindow> offered = LoadedIds.before(step.laterWindows());
        if (!isOrdered() || offered.isEmpty()) {
            return offered.size();
        }
        boolean hasWork = !due.isEmpty()
                || !Retractions.marked(step).equals(Retractions.applied(step))
                || Arrays.stream(Lane.values())
                        .anyMatch(lane -> step.sets(LinkStore.LINKS)
                                .firstFence(lane.number)
                                .isPresent());
        int count = 0;
        for (LaterWindow later : offered) {
            long laterEnd = (later.window() + 1) * context.windowMillis();
            List<Rows> retractions = retractionsIn(later.input());
            if ((hasWork && !step.headroom().isBehind())
                    || expiry.mayBeDue(step, start, laterEnd)
                    || Restored.nextTime(step).orElse(laterEnd) < laterEnd
                    || !retractions.stream().allMatch(rows -> areQuickUntil(rows, laterEnd))) {
                break;
            }
            hasWork |= !retractions.isEmpty();
            count++;
        }
        return count;
    }

    /** Sends out the retractions of a later window that shares this pass. Call it in the first superstep, for each such window. */
    public void enterLater(Superstep step, LaterWindow later) {
        KeyedRows fenced = new KeyedRows(1);
        for (Rows rows : isOrdered() ? retractionsIn(later.input()) : List.<Rows>of()) {
            send(step, rows, fenced, _ -> true);
            step.voteToContinue();
        }
    }

    /** Stores the retractions of a later window that has shared this pass. Call it before that window's links are stored. */
    public void finishLater(LoopContext later, Finish finish) {
        storeFences(finish, laterFences.take(later.window()));
        storeNames(finish, laterNames.take(later.window()));
        if (isOrdered()) {
            new RetractionIntake(later, expiry).logAndFinish(finish);
        }
    }

    /**
     * Stores the fences, and the retracted accounts and pairs, that have arrived. Call it in each superstep but the
     * first, after the link store has been started and before it gets any link.
     */
    public void advance(Superstep step) {
        if (step.number() == 1) {
            LoadedIds.store(step, context.window());
        }
        if (step.number() == 1 && !mayShare.isEmpty()) {
            laterFences.addAll(step.inbox(FENCES));
            laterNames.addAll(step.inbox(NAMES));
        } else if (step.number() <= 2) {
            store(step);
        }
        if (step.number() == 1 && isOrdered()) {
            noteInput(step);
            if (!due.isEmpty()) {
                takeAll(step);
            }
        }
    }

    /** Stores the last messages and updates the log. Call it after any {@link Retractions#apply} of the pass. */
    public void finish(Finish finish) {
        LoadedIds.store(finish, context.window());
        store(finish);
        if (isOrdered()) {
            noteInput(finish);
            endWindow(finish);
        }
    }

    private static void store(LoopPhase phase) {
        storeFences(phase, gather(phase, FENCES));
        storeNames(phase, gather(phase, NAMES));
    }

    /** Tells the {@link Expiry} if any partition has input. That is known only in the call just after the pass's first superstep. */
    private void noteInput(LoopPhase phase) {
        if (phase.aggregated(BATCHES) > 0) {
            expiry.noteInput(phase, start, end);
        }
    }

    private void endWindow(Finish finish) {
        new RetractionLog(finish, start).finish(finish, context.window());
        OptionalLong restored = Restored.nextTime(finish);
        expiry.wake(
                finish,
                EXPIRIES,
                restored.isEmpty() ? DueWindows.NEVER : restored.getAsLong() / context.windowMillis(),
                start,
                end);
        if (hasRestored(finish)) {
            BACKED_UP.needAnotherPass(finish);
        }
        boolean lacksDisk = Progress.LACKS_DISK.get(finish, 0) != 0;
        if (lacksDisk) {
            finish.publish(Marking.LACKING_DISK, 1);
        }
        boolean waits = lacksDisk || context.window() < Register.RESTS_UNTIL.get(finish);
        for (Lane lane : Lane.values()) {
            finish.sets(LinkStore.LINKS)
                    .firstFence(lane.number)
                    .ifPresent(until -> finish.wakeAt((waits ? end : until) / context.windowMillis()));
        }
    }

    private static List<Rows> retractionsIn(List<Rows> input) {
        return input.stream()
                .map(RetractionRows::among)
                .filter(rows -> !rows.isEmpty())
                .toList();
    }

    private boolean areQuickUntil(Rows rows, long until) {
        return IntStream.range(0, rows.size())
                .allMatch(row -> untilOf(rows, row) == until
                        && (RowType.of(rows, row) != RowType.RETRACTION
                                || RetractionRows.summaryIn(rows, row).seen() == null));
    }

    private void logAndFinish(Finish finish) {
        Expiry.noteHold(finish, finish.input(), context.windowMillis());
        for (Rows rows : retractionsIn(finish.input())) {
            IntStream.range(0, rows.size()).forEach(row -> log(finish, rows, row));
            new RetractionLog(finish, start).noteInput(context.window());
        }
        // Whether other partitions have input is not known here. Assuming so costs at most some expiries that find
        // nothing.
        expiry.noteInput(finish, start, end);
        endWindow(finish);
    }

    private boolean isOrdered() {
        return context.partition() == LoopContext.ORDERED_PARTITION;
    }

    private boolean hasRestored(LoopPhase phase) {
        return Restored.nextTime(phase).orElse(end) < end;
    }

    private void takeAll(Superstep step) {
        KeyedRows fenced = new KeyedRows(1);
        if (hasRestored(step)) {
            Restored.take(step, context, summary -> fails(step, summary), rows -> take(step, rows, fenced));
        }
        for (Rows batch : step.input()) {
            Rows rows = RetractionRows.among(batch);
            if (!rows.isEmpty()) {
                take(step, rows, fenced);
                new RetractionLog(step, start).noteInput(context.window());
            }
        }
        if (expiry.isDue(step, start, end)) {
            expiry.make(step, start, end).forEach(rows -> take(step, rows, fenced));
        }
    }

    private void take(Superstep step, Rows rows, KeyedRows fenced) {
        send(step, rows, fenced, row -> log(step, rows, row));
    }

    /**
     * Logs the rows of some retractions, and sends out their fences and the accounts and pairs that they name. It skips
     * a retraction for which {@code log} returns false. That happens only to a restored retraction or an expiry, whose
     * rows are consecutive.
     */
    private void send(Superstep step, Rows rows, KeyedRows fenced, IntPredicate log) {
        boolean counts = true;
        Rows name = new Rows(NAMES.width());
        for (int row = 0; row < rows.size(); row++) {
            boolean canBeCarriedOut = log.test(row);
            if (RowType.of(rows, row) == RowType.RETRACTION) {
                counts = canBeCarriedOut;
                if (counts) {
                    sendFence(step, rows, row, fenced);
                }
            } else if (counts) {
                long src = rows.get(row, RetractionRows.SRC);
                name.clear();
                name.add(src, src, rows.get(row, RetractionRows.DST), untilOf(rows, row));
                name.set(0, LANE, RetractionRows.lane(rows, row));
                name.appendBytesOf(rows, row);
                step.outbox(NAMES).sendCopy(name, 0);
            }
        }
    }

    private long untilOf(Rows rows, int row) {
        return (rows.get(row, 0) / context.windowMillis() + 1) * context.windowMillis();
    }

    /** Adds a row to the log. For a retraction's first row, it tells whether that retraction can be carried out. */
    private boolean log(LoopPhase phase, Rows rows, int row) {
        RetractionLog log = new RetractionLog(phase, start);
        if (RowType.of(rows, row) != RowType.RETRACTION) {
            log.addName(RetractedNames.in(rows, row));
            return true;
        }
        Summary summary = RetractionRows.summaryIn(rows, row);
        RetractionId id =
                new RetractionId(rows.get(row, 0) / context.windowMillis(), rows.get(row, RetractionRows.SERIAL));
        boolean fails = fails(phase, summary);
        log.add(id, untilOf(rows, row), rows.get(row, RetractionRows.FINGERPRINT), summary, fails);
        return !fails;
    }

    private static boolean fails(LoopPhase phase, Summary summary) {
        return summary.seen() != null && !LinkStore.isComplete(phase.sets(LinkStore.LINKS));
    }

    private void sendFence(Superstep step, Rows rows, int first, KeyedRows fenced) {
        Summary summary = RetractionRows.summaryIn(rows, first);
        long until = untilOf(rows, first);
        int known = fenced.size();
        if (summary.lane() == Lane.SLOW || fenced.insert(until) == known) {
            byte[] rule = summary.lane() == Lane.SLOW
                    ? new RetractionRows()
                            .toRows(until, 0, summary.withoutReason())
                            .copyBytes(0)
                    : new byte[0];
            Outbox all = step.outbox(FENCES);
            for (int partition = 0; partition < context.partitions(); partition++) {
                all.send(Keys.address(partition, 0), until, summary.lane().number);
                all.appendBytes(rule, 0, rule.length);
            }
        }
    }

    private static void storeFences(LoopPhase step, Rows fences) {
        if (fences.isEmpty()) {
            return;
        }
        Rows rules = new Rows(LinkRows.WIDTH);
        for (int row : RowOrder.by(fences, 1, 2)) {
            step.sets(LinkStore.LINKS).fence((int) fences.get(row, 2), fences.get(row, 1));
            if (fences.bytesLength(row) > 0) {
                rules.add(fences.get(row, 1));
                rules.appendBytesOf(fences, row);
                if (RetractionRows.summaryIn(fences, row).forgets()) {
                    Expired.noteFence(step, fences.get(row, 1));
                }
            }
        }
        if (!rules.isEmpty()) {
            step.archive(SeenScan.RULES).append(rules);
        }
    }

    private static void storeNames(LoopPhase step, Rows names) {
        if (names.isEmpty()) {
            return;
        }
        List<Rows> byLane = List.of(new Rows(LinkRows.WIDTH), new Rows(LinkRows.WIDTH));
        int previous = -1;
        for (int row : RowOrder.by(names, UNTIL, RetractionRows.SRC)) {
            // Skip repeats, so that a hub that is retracted again and again has its links listed only once.
            if (previous >= 0 && Cutter.areEqual(names, row, previous)) {
                continue;
            }
            previous = row;
            Rows lane = byLane.get((int) names.get(row, LANE));
            lane.add(names.get(row, UNTIL), names.get(row, RetractionRows.SRC), names.get(row, RetractionRows.DST));
            lane.appendBytesOf(names, row);
        }
        for (Lane lane : Lane.values()) {
            Names.backlogOf(lane).add(step, byLane.get(lane.number));
        }
    }

    private static Rows gather(LoopPhase step, Channel channel) {
        Rows all = new Rows(channel.width());
        step.inbox(channel).forEach(batch -> all.addRange(batch, 0, batch.size()));
        return all;
    }
}
