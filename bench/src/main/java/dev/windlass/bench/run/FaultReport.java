package dev.windlass.bench.run;

import dev.windlass.bench.fault.Fault;
import dev.windlass.bench.fault.Strike;
import dev.windlass.bench.load.Latencies;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** What each kind of fault has cost. A call counts against the last fault that began before it was due. */
record FaultReport(List<Strike> strikes, List<Measurement> windows, Latencies lookups, Latencies acknowledgements) {
    private record Cost(
            Fault fault, double lag, double ownLag, double lookup, double acknowledgement, double lookupOnReturn) {}

    void print(PrintWriter out, List<Fault> faults) {
        List<Cost> costs = costs();
        for (Fault fault : faults.stream().distinct().toList()) {
            List<Cost> own =
                    costs.stream().filter(cost -> cost.fault() == fault).toList();
            if (own.isEmpty()) {
                out.println(fault + ": never injected; give more or longer windows");
                continue;
            }
            out.println(fault + ", " + own.size() + " injected");
            print(out, Series.of("publish lag", own, Cost::lag));
            print(out, Series.of("without the wait for retries", own, Cost::ownLag));
            print(out, Series.of("longest acknowledgement", own, Cost::acknowledgement));
            if (lookups.count() > 0) {
                print(out, Series.of("longest lookup", own, Cost::lookup));
                print(out, Series.of("longest lookup on return", own, Cost::lookupOnReturn));
            }
        }
    }

    private List<Cost> costs() {
        List<Cost> costs = new ArrayList<>();
        for (int i = 0; i < strikes.size(); i++) {
            Strike strike = strikes.get(i);
            long endNanos = i + 1 < strikes.size() ? strikes.get(i + 1).beginNanos() : System.nanoTime();
            costs.add(new Cost(
                    strike.fault(),
                    measured(strike.window()).lagSeconds(),
                    measured(strike.window()).lagWithoutRetryWaitSeconds(),
                    lookups.longestSeconds(strike.beginNanos(), endNanos),
                    acknowledgements.longestSeconds(strike.beginNanos(), endNanos),
                    lookups.longestSeconds(strike.returnNanos(), endNanos)));
        }
        return costs;
    }

    private Measurement measured(long window) {
        return windows.get((int) (window - windows.getFirst().summary().window()));
    }

    private static void print(PrintWriter out, Series series) {
        String each = series.values().stream()
                .map(seconds -> String.format(Locale.ROOT, "%.2f", seconds))
                .collect(Collectors.joining(" "));
        out.printf(Locale.ROOT, "  %s: worst %.2f s (%s)%n", series.name(), series.worst(), each);
    }
}
