package dev.windlass.server.backup;

import dev.windlass.engine.Requester;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.calls.Engine;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** The named writers in a backup. A restored cluster waits for each of them, even before it has called. */
public final class SavedWriters {
    /** The Java and Python clients make up such a name for each run, so no program could come back under it. */
    private static final Pattern OF_ONE_RUN =
            Pattern.compile("(java|python)-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** Registrations that come together share their writes to the voters. */
    private static final int AT_ONCE = 256;

    private SavedWriters() {}

    /** Returns the names that a backup lists. */
    public static List<String> of(List<WriterMark> registered) {
        return registered.stream()
                .map(WriterMark::name)
                .filter(name -> !OF_ONE_RUN.matcher(name).matches())
                .toList();
    }

    /** Registers a backup's writers at the end of its window. Whatever they had sent for later windows is not in the backup. */
    public static void restore(List<String> names, long end, Engine engine, Requester requester) {
        var _ = names.stream()
                .gather(Gatherers.mapConcurrent(
                        AT_ONCE,
                        name -> ScopedValue.where(Requester.CURRENT, requester)
                                .call(() -> engine.mark(name, end, WriterTerms.UNCHANGED))))
                .toList();
    }
}
