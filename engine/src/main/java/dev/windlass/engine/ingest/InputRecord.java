package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.wire.Packed;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;

/** One record of an input journal: a verdict, and the input that it accepted, in the order of its windows. */
record InputRecord(Decision decision, List<Part> accepted) {
    static final StoredFormat<InputRecord> FORMAT = new StoredFormat<>("input", InputRecord.class, 3)
            .orOlder(new StoredFormat<>("input", Format2.class, 2), Format2::upgrade)
            .orOlder(new StoredFormat<>("input", Format2.class, 1), Format2::upgrade);

    /** As releases up to 0.2.0 stored it, with every window apart. The bytes of format 1 are a special case. */
    record Format2(Decision decision, List<WindowRows> accepted) {
        record WindowRows(long window, @Packed Rows rows) {}

        InputRecord upgrade() {
            return new InputRecord(
                    decision,
                    Part.bundle(accepted.stream()
                            .map(part -> new Part(part.window(), part.window(), part.rows()))
                            .toList()));
        }
    }

    static InputRecord of(Submission submission, Verdict verdict, long decidedAt, List<Part> accepted) {
        long lastWindow =
                accepted.isEmpty() ? CarriedState.NO_WINDOW : accepted.getLast().lastWindow();
        return new InputRecord(
                new Decision(submission.key(), submission.fingerprint(), decidedAt, lastWindow, verdict), accepted);
    }
}
