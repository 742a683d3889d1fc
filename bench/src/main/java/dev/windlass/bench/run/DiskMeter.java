package dev.windlass.bench.run;

import dev.windlass.bench.load.Plan;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Measures what the nodes on this machine write from its creation on, and what they then keep. */
final class DiskMeter {
    private final Target target;
    private final long writtenBefore;

    DiskMeter(Target target) {
        this.target = target;
        this.writtenBefore = target.writtenBytes();
    }

    /** Describes the cost of windows that are published and have left that many accounts, if this machine shows it. */
    Optional<String> describe(String what, List<Plan.Window> windows, long accounts) {
        long written = target.writtenBytes() - writtenBefore;
        long links =
                windows.stream().mapToLong(window -> window.traffic().links()).sum();
        if (written <= 0 || links == 0 || accounts == 0) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "disk, %s: %,d bytes written for each link; for each account %,d bytes of ledgers and %,d of local copies",
                what,
                written / links,
                target.diskBytes("ledgers") / accounts,
                target.diskBytes("copies") / accounts));
    }
}
