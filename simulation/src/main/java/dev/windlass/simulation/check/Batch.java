package dev.windlass.simulation.check;

import dev.windlass.api.Rows;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The records that a client sends under one key, as often as it takes to get a verdict. */
public final class Batch {
    private final String key;
    private final Rows records;
    private final @Nullable Long heldTime;
    private final boolean restamps;
    private final long createdAtMillis;
    private final long watermarkAtCreation;
    private boolean isOrdered;
    private boolean isCovering;
    private int attempts;
    private @Nullable Verdict verdict;

    Batch(
            String key,
            Rows records,
            @Nullable Long heldTime,
            boolean restamps,
            long createdAtMillis,
            long watermarkAtCreation) {
        this.key = key;
        this.records = records;
        this.heldTime = heldTime;
        this.restamps = restamps;
        this.createdAtMillis = createdAtMillis;
        this.watermarkAtCreation = watermarkAtCreation;
    }

    static Batch ordered(String key, Rows records, boolean isCovering, long createdAtMillis, long watermarkAtCreation) {
        Batch batch = new Batch(key, records, null, /* restamps= */ true, createdAtMillis, watermarkAtCreation);
        batch.isOrdered = true;
        batch.isCovering = isCovering;
        return batch;
    }

    String key() {
        return key;
    }

    Rows records() {
        return records;
    }

    /** Returns the time that a record has by its verdict. */
    long timeOf(int row) {
        return restamps ? Math.max(records.get(row, 0), verdict().fromTime()) : records.get(row, 0);
    }

    long createdAtMillis() {
        return createdAtMillis;
    }

    long watermarkAtCreation() {
        return watermarkAtCreation;
    }

    /** Returns the next attempt. Each has its own note, which shows if two attempts are both logged. */
    Submission attempt(long fingerprint) {
        Rows copy = new Rows(records.width());
        copy.addRange(records, 0, records.size());
        byte[] note = ByteBuffer.allocate(Integer.BYTES).putInt(attempts++).array();
        if (isCovering) {
            return Submission.covering(key, fingerprint, copy, note);
        }
        return isOrdered
                ? Submission.ordered(key, fingerprint, copy, note)
                : new Submission(
                        key, fingerprint, copy, note, Long.MIN_VALUE, Verdict.NO_READING, heldTime, null, restamps);
    }

    boolean isOrdered() {
        return isOrdered;
    }

    boolean isDecided() {
        return verdict != null;
    }

    Verdict verdict() {
        if (verdict == null) {
            throw new IllegalStateException(key + " has no verdict yet");
        }
        return verdict;
    }

    void decide(Verdict answer) {
        verdict = verdict == null ? answer : verdict;
        Invariant.ONE_KEY_ONE_VERDICT.check(
                describe(answer).equals(describe(verdict)),
                () -> key + " got " + describe(verdict()) + ", then " + describe(answer));
    }

    static String describe(Verdict verdict) {
        return "times from " + verdict.fromTime() + " until " + verdict.untilTime() + " with note "
                + Arrays.toString(verdict.note());
    }
}
