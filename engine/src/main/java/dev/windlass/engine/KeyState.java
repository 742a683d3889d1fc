package dev.windlass.engine;

import org.jspecify.annotations.Nullable;

/** What an idempotency key holds. One that is unknown has {@link Turn#NONE} and no verdict. */
public record KeyState(Turn turn, @Nullable Verdict verdict) {
    public static final KeyState UNKNOWN = new KeyState(Turn.NONE, null);
}
