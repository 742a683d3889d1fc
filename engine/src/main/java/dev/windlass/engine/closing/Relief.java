package dev.windlass.engine.closing;

import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.protocol.Progress;

/**
 * The first windows whose publishing may end a shortage, or {@link Long#MAX_VALUE} if none would.
 *
 * @param byExpiry the first that lets stored input or old values expire
 * @param byJob the first in which the job has work of its own, such as removing links
 */
public record Relief(long byExpiry, long byJob) {
    public static Relief of(Progress progress, Keeping keeping, long lastWithInput, long wake) {
        Kept kept = progress.publication().kept().and(new Kept(progress.emptyBefore(), progress.emptyBefore()));
        return new Relief(
                Math.min(
                        expiryOf(kept.firstInput(), keeping.linkWindows(), lastWithInput),
                        expiryOf(kept.firstWindow(), keeping.windows(), lastWithInput)),
                wake);
    }

    /**
     * Returns the first window whose publishing may end the shortage. Expiry counts only if storage is short, since it
     * frees no memory.
     */
    long firstWindow(boolean lacksStorage) {
        return lacksStorage ? Math.min(byExpiry, byJob) : byJob;
    }

    private static long expiryOf(long window, long keptWindows, long lastWithInput) {
        return window > lastWithInput ? Long.MAX_VALUE : window + Math.min(keptWindows, Long.MAX_VALUE - window);
    }
}
