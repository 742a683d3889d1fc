package dev.windlass.checker.verify;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Traffic;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells which links must not be late, however long they waited. Ingest was down, as clients saw it, while they kept sending
 * and no node gave any verdict.
 */
final class Outages {
    /** A shorter silence may be the clients' own time-outs on a node that hangs. */
    private static final long SHORTEST_US = 10_000_000;

    /** The default for how long a window waits for a lagging Kafka partition. */
    private static final long MAX_HOLD_US = 300_000_000;

    private final Run run;
    private final long firstVerdictUs;
    private final NavigableMap<Long, Long> endByStartUs = new TreeMap<>();

    Outages(History history) {
        long[] verdictsUs = history.all(Event.Answered.class).stream()
                .mapToLong(answer -> answer.call().endUs())
                .sorted()
                .toArray();
        run = history.run();
        firstVerdictUs = verdictsUs.length == 0 ? Long.MAX_VALUE : verdictsUs[0];
        for (int i = 1; i < verdictsUs.length; i++) {
            if (verdictsUs[i] - verdictsUs[i - 1] >= SHORTEST_US) {
                endByStartUs.put(verdictsUs[i - 1], verdictsUs[i]);
            }
        }
    }

    /** Whether a valid link of a batch, which got its first verdict in {@code call}, was owed its own window. */
    boolean protect(Batch batch, long linkTimeMs, Call call) {
        Traffic traffic = run.traffic();
        boolean madeInOutage = contain(batch.timeMs() * 1000);
        if (!run.clock().usesKafka()) {
            return madeInOutage && Traffic.isTimely(batch, linkTimeMs);
        }
        // No partition can have passed a window's end by the grace before the present has, and from the moment a link
        // is
        // in Kafka its partition lags until the verdict. But nothing holds a window before the first source has
        // started.
        long dueUs = traffic.dueMs(traffic.window(linkTimeMs)) * 1000;
        boolean held = firstVerdictUs < dueUs && call.endUs() < dueUs + MAX_HOLD_US;
        return call.startUs() < dueUs && (madeInOutage || (held && dueUs < call.endUs()));
    }

    private boolean contain(long timeUs) {
        Map.Entry<Long, Long> outage = endByStartUs.floorEntry(timeUs);
        return outage != null && timeUs < outage.getValue();
    }

    int count() {
        return endByStartUs.size();
    }
}
