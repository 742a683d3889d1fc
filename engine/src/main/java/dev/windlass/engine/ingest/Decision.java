package dev.windlass.engine.ingest;

import dev.windlass.api.Keys;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.state.CarriedState;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key's verdict. Part of the stored format.
 *
 * @param decidedAt by the clock of its partition's {@link Decisions}
 * @param lastWindow the latest window that the submission added to, or {@link CarriedState#NO_WINDOW}. The
 *     verdict is kept until that one is published, so a verdict whose key must never expire has {@link #FOR_GOOD}.
 */
record Decision(
        String key,
        long fingerprint,
        long decidedAt,
        long lastWindow,
        Verdict verdict,
        @Nullable Turn turn) {
    static final long FOR_GOOD = Long.MAX_VALUE;

    private static final Comparator<Decision> ORDER = Comparator.<Decision>comparingLong(
                    decision -> decision.turnOrNone().number())
            .thenComparingLong(Decision::decidedAt);

    static Decision on(Submission submission, Verdict verdict, long decidedAt, List<Part> accepted) {
        long lastWindow =
                accepted.isEmpty() ? CarriedState.NO_WINDOW : accepted.getLast().lastWindow();
        return new Decision(
                submission.key(),
                submission.fingerprint(),
                decidedAt,
                submission.turn() != null || Submission.isCovering(submission.key()) ? FOR_GOOD : lastWindow,
                verdict,
                submission.turn());
    }

    /** Picks a key's partition, and its place in a {@link Run}. Part of the stored format. */
    static long hashOf(String key) {
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
        return Keys.hash(bytes, 0, bytes.length);
    }

    /**
     * Returns the later of two verdicts on one key. The earlier had expired, or was replaced by a higher {@link Turn}.
     */
    static Decision later(Decision one, Decision other) {
        return ORDER.compare(one, other) >= 0 ? one : other;
    }

    Turn turnOrNone() {
        return turn == null ? Turn.NONE : turn;
    }

    /**
     * Compares a submission's {@link Turn} with this verdict's: positive if the submission's is later. It is 0 if
     * either has none, and the key then keeps its verdict.
     */
    int orderOf(Submission submission) {
        Turn other = submission.turn();
        return turn == null || other == null ? 0 : Long.compare(other.number(), turn.number());
    }

    /** Returns the size of the parts that have no fixed one. */
    int variableBytes() {
        return key.length() + verdict.note().length + turnOrNone().memo().length();
    }
}
