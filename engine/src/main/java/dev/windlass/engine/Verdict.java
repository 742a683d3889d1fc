package dev.windlass.engine;

/**
 * What became of a {@link Submission}. Records earlier than {@code fromTime} were late, those at or after {@code
 * untilTime} were too far in the future, and all others were accepted.
 *
 * @param note the note of the submission that was logged, which may be an earlier one with the same key
 */
public record Verdict(long fromTime, long untilTime, byte[] note) {
    public boolean accepts(long time) {
        return time >= fromTime && time < untilTime;
    }
}
