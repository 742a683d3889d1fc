package dev.windlass.api;

/**
 * When a {@link Loop} uses what lasts from window to window: tables, archives, sets and the cache.
 *
 * <p>A window gets that state once all earlier windows have finished. Until it needs it, its loops may run side by side
 * with theirs. Asking for it at any other time than was {@linkplain Stream.Windowed#usingState declared} fails the window.
 */
public enum StateUse {
    /** The loop works on its input and its loop state alone. */
    NEVER,

    /** Only {@link Loop#finish} does, usually to store the window's results. */
    AT_FINISH,

    /** Any call does, so the loop starts only when the previous window has finished. This is the default. */
    THROUGHOUT
}
