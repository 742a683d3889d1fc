package dev.windlass.bench.run;

import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Says how busy the machine was, which every figure depends on. */
public final class Machine {
    private Machine() {}

    public static String load() {
        return String.format(
                Locale.ROOT,
                "load average %.0f",
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
}
