package dev.windlass.components.contraction.removal;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.PercentEscapes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The retractions that a cluster makes by itself. Only partition 0 uses this.
 *
 * @param ages for each kind, how many milliseconds after its last sighting a link goes. {@link #OTHER_KINDS} stands for all others.
 */
public record Expiry(SortedMap<String, Long> ages, long everyMillis) {
    /** The job's parameter: {@code KIND=MILLISECONDS} with the kind percent-encoded, and commas between them. */
    public static final String AGES = "expire";
    /** The job's parameter, in milliseconds. */
    public static final String EVERY = "expire-every";

    public static final Expiry NONE = new Expiry(Collections.emptySortedMap(), Long.MAX_VALUE);

    private static final String OTHER_KINDS = "*";
    private static final int MAX_RULES = 100;
    private static final int MAX_WAITING = 8;
    private static final long USUAL_EVERY_MILLIS = 3_600_000;
    private static final int LAST_UNTIL = 0;
    private static final int LAST_INPUT = 1;

    public static Expiry of(Dataflow flow) {
        return new Expiry(
                flow.parameter(AGES, Expiry::parseAges).orElseGet(TreeMap::new),
                flow.parameter(EVERY, Expiry::parseMillis).orElse(USUAL_EVERY_MILLIS));
    }

    private static SortedMap<String, Long> parseAges(String parameter) {
        SortedMap<String, Long> ages = new TreeMap<>();
        for (String rule : parameter.split(",", -1)) {
            int sign = rule.lastIndexOf('=');
            if (sign < 0 || ages.size() == MAX_RULES) {
                throw new IllegalArgumentException("it takes up to " + MAX_RULES + " of KIND=AGE");
            }
            String kind = PercentEscapes.decode(rule.substring(0, sign));
            var _ = LinkRows.kindOf(kind);
            if (ages.put(kind, parseMillis(rule.substring(sign + 1))) != null) {
                throw new IllegalArgumentException("it gives the kind '" + kind + "' two ages");
            }
        }
        return ages;
    }

    private static long parseMillis(String text) {
        long millis = Long.parseLong(text);
        if (millis < 1) {
            throw new IllegalArgumentException("its durations must be positive");
        }
        return millis;
    }

    /** A window makes them if it is the first to reach a multiple of the period while they are wanted. */
    boolean isDue(LoopPhase phase, long start, long end) {
        return !ages.isEmpty()
                && end / everyMillis > lastUntil(phase, start) / everyMillis
                && isWanted(phase, start, end);
    }

    /** Tells whether any window from the one at {@code start} up to the one that ends at {@code end} might be due. */
    boolean mayBeDue(LoopPhase phase, long start, long end) {
        return !ages.isEmpty() && end / everyMillis > lastUntil(phase, start) / everyMillis;
    }

    /** Returns the {@link RetractionRows} of a window that is due. */
    List<Rows> make(LoopPhase phase, long start, long end) {
        noteStart(phase, start, end);
        Progress.EXPIRY.set(phase, LAST_UNTIL, end);
        List<String> named =
                ages.keySet().stream().filter(kind -> !kind.equals(OTHER_KINDS)).toList();
        List<Rows> made = new ArrayList<>();
        ages.forEach((kind, age) -> {
            if (age < end) {
                Seen seen = kind.equals(OTHER_KINDS)
                        ? new Seen(0, end - age, named, /* others= */ true)
                        : Seen.of(0, end - age, kind);
                made.add(new RetractionRows()
                        .toRows(start, made.size(), new Summary(0, 0, seen, "", /* isExpiry= */ true)));
            }
        });
        return made;
    }

    void noteInput(LoopPhase phase, long start, long end) {
        if (!ages.isEmpty()) {
            noteStart(phase, start, end);
            Progress.EXPIRY.set(phase, LAST_INPUT, end);
        }
    }

    void wake(Finish finish, long start, long end) {
        if (ages.isEmpty()) {
            return;
        }
        noteStart(finish, start, end);
        long last = lastUntil(finish, start);
        if (isWanted(finish, start, end)) {
            finish.wakeAt(((last / everyMillis + 1) * everyMillis - 1) / (end - start));
        }
    }

    /** None is once all that can expire has, so that a long run of empty windows stays cheap. Nor may slow scans pile up. */
    private boolean isWanted(LoopPhase phase, long start, long end) {
        long lastInput = Progress.EXPIRY.get(phase, LAST_INPUT);
        long waited =
                start - phase.sets(LinkStore.LINKS).firstFence(Lane.SLOW.number).orElse(start);
        return (lastInput == 0 || lastUntil(phase, start) - Collections.max(ages.values()) < lastInput)
                && waited / MAX_WAITING < Math.max(everyMillis, end - start);
    }

    /** The first pass with any rule may follow links of any age. */
    private static void noteStart(LoopPhase phase, long start, long end) {
        if (Progress.EXPIRY.get(phase, LAST_INPUT) == 0) {
            Progress.EXPIRY.set(phase, LAST_UNTIL, start);
            Progress.EXPIRY.set(phase, LAST_INPUT, end);
        }
    }

    private static long lastUntil(LoopPhase phase, long start) {
        return Progress.EXPIRY.get(phase, LAST_INPUT) == 0 ? start : Progress.EXPIRY.get(phase, LAST_UNTIL);
    }
}
