package dev.windlass.engine;

import dev.windlass.api.Format;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.SourceFormat;
import dev.windlass.api.unstable.CoveringInput;
import org.jspecify.annotations.Nullable;

/**
 * One request's worth of input.
 *
 * @param key the client's idempotency key
 * @param fingerprint a hash of the request, which tells a repeat from another request with the same key
 * @param records rows of the job's source, each with its time in field 0, in at most {@link #MAX_BYTES}
 * @param note kept with the verdict, for whatever the caller decided about the request and could not decide again
 * @param untilTime on the manual clock, records before this time are not too far in the future, however far they are
 * @param reading a positive hash of how the request became these records, by rules that a later release or job may change
 * @param heldTime the sender keeps the window of this time open until it has the verdict, whatever windows the records are for
 * @param turn null if the key may expire
 * @param restamps whether a record that would be late moves to {@link Verdict#fromTime} instead
 * @param notBefore the earliest window that ordered records may get
 * @param screening the edition of the rules by which the caller has kept records out, from 1, or else 0. Once a {@link #covering}
 *     submission has named one, no records of an earlier edition are accepted.
 * @param place the place in the order that an ordered submission has been given and must still have, or else 0
 * @param named whether the batch names a writer. Only the node that took it can tell whether its age shows a plain sender's queue.
 */
public record Submission(
        String key,
        long fingerprint,
        Rows records,
        byte[] note,
        long untilTime,
        int reading,
        @Nullable Long heldTime,
        @Nullable Turn turn,
        boolean restamps,
        long notBefore,
        int screening,
        long place,
        boolean named) {
    /** The limit on {@link Rows#encodedBytes}. */
    public static final int MAX_BYTES = 80 << 20;

    /**
     * The {@code untilTime} for a named writer's submission that gives none. During a replay another writer may hold the windows
     * back, so records are judged to be too far in the future by the wall clock, and not by the open window.
     */
    public static final long UNTIL_PRESENT_IN_A_REPLAY = Long.MIN_VALUE + 1;

    /** The prefix of the keys of {@link #ordered} submissions. No HTTP header can carry it, so no client's key does. */
    private static final String ORDERED = "\u2192";

    /** Follows {@link #ORDERED} in the keys of {@link #covering} submissions. No header can carry it either. */
    private static final String COVERING = "\u2190";

    /**
     * Creates a submission for records that take effect in the order in which they are accepted, and so have the time 0.
     * They go to the {@link LoopContext#ORDERED_PARTITION}, and all get the time at which their window starts, which is the verdict's
     * {@code fromTime}. That is the first open window, or on the wall clock the present one. Their keys are apart from those of other
     * submissions.
     */
    public static Submission ordered(String key, long fingerprint, Rows records, byte[] note) {
        return ordered(key, fingerprint, records, note, Long.MIN_VALUE);
    }

    /**
     * Creates an {@link #ordered} submission whose records {@linkplain CoveringInput cover} other records, as a
     * retraction covers links. It goes into the last window that has a covered record, or the first open one if that is
     * later. Such submissions keep their order only among themselves, and their keys never expire.
     */
    public static Submission covering(String key, long fingerprint, Rows records, byte[] note) {
        return ordered(COVERING + key, fingerprint, records, note);
    }

    public static String coveringKey(String key) {
        return ORDERED + COVERING + key;
    }

    public static boolean isCovering(String key) {
        return key.startsWith(ORDERED + COVERING);
    }

    public static String orderedKey(String key) {
        return ORDERED + key;
    }

    /** Tells whether a key is that of an {@link #ordered} submission. */
    public static boolean isOrdered(String key) {
        return key.startsWith(ORDERED);
    }

    /**
     * Like {@link #ordered}, for records that may have times of their own. A record whose time is after the window that the
     * submission gets keeps that time, and delays no other submission. Records at or after the verdict's {@code untilTime} are not
     * accepted.
     */
    public static Submission ordered(String key, long fingerprint, Rows records, byte[] note, long untilTime) {
        return new Submission(
                orderedKey(key),
                fingerprint,
                records,
                note,
                untilTime,
                Verdict.NO_READING,
                // No heldTime, so the records count against their own window's room in the budget. Room taken from the
                // next window would stay taken until that closed.
                /* heldTime= */ null,
                null,
                /* restamps= */ true);
    }

    /** Returns this submission with a {@link Turn}, which keeps its key from expiring. Null gives it none. */
    public Submission inTurn(@Nullable Turn given) {
        return new Submission(
                key,
                fingerprint,
                records,
                note,
                untilTime,
                reading,
                heldTime,
                given,
                restamps,
                notBefore,
                screening,
                place,
                named);
    }

    public Submission(
            String key,
            long fingerprint,
            Rows records,
            byte[] note,
            long untilTime,
            int reading,
            @Nullable Long heldTime,
            @Nullable Turn turn,
            boolean restamps) {
        this(
                key,
                fingerprint,
                records,
                note,
                untilTime,
                reading,
                heldTime,
                turn,
                restamps,
                0,
                0,
                0,
                /* named= */ false);
    }

    /** Creates a submission with the usual limit on future records. */
    public Submission(String key, long fingerprint, Rows records, byte[] note) {
        this(key, fingerprint, records, note, Long.MIN_VALUE, Verdict.NO_READING, null, null, /* restamps= */ false);
    }

    /** Returns this submission with the note that its sender also keeps the window of {@code time} open. */
    public Submission holding(long time) {
        long earliest = heldTime == null ? time : Math.min(heldTime, time);
        return new Submission(
                key,
                fingerprint,
                records,
                note,
                untilTime,
                reading,
                earliest,
                turn,
                restamps,
                notBefore,
                screening,
                place,
                named);
    }

    public Submission namingAWriter() {
        return new Submission(
                key,
                fingerprint,
                records,
                note,
                untilTime,
                reading,
                heldTime,
                turn,
                restamps,
                notBefore,
                screening,
                place,
                /* named= */ true);
    }

    public Submission from(long window) {
        return new Submission(
                key,
                fingerprint,
                records,
                note,
                untilTime,
                reading,
                heldTime,
                turn,
                restamps,
                window,
                screening,
                place,
                named);
    }

    public Submission screenedBy(int edition) {
        return new Submission(
                key,
                fingerprint,
                records,
                note,
                untilTime,
                reading,
                heldTime,
                turn,
                restamps,
                notBefore,
                edition,
                place,
                named);
    }

    public Submission inPlace(long taken) {
        return new Submission(
                key,
                fingerprint,
                records,
                note,
                untilTime,
                reading,
                heldTime,
                turn,
                restamps,
                notBefore,
                screening,
                taken,
                named);
    }

    /**
     * Like {@link #recordsUnder(Verdict)}, for a job whose records may hold their time twice.
     *
     * @throws EngineException if the job does not take a record with its new time
     */
    public Rows recordsUnder(Verdict verdict, Format<?> input) {
        Rows moved = recordsUnder(verdict);
        if (!restamps || !(input instanceof SourceFormat<?> source)) {
            return moved;
        }
        try {
            return JobCode.call(
                    () -> "The job refuses a record with the time " + verdict.fromTime(),
                    () -> source.withTimeColumn(moved));
        } catch (EngineException e) {
            throw new EngineException(
                    EngineException.Reason.TOO_FAR_AHEAD,
                    "This batch cannot be restamped, so none of it is accepted. " + e.getMessage());
        }
    }

    /** Returns the records with the times that they have under a verdict. */
    public Rows recordsUnder(Verdict verdict) {
        Rows moved = null;
        for (int row = 0; restamps && row < records.size(); row++) {
            if (verdict.acceptsRestamped(records.get(row, 0))) {
                if (moved == null) {
                    moved = new Rows(records.width(), records.size());
                    moved.addRange(records, 0, records.size());
                }
                moved.set(row, 0, verdict.fromTime());
            }
        }
        return moved == null ? records : moved;
    }
}
