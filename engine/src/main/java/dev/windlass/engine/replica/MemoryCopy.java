package dev.windlass.engine.replica;

import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.read.QueryQueue;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's state in memory, and where it stands in its journal.
 *
 * <p>Methods that change the state are for compute threads. Only one method runs at a time, except that an owner notes
 * its own records while others use nothing but the state.
 */
public final class MemoryCopy {
    private static final long UNMEASURED = -1;

    /**
     * The most {@link #unsettled} records that are tracked. A replay of a whole journal has more, but leaving some out
     * only makes {@link #settled} move in larger steps.
     */
    private static final int MAX_UNSETTLED = 4_096;

    private static final int WRITTEN_PER_BYTE_FREED_AT_REST = 4;

    private final CarriedState state;
    private final QueryQueue queries;
    private final MemoryAccount account;
    private final Extents extents = new Extents((_, _) -> {});
    private final PassMarks marks = new PassMarks();

    /** The records after {@link #settled}. */
    private final Deque<Unsettled> unsettled = new ArrayDeque<>();

    /** The last window of the checkpoint or image that it started from. Records about that or earlier ones are skipped. */
    private long baseline = CarriedState.NO_WINDOW;

    private Anchor end = Anchor.EMPTY;

    /**
     * The point up to which the journal is final, and an image may end. No record up to here is about a later window
     * than {@link #published}, or is a dropped one that nothing overrides.
     */
    private Anchor settled = Anchor.EMPTY;

    /** About how many bytes were ever written to the journal, up to {@link #end} and up to {@link #settled}. */
    private long journalBytes;

    private long settledBytes;

    /** What the record at {@link #end} leads to, and the first window that it is about, unless it came in an image. */
    private Version lastVersion = Version.EMPTY;

    private long lastRecordFrom = CarriedState.NO_WINDOW;

    private long checkpoint = Anchor.NO_CHECKPOINT;

    /** About how large a checkpoint would be now, and how large the last one is. */
    private volatile long contentBytes;

    private long checkpointBytes;

    /** About how many bytes the job's sets take in the journal: in their merged copy, and in the records after that. */
    private long loggedRunBytes;

    private long attachedSets = CarriedState.NO_WINDOW;

    /**
     * Whether this copy has replayed records whose sets' entries are only in the journal's merged copy of the sets. It
     * must load those before it holds any later window.
     */
    private boolean lacksRuns;

    private volatile long published = CarriedState.NO_WINDOW;

    /**
     * Up to which window, and in which epoch, an owner knows its state to be as committed, beyond {@link #published}.
     * Both only grow, since no later pass changes a published window.
     */
    private volatile long exactThrough = CarriedState.NO_WINDOW;

    private volatile long exactInEpoch = -1;

    /**
     * The last record, which is held back until it is known how much of it was committed. Dropped changes must not be
     * applied even for a moment: they may build on a dropped attempt at the {@link #baseline} window, which had other
     * rows.
     */
    private @Nullable HeldRecord held;

    private record Unsettled(Version version, Anchor anchor, long journalBytes) {}

    /** What an image records about its place in the journal. */
    record Standing(
            Anchor anchor,
            long checkpoint,
            long checkpointBytes,
            long expiredBytes,
            List<Extents.Extent> extents,
            long journalBytes,
            long loggedRunBytes,
            long attachedSets) {}

    MemoryCopy(CarriedState state, QueryQueue queries, MemoryAccount account) {
        this.account = account;
        this.state = state;
        this.queries = queries;
    }

    public CarriedState state() {
        return state;
    }

    public QueryQueue queries() {
        return queries;
    }

    public PassMarks marks() {
        return marks;
    }

    /** Tells where the kept windows' records are, and how many bytes have expired since the last checkpoint. */
    public Extents extents() {
        return extents;
    }

    /** Returns the last window that this copy is known to hold as it was published. */
    public long published() {
        return published;
    }

    /** Tells whether this copy has exactly what was committed of a window that was published by an epoch. Any thread may call this. */
    boolean holds(long window, long epoch) {
        return (window <= published || epoch <= exactInEpoch || window <= exactThrough) && !isDamaged();
    }

    /** Notes that the state holds exactly what was committed, up to a window that is published. */
    public void noteExactThrough(long window) {
        exactThrough = Math.max(exactThrough, window);
    }

    /**
     * Notes that the state has been rolled back to the point from which an epoch's plan starts. All that is committed
     * in that epoch is then computed on this copy.
     */
    public void noteRolledBack(long epoch) {
        exactInEpoch = epoch;
    }

    /**
     * Returns the position before which the journal may be trimmed without losing the record that is this copy's
     * {@link Anchor}.
     */
    public long anchoredFrom() {
        return settled instanceof Anchor.After after ? after.span().start() : 0;
    }

    /** Notes a record of the journal whose changes are in the state already, or are held. */
    public void note(StateRecord record, Span span, long stamp, int bytes) {
        note(record, span, stamp, bytes, record.runBytes());
    }

    /**
     * Notes a record of the journal. Its {@code runBytes} for sets are counted apart, since they are removed without a
     * checkpoint, and so are no reason to write one.
     */
    private void note(StateRecord record, Span span, long stamp, int allBytes, long runBytes) {
        long bytes = Math.max(0, allBytes - runBytes);
        loggedRunBytes += runBytes;
        end = new Anchor.After(span, stamp);
        lastVersion = record.version();
        lastRecordFrom = record.firstWindow();
        extents.add(new Extents.Extent(record.lastWindow(), span, bytes));
        journalBytes = Math.max(journalBytes, record.bytesBefore()) + allBytes;
        if (unsettled.size() >= MAX_UNSETTLED && unsettled.getLast().version().window() <= lastVersion.window()) {
            unsettled.removeLast();
        }
        unsettled.add(new Unsettled(lastVersion, end, journalBytes));
    }

    /** Tells whether the journal's last record leads beyond a version. */
    public boolean endsAfter(Version version) {
        return lastVersion.isAfter(version);
    }

    /** Notes the journal's present checkpoint. A new one has replaced all records that had expired. */
    public void noteCheckpoint(long window) {
        if (window != checkpoint) {
            checkpoint = window;
            extents.expireThrough(window);
            extents.markCompacted();
            checkpointBytes = UNMEASURED;
        }
    }

    /**
     * Notes the journal's present merged copy of the sets. A new one has replaced the sets' entries in the earlier
     * records.
     */
    public void noteAttached(Attachment.Sets sets) {
        if (sets.window() != attachedSets) {
            attachedSets = sets.window();
            loggedRunBytes = sets.bytes();
        }
    }

    public long loggedRunBytes() {
        return loggedRunBytes;
    }

    boolean lacksRuns() {
        return lacksRuns;
    }

    void setLacksRuns(boolean lacks) {
        lacksRuns = lacks;
    }

    /**
     * Tells whether the checkpoint and the expired records have grown to twice what a new checkpoint would take. So
     * state that only grows is never rewritten. Once no kept window has changed it, a checkpoint stays good for long,
     * and a smaller gain will do.
     *
     * @param otherBytes what has to be written before a checkpoint can be
     */
    public boolean isWorthCompacting(long segmentBytes, long otherBytes) {
        long leastGain = (contentBytes + otherBytes) / (extents.isEmpty() ? WRITTEN_PER_BYTE_FREED_AT_REST : 1);
        return checkpointBytes != UNMEASURED
                && extents.isWorthCompacting(contentBytes + leastGain - checkpointBytes, segmentBytes);
    }

    /**
     * Notes that a window is published. The state must hold exactly what was committed of it.
     *
     * <p>A dropped record at the journal's end stays out of images, so that every owner finds it and overrides it.
     */
    void notePublished(Committed committed) {
        published = Math.max(published, committed.published());
        while (!unsettled.isEmpty()
                && unsettled.element().version().window() <= published
                && (unsettled.size() > 1 || !endsAfter(committed.lastPass()))) {
            Unsettled record = unsettled.remove();
            settled = record.anchor();
            settledBytes = record.journalBytes();
        }
    }

    /** Makes the state that of a version, at the journal's end. Whatever the journal has after that version is dropped. */
    public void endAt(Version version) {
        if (held != null) {
            held.read(record -> {
                for (WindowChanges changes : record.windows()) {
                    if (changes.window() > baseline
                            && !record.versionAfter(changes).isAfter(version)) {
                        state.apply(changes, record.pass());
                    }
                }
            });
            held = null;
        }
        rollBackTo(version);
    }

    /** Undoes all passes after a version. */
    public void rollBackTo(Version version) {
        Version reachable = version.orLater(Version.endOf(baseline));
        marks.dropAfter(reachable);
        state.rollBackTo(reachable);
    }

    /**
     * Gives the published windows exactly the passes that their commits hold, at the journal's end. If the last record
     * is about later windows, the version that it builds on has already done that, and it stays held back.
     */
    void applyCommitted(Committed committed) {
        if (lastRecordFrom <= committed.published()) {
            endAt(committed.lastPass());
        }
    }

    /** Tells whether {@link #applyCommitted} is sure to change nothing. */
    boolean hasApplied(Committed committed) {
        return held == null && !endsAfter(committed.lastPass());
    }

    /** Returns the last window that no further pass is likely to change. */
    long finishedThrough() {
        return Math.max(published, lastRecordFrom - 1);
    }

    boolean isDamaged() {
        return state.damage().isDone();
    }

    void measure() {
        contentBytes = state.contentBytes();
        checkpointBytes = checkpointBytes == UNMEASURED ? contentBytes : checkpointBytes;
    }

    Anchor end() {
        return end;
    }

    public long journalBytes() {
        return journalBytes;
    }

    /** Returns how many of the {@link #journalBytes} an image would now cover. */
    public long settledBytes() {
        return settledBytes;
    }

    Standing standing() {
        return new Standing(
                settled,
                checkpoint,
                checkpointBytes,
                extents.expiredBytes(),
                extents.through(published),
                settledBytes,
                loggedRunBytes,
                attachedSets);
    }

    /** Goes on from state that has been filled with an image. */
    void startFromImage(long window, long floor, Standing standing) {
        startFrom(window, floor, standing.anchor());
        published = window;
        journalBytes = standing.journalBytes();
        settledBytes = journalBytes;
        checkpoint = standing.checkpoint();
        checkpointBytes = standing.checkpointBytes();
        loggedRunBytes = standing.loggedRunBytes();
        attachedSets = standing.attachedSets();
        extents.addExpired(standing.expiredBytes());
        standing.extents().forEach(extents::add);
    }

    /** Goes on from state that has been filled with a checkpoint. */
    public void startFromCheckpoint(long window) {
        startFrom(window, window, new Anchor.Start(window));
        noteCheckpoint(window);
    }

    /** Applies the journal record that follows {@link #end} to this copy. */
    void replay(Logged next, long stamp) {
        if (next.span().start() < end.position()) {
            throw new IllegalStateException("A copy that ends at " + end + " cannot take the record at " + next.span());
        }
        HeldRecord arrived = HeldRecord.of(next.bytes(), account);
        StateRecord record = arrived.outline();
        endAt(record.after());
        held = arrived;
        marks.add(record);
        lacksRuns |= arrived.lacksRuns();
        note(record, next.span(), stamp, next.bytes().length, arrived.runBytes());
    }

    private void startFrom(long window, long floor, Anchor anchor) {
        baseline = window;
        end = anchor;
        settled = anchor;
        extents.expireThrough(floor);
    }
}
