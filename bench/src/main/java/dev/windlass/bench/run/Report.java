package dev.windlass.bench.run;

import dev.windlass.bench.http.WindowSummary;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/** Prints the table of windows, and what they cost. */
record Report(PrintWriter out, List<Measurement> windows) {
    Series lag() {
        return Series.of("publish lag", windows, Measurement::lagSeconds);
    }

    /** Prints a row for each window, with a column of seconds for each series. */
    void table(List<Series> columns) {
        out.printf(
                Locale.ROOT,
                "%10s %-9s %11s %13s %13s %5s",
                "window",
                "shape",
                "links",
                "accounts",
                "components",
                "steps");
        columns.forEach(column -> out.printf(Locale.ROOT, " %12s", column.name()));
        out.println();
        for (int row = 0; row < windows.size(); row++) {
            WindowSummary summary = windows.get(row).summary();
            out.printf(
                    Locale.ROOT,
                    "%10d %-9s %,11d %,13d %,13d %5d",
                    summary.window(),
                    windows.get(row).shape().name().toLowerCase(Locale.ROOT),
                    summary.links(),
                    summary.accounts(),
                    summary.components(),
                    summary.supersteps());
            for (Series column : columns) {
                out.printf(Locale.ROOT, " %10.3f s", column.values().get(row));
            }
            out.println();
        }
    }

    void costs() {
        Series steps =
                Series.of("supersteps", windows, window -> window.summary().supersteps());
        out.printf(Locale.ROOT, "supersteps: median %.0f, worst %.0f%n", steps.median(), steps.worst());
        double nodes = Series.of("nodes", windows, window -> window.usage().nodesSeconds())
                .warm()
                .median();
        double client = Series.of("client", windows, window -> window.usage().clientSeconds())
                .warm()
                .median();
        Measurement last = windows.getLast();
        if (last.residentBytes() == 0) {
            out.printf(Locale.ROOT, "processor time for a window: client %.2f s%n", client);
            return;
        }
        out.printf(Locale.ROOT, "processor time for a window: nodes %.2f s, client %.2f s%n", nodes, client);
        Measurement first = windows.getFirst();
        long furtherAccounts = last.summary().accounts() - first.summary().accounts();
        out.printf(
                Locale.ROOT,
                "resident memory: %,d MiB, %,d bytes for each account, %,d for each one added after the first window%n",
                last.residentBytes() >> 20,
                last.residentBytes() / Math.max(1, last.summary().accounts()),
                (last.residentBytes() - first.residentBytes()) / Math.max(1, furtherAccounts));
        out.printf(Locale.ROOT, "mapped files in the page cache, besides: %,d MiB%n", last.mappedBytes() >> 20);
    }
}
