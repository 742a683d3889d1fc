package dev.windlass.service.endpoints;

import dev.windlass.engine.EngineException;
import dev.windlass.server.endpoints.Backend;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The range of windows, both included, that a call of many {@link PastQuery queries} can read. */
record PastWindows(long firstKept, long latest) {
    static PastWindows of(Backend backend) {
        long latest = backend.engine().latestWindow().orElse(-1);
        return new PastWindows(Math.max(0, backend.engine().kept().firstWindow()), latest);
    }

    boolean has(long window) {
        return window >= firstKept && window <= latest;
    }

    /** Returns the status for a query whose window could not be read: 404 if that is not published, and 410 if it is no longer kept. */
    int statusOf(long window) {
        return window < 0 || window > latest ? 404 : 410;
    }

    /**
     * Passes some queries to a reader, along with the newest of their windows. If a window expires meanwhile, it splits the queries
     * in halves and retries, and so leaves out just those of expired windows.
     */
    static <T> void readTogether(List<T> queries, ToLongFunction<T> windowOf, ObjLongConsumer<List<T>> reader) {
        if (queries.isEmpty()) {
            return;
        }
        LongSummaryStatistics windows = queries.stream().mapToLong(windowOf).summaryStatistics();
        try {
            reader.accept(queries, windows.getMax());
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                throw e;
            }
            if (windows.getMin() < windows.getMax()) {
                long middle = windows.getMin() + (windows.getMax() - windows.getMin()) / 2;
                queries.stream()
                        .collect(Collectors.partitioningBy(query -> windowOf.applyAsLong(query) > middle))
                        .values()
                        .forEach(half -> readTogether(half, windowOf, reader));
            }
        }
    }
}
