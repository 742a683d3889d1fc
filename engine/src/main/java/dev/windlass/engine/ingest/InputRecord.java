package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.log.Sieve;
import dev.windlass.engine.wire.StoredFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One record of an input journal: verdicts, and the input that they accepted, in the order of its windows.
 *
 * @param further the verdicts on small submissions that share the record with the first
 * @param checkpoint a stored {@link InputCheckpoint}, in a record that has nothing else
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
record InputRecord(Decision decision, List<Part> accepted, List<Decision> further, byte[] checkpoint) {
    static final StoredFormat<InputRecord> FORMAT = new StoredFormat<>("input", InputRecord.class, "InputRecord");

    private static final byte[] NO_CHECKPOINT = {};
    private static final Decision NO_DECISION =
            new Decision("", 0, 0, 0, new Verdict(0, 0, new byte[0], Verdict.NO_READING), null);

    /**
     * Returns a filter for journal records that keeps only the input after a window. It is for records before a
     * checkpoint, whose verdicts are no longer read from there.
     */
    static Sieve sieveAfter(long window) {
        return new Sieve(
                bytes -> inputAfter(window, bytes),
                FORMAT.encode(new InputRecord(NO_DECISION, List.of(), List.of(), NO_CHECKPOINT)),
                0.5);
    }

    private static Optional<byte[]> inputAfter(long window, byte[] bytes) {
        List<Part> all = FORMAT.decode(bytes).accepted();
        List<Part> kept =
                all.stream().filter(part -> part.lastWindow() > window).toList();
        if (kept.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                kept.size() == all.size()
                        ? bytes
                        : FORMAT.encode(new InputRecord(NO_DECISION, kept, List.of(), NO_CHECKPOINT)));
    }

    static InputRecord of(List<InputWriter.Judged> submissions, EngineSettings settings) {
        InputWriter.Judged first = submissions.getFirst();
        List<Part> parts = new ArrayList<>(first.accepted());
        List<Decision> further = new ArrayList<>();
        for (InputWriter.Judged other : submissions.subList(1, submissions.size())) {
            parts.addAll(other.accepted());
            further.add(other.decision());
        }
        return new InputRecord(
                first.decision(), further.isEmpty() ? parts : Part.join(parts, settings), further, NO_CHECKPOINT);
    }

    static InputRecord of(InputCheckpoint checkpoint) {
        return new InputRecord(NO_DECISION, List.of(), List.of(), InputCheckpoint.FORMAT.encode(checkpoint));
    }

    boolean isCheckpoint() {
        return checkpoint.length > 0;
    }
}
