package dev.windlass.engine.replica;

import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Logged;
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

    private final CarriedState state;
    private final QueryQueue queries;
    private final Extents extents = new Extents();
    private final PassMarks marks = new PassMarks();

    /** The records after {@link #settled}. */
    private final Deque<Unsettled> unsettled = new ArrayDeque<>();

    /** The last window of the checkpoint or image that it started from. Records about that or earlier ones are skipped. */
    private long baseline = CarriedState.NO_WINDOW;

    private Anchor end = Anchor.EMPTY;

    /** No record up to here is about a later window than {@link #published}. */
    private Anchor settled = Anchor.EMPTY;

    private long settledBytes;
    private long checkpoint = Anchor.NO_CHECKPOINT;

    /** About how large a checkpoint would be now, and how large the last one is. */
    private volatile long contentBytes;

    private long checkpointBytes;

    private volatile long published = CarriedState.NO_WINDOW;

    /**
     * The last record, until it is known how much of it counts. Dropped changes must not be applied even for a moment: they
     * may build on a dropped attempt at the baseline, whose rows were others.
     */
    private @Nullable StateRecord held;

    private record Unsettled(long lastWindow, Anchor anchor, long bytes) {}

    /** What an image says of the journal. */
    record Standing(
            Anchor anchor, long checkpoint, long checkpointBytes, long expiredBytes, List<Extents.Extent> extents) {}

    MemoryCopy(CarriedState state, QueryQueue queries) {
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

    /** Returns the position before which the journal may be trimmed without losing this copy's anchor. */
    public long anchoredFrom() {
        return settled instanceof Anchor.After after ? after.span().start() : 0;
    }

    /** Notes a record whose changes are in the state already. */
    public void note(Logged logged, long lastWindow) {
        end = Anchor.after(logged);
        extents.add(new Extents.Extent(lastWindow, logged.span(), logged.bytes().length));
        unsettled.add(new Unsettled(lastWindow, end, logged.bytes().length));
    }

    /** Notes the journal's present checkpoint, which has made up for all that had expired if it is a new one. */
    public void noteCheckpoint(long window) {
        if (window != checkpoint) {
            checkpoint = window;
            extents.expireThrough(window);
            extents.markCompacted();
            checkpointBytes = UNMEASURED;
        }
    }

    /**
     * Tells whether the checkpoint and the expired records have grown to twice what a new checkpoint would take. State that only
     * grows is so never rewritten.
     */
    public boolean isWorthCompacting(long segmentBytes) {
        return checkpointBytes != UNMEASURED
                && extents.isWorthCompacting(2 * contentBytes - checkpointBytes, segmentBytes);
    }

    /** Notes that a window is published. The state must hold all of its changes. */
    public void notePublished(long window) {
        published = Math.max(published, window);
        while (!unsettled.isEmpty() && unsettled.element().lastWindow() <= published) {
            Unsettled record = unsettled.remove();
            settled = record.anchor();
            settledBytes += record.bytes();
        }
    }

    /** Makes the state that of a version, at the journal's end. Tells whether the journal ends with anything later. */
    public boolean endAt(Version version) {
        applyHeldThrough(version);
        boolean dropped = held != null;
        held = null;
        return rollBackTo(version.orLater(Version.endOf(baseline))) || dropped;
    }

    /** Undoes all passes after a version, and tells whether there were any. */
    public boolean rollBackTo(Version version) {
        boolean tookInput = marks.dropAfter(version);
        return state.rollBackTo(version) || tookInput;
    }

    void measure() {
        contentBytes = state.contentBytes();
        checkpointBytes = checkpointBytes == UNMEASURED ? contentBytes : checkpointBytes;
    }

    Anchor end() {
        return end;
    }

    /** Returns the size of the records that an image would now spare a restore, beyond what the last one does. */
    long settledBytes() {
        return settledBytes;
    }

    void noteImage(long coveredBytes) {
        settledBytes -= coveredBytes;
    }

    Standing standing() {
        return new Standing(
                settled,
                checkpoint,
                checkpointBytes,
                extents.expiredBytes(),
                extents.all().stream()
                        .filter(extent -> extent.window() <= published)
                        .toList());
    }

    /** Goes on from state that has been filled with an image. */
    void startFromImage(long window, long floor, Standing standing) {
        startFrom(window, floor, standing.anchor());
        published = window;
        checkpoint = standing.checkpoint();
        checkpointBytes = standing.checkpointBytes();
        extents.addExpired(standing.expiredBytes());
        standing.extents().forEach(extents::add);
    }

    /** Goes on from state that has been filled with a checkpoint. */
    public void startFromCheckpoint(long window) {
        startFrom(window, window, new Anchor.Start(window));
        noteCheckpoint(window);
    }

    /** Takes in the journal's next record. */
    void replay(Logged logged) {
        StateRecord record = StateRecord.FORMAT.decode(logged.bytes());
        endAt(record.after());
        held = record.windows().isEmpty() ? null : record;
        marks.add(record);
        note(logged, record.lastWindow());
    }

    /** Applies as much of the last record as leads up to a version that is committed. */
    void applyHeldThrough(Version version) {
        StateRecord record = held;
        if (record == null) {
            return;
        }
        List<WindowChanges> windows = record.windows();
        int count = 0;
        for (;
                count < windows.size()
                        && !record.versionAfter(windows.get(count)).isAfter(version);
                count++) {
            if (windows.get(count).window() > baseline) {
                state.apply(windows.get(count), record.pass());
            }
        }
        held = count == windows.size()
                ? null
                : new StateRecord(record.after(), record.pass(), windows.subList(count, windows.size()), null);
    }

    private void startFrom(long window, long floor, Anchor anchor) {
        baseline = window;
        end = anchor;
        settled = anchor;
        extents.expireThrough(floor);
    }
}
