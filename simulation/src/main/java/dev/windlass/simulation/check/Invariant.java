package dev.windlass.simulation.check;

import java.util.function.Supplier;

/** What must hold in every run, whatever the faults. A failure names the one that broke. */
public enum Invariant {
    /** A window's input reads back as exactly the records that were accepted into it, each once. */
    ACCEPTED_INPUT_IS_KEPT,
    /** The latest window's results are those of all accepted input up to its end: whole, and of that window alone. */
    RESULTS_ARE_EXACT,
    /** So are an earlier window's, for as long as it is kept. */
    HISTORY_IS_EXACT,
    /** Once a window has been shown, every earlier one is published too, and none with input is skipped. */
    PUBLISHED_IN_ORDER,
    /** No window is published, and no record called late, before the watermark has passed it. */
    NOTHING_CLOSES_EARLY,
    /** Once a call has moved the watermark, every node's verdicts follow it. */
    VERDICTS_FOLLOW_THE_WATERMARK,
    /** A named writer's record at or after its mark is late only for a window from before its latest registration. */
    WRITERS_ARE_NEVER_LATE,
    /** A named writer stays registered for its time-out after each call that was answered. */
    WRITERS_LAPSE_NO_SOONER,
    /** One wrong clock among four or more does not get a record that is on time refused as too far in the future. */
    ONE_CLOCK_CANNOT_REFUSE_RECORDS,
    /** Every answer for one key is the same verdict, and the key is refused for any other request. */
    ONE_KEY_ONE_VERDICT,
    /** Ordered input is always accepted, and never into an earlier window than any of its sort that was confirmed before it was sent. */
    ORDERED_INPUT_KEEPS_ITS_ORDER,
    /** Covering input gets no earlier window than a record that it covers and that was accepted before it was sent. */
    COVERING_INPUT_FOLLOWS_ITS_RECORDS,
    /** Ordered input is in no later window than the watermark, the wall clock, a record that it covers or earlier input of its sort needs. */
    ORDERED_INPUT_IS_NOT_PUT_OFF,
    /** On the wall clock, ordered input that covers nothing is in no window that had long ended when it was sent. */
    ORDERED_INPUT_IS_NOT_DATED_BACK,

    /** Once any client has been shown a window, no later read on any node takes an older one as the latest. */
    READS_NEVER_GO_BACK,
    /** No window is dropped before its retention has run out. */
    KEPT_WINDOWS_CAN_BE_READ,
    /** A node that is cut off from most voters, and has had time to notice, acknowledges nothing new. */
    MINORITY_DOES_NOT_ACKNOWLEDGE,
    /** While a window is overdue, the status says what it waits for. */
    STATUS_NAMES_THE_BLOCKER,
    /** Every call ends, with an answer or with an error that its contract allows. */
    CALLS_END,
    /** Once faults stop, or only one of five or more nodes or links is broken, input is taken and windows published. */
    MAKES_PROGRESS;

    public void check(boolean holds, Supplier<String> evidence) {
        if (!holds) {
            throw brokenBy(evidence.get());
        }
    }

    public AssertionError brokenBy(String evidence) {
        return new AssertionError(this + ": " + evidence);
    }
}
