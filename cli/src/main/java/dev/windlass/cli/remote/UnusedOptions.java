package dev.windlass.cli.remote;

import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns of options whose fields a record may lack, but none of the first records has. They are likely to be mistyped. For any thread. */
final class UnusedOptions {
    private static final Logger LOG = LoggerFactory.getLogger(UnusedOptions.class);
    private static final int RECORDS_WATCHED = 1_000;

    private final Set<String> unused = ConcurrentHashMap.newKeySet();
    private final AtomicInteger records = new AtomicInteger();

    UnusedOptions(Collection<String> options) {
        unused.addAll(options);
    }

    void noteUse(String option) {
        if (isWatching()) {
            unused.remove(option);
        }
    }

    void endRecord() {
        if (isWatching() && records.incrementAndGet() == RECORDS_WATCHED) {
            unused.forEach(
                    option -> LOG.warn("None of the first {} records has the fields of {}", RECORDS_WATCHED, option));
        }
    }

    private boolean isWatching() {
        return records.get() < RECORDS_WATCHED;
    }
}
