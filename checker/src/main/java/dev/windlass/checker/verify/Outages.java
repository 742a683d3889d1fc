package dev.windlass.checker.verify;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Traffic;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells which links must not be late although they had to wait: those that were sent, or queued behind one that was sent, before
 * their window was due. An outage is a time in which clients kept sending and no node gave any verdict.
 */
final class Outages {
    /** A shorter silence may be the clients' own time-outs on a node that hangs. */
    private static final long SHORTEST_US = 10_000_000;

    /** The default for how long a window waits for a lagging Kafka partition. */
    private static final long MAX_HOLD_US = 300_000_000;

    /** A request may take this long with nothing wrong, so whatever is queued behind it has not been delayed. */
    private static final long ORDINARY_CALL_US = 500_000;

    /** A request counts from its first byte, which has to reach the node. */
    private static final long FIRST_BYTE_US = 50_000;

    /** The cluster waits this long from a window's end, long outages apart, so as to publish it within 90 s. */
    private static final long BOUND_US = 85_000_000;

    private final Run run;
    private final long clockErrorUs;
    private final NavigableMap<Long, Long> delayedUntilByStartUs = new TreeMap<>();
    private final long firstVerdictUs;
    private final NavigableMap<Long, Long> endByStartUs = new TreeMap<>();

    Outages(History history, @Nullable Duration clockError) {
        clockErrorUs = clockError == null ? 0 : clockError.toMillis() * 1000;
        long[] verdictsUs = history.all(Event.Answered.class).stream()
                .mapToLong(answer -> answer.call().endUs())
                .sorted()
                .toArray();
        run = history.run();
        history.all(Event.Answered.class).stream()
                .map(Event.Answered::call)
                .filter(call -> call.endUs() - call.startUs() > ORDINARY_CALL_US)
                .sorted(Comparator.comparingLong(Call::startUs))
                .forEach(call -> delayedUntilByStartUs.put(
                        call.startUs(), Math.max(call.endUs(), delayedUntilUs(call.startUs()))));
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
        long dueUs = traffic.dueMs(traffic.window(linkTimeMs)) * 1000;
        if (!run.clock().usesKafka()) {
            return (madeInOutage && Traffic.isTimely(batch, linkTimeMs))
                    || (run.clock() == Run.Clock.WALL && waitedPast(dueUs, batch.timeMs() * 1000, call));
        }
        // No partition can have passed a window's end by the grace before the present has. From the moment a
        // link is in Kafka, its partition lags until the verdict. But nothing holds a window before the first
        // source has started.
        boolean held = firstVerdictUs < dueUs && call.endUs() < dueUs + MAX_HOLD_US;
        return call.startUs() < dueUs && (madeInOutage || (held && dueUs < call.endUs()));
    }

    private boolean waitedPast(long dueUs, long madeUs, Call call) {
        long earliestDueUs = dueUs - clockErrorUs;
        long sentUs = delayedUntilUs(madeUs) > madeUs ? madeUs : call.startUs();
        if (sentUs >= earliestDueUs - FIRST_BYTE_US || call.endUs() <= earliestDueUs) {
            return false;
        }
        long endUs = dueUs - run.traffic().graceMs() * 1000;
        long downUs = endByStartUs.entrySet().stream()
                .mapToLong(outage ->
                        Math.max(0, Math.min(outage.getValue(), call.endUs()) - Math.max(outage.getKey(), endUs)))
                .sum();
        return call.endUs() - endUs - downUs < BOUND_US - clockErrorUs;
    }

    /** Returns when the last of the delayed requests ended that were sent by a time. A new batch may be queued behind those. */
    private long delayedUntilUs(long timeUs) {
        Map.Entry<Long, Long> last = delayedUntilByStartUs.floorEntry(timeUs);
        return last == null ? Long.MIN_VALUE : last.getValue();
    }

    private boolean contain(long timeUs) {
        Map.Entry<Long, Long> outage = endByStartUs.floorEntry(timeUs);
        return outage != null && timeUs < outage.getValue();
    }

    int count() {
        return endByStartUs.size();
    }
}
