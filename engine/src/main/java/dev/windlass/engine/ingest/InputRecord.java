package dev.windlass.engine.ingest;

import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;

/** One record of an input journal: a verdict, and the input that it accepted, in the order of its windows. */
record InputRecord(Decision decision, List<Part> accepted) {
    static final StoredFormat<InputRecord> FORMAT = new StoredFormat<>("input", InputRecord.class, "InputRecord");

    static InputRecord of(Submission submission, Verdict verdict, long decidedAt, List<Part> accepted) {
        long lastWindow =
                accepted.isEmpty() ? CarriedState.NO_WINDOW : accepted.getLast().lastWindow();
        return new InputRecord(
                new Decision(
                        submission.key(),
                        submission.fingerprint(),
                        decidedAt,
                        submission.turn() == null ? lastWindow : Decision.FOR_GOOD,
                        verdict,
                        submission.turn()),
                accepted);
    }
}
