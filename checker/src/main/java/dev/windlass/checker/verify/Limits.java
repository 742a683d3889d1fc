package dev.windlass.checker.verify;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a run must meet beyond the promises that always hold. A null duration is not checked.
 *
 * @param clockError how far the cluster's time may be from the checker's; null if nothing is known about it
 * @param maxLateShare of timely links, the share that may be rejected, so that refusing is no way to pass
 */
public record Limits(
        @Nullable Duration maxLag,
        @Nullable Duration maxVerdict,
        @Nullable Duration maxSinkLag,
        @Nullable Duration clockError,
        double maxLateShare,
        long minLinks,
        long minWindows,
        long minFaults,
        long minResizes) {}
