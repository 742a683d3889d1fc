package dev.windlass.bench.run;

import dev.windlass.bench.http.WindowSummary;
import dev.windlass.traffic.Shape;

/** One window as the client saw it, and the nodes' memory just after. */
record Measurement(
        Shape shape, WindowSummary summary, double lagSeconds, Usage usage, long residentBytes, long mappedBytes) {}
