package dev.windlass.bench.run;

import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Says how busy the machine was, which every figure depends on. */
final class Machine {
    private Machine() {}

    static String load() {
        return String.format(
                Locale.ROOT,
                "load average %.0f",
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
}
