package dev.windlass.engine;

/**
 * What became of a {@link Submission}. Records earlier than {@code fromTime} were late, those at or after {@code
 * untilTime} were too far in the future, and all others were accepted.
 *
 * @param note the note of the submission that was logged, which may be an earlier one with the same key
 * @param reading that of the same submission, or one of the two constants
 * @param repeated whether an earlier submission got this verdict, so that this one has added nothing. A stored one has false.
 */
public record Verdict(long fromTime, long untilTime, byte[] note, int reading, boolean repeated) {
    /** The value of {@code reading} if the submitter did not say how it decoded the request. */
    public static final int NO_READING = 0;

    /** The value of {@code reading} for a submission that release 0.2.0 or an earlier one has logged. */
    public static final int READING_OF_FIRST_RELEASES = -1;

    public Verdict(long fromTime, long untilTime, byte[] note, int reading) {
        this(fromTime, untilTime, note, reading, /* repeated= */ false);
    }

    public Verdict asRepeated() {
        return new Verdict(fromTime, untilTime, note, reading, /* repeated= */ true);
    }

    public boolean accepts(long time) {
        return time >= fromTime && time < untilTime;
    }

    /** Tells whether a record was accepted with {@link #fromTime} as its time, given that its submission asked for that. */
    public boolean acceptsRestamped(long time) {
        return time < fromTime && accepts(fromTime);
    }
}
