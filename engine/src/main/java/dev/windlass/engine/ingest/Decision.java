package dev.windlass.engine.ingest;

import dev.windlass.engine.Verdict;
import dev.windlass.engine.state.CarriedState;

/**
 * A key's verdict. Part of the stored format.
 *
 * @param decidedAt by the clock of its partition's {@link Decisions}
 * @param lastWindow the latest window that the submission added to, or {@link CarriedState#NO_WINDOW}
 */
record Decision(String key, long fingerprint, long decidedAt, long lastWindow, Verdict verdict) {}
