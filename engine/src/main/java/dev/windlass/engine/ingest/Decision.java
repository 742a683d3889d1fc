package dev.windlass.engine.ingest;

import dev.windlass.api.Keys;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.state.CarriedState;
import java.nio.charset.StandardCharsets;

/**
 * A key's verdict. Part of the stored format.
 *
 * @param decidedAt by the clock of its partition's {@link Decisions}
 * @param lastWindow the latest window that the submission added to, or {@link CarriedState#NO_WINDOW}
 */
record Decision(String key, long fingerprint, long decidedAt, long lastWindow, Verdict verdict) {
    /** Picks a key's partition, and its place in a {@link Run}. Part of the stored format. */
    static long hashOf(String key) {
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
        return Keys.hash(bytes, 0, bytes.length);
    }

    /** Of two verdicts on one key, the earlier had expired. */
    static Decision later(Decision one, Decision other) {
        return one.decidedAt >= other.decidedAt ? one : other;
    }

    /** Returns the size of the parts that have no fixed one. */
    int variableBytes() {
        return key.length() + verdict.note().length;
    }
}
