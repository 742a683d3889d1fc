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
    /**
     * Matches the random writer names that the Java and Python clients make up for each run. They are not saved, since no program
     * could come back under such a name.
     */
    private static final Pattern OF_ONE_RUN =
            Pattern.compile("(java|python)-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** How many writers are registered in parallel. Registrations that arrive together share their writes to the voters. */
    private static final int AT_ONCE = 256;

    private SavedWriters() {}

    /** Returns the names to save in a backup: those of the registered writers, except names that were made up for one run. */
    public static List<String> of(List<WriterMark> registered) {
        return registered.stream()
                .map(WriterMark::name)
                .filter(name -> !OF_ONE_RUN.matcher(name).matches())
                .toList();
    }

    /**
     * Registers a backup's writers with their marks at the end of the backup's window, since whatever they had sent for later
     * windows is not in the backup.
     */
    public static void restore(List<String> names, long end, Engine engine, Requester requester) {
        var _ = names.stream()
                .gather(Gatherers.mapConcurrent(
                        AT_ONCE,
                        name -> ScopedValue.where(Requester.CURRENT, requester)
                                .call(() -> engine.mark(name, end, WriterTerms.UNCHANGED))))
                .toList();
    }
}
