package dev.windlass.components.contraction.removal;

import dev.windlass.api.Dataflow;
import dev.windlass.api.DueWindows;
import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.LoadRows;
import dev.windlass.components.link.PercentEscapes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The settings of expiry, by which a cluster retracts old links by itself. Only partition 0 uses this.
 *
 * @param ages for each kind, how many milliseconds after its last sighting a link is removed. {@link #OTHER_KINDS} stands for all
 *     others.
 * @param forgets whether an account ceases to exist once its last link has expired
 */
public record Expiry(SortedMap<String, Long> ages, long everyMillis, boolean forgets) {
    /**
     * The job's parameter that {@code --expire} sets: rules {@code KIND=MILLISECONDS} with the kind percent-encoded, and commas
     * between them.
     */
    public static final String AGES = "expire";
    /** The job's parameter that {@code --expire-every} sets: the period between two expiries, in milliseconds. */
    public static final String EVERY = "expire-every";
    /** The job's parameter that {@code --forget-unlinked} sets. Its value is {@code true} or {@code false}. */
    public static final String FORGETS = "forget-unlinked";

    public static final Expiry NONE = new Expiry(Collections.emptySortedMap(), Long.MAX_VALUE, /* forgets= */ false);

    private static final String OTHER_KINDS = "*";
    private static final int MAX_RULES = 100;
    private static final int MAX_WAITING = 8;
    private static final long USUAL_EVERY_MILLIS = 3_600_000;
    private static final int LAST_UNTIL = 0;
    private static final int LAST_INPUT = 1;
    private static final int NOTES_ALL_INPUT = 1;
    private static final long NEVER = Long.MAX_VALUE;

    /**
     * After this many periods without input, only the periods in which some link may become old enough get an expiry. That keeps a
     * gap of years cheap.
     */
    private static final int QUIET_PERIODS = 64;

    public static Expiry of(Dataflow flow) {
        return new Expiry(
                flow.parameter(AGES, Expiry::parseAges).orElseGet(TreeMap::new),
                flow.parameter(EVERY, Expiry::parseMillis).orElse(USUAL_EVERY_MILLIS),
                flow.parameter(FORGETS, Expiry::parseBoolean).orElse(false));
    }

    private static boolean parseBoolean(String text) {
        return switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("it takes true or false");
        };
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

    /**
     * Tells whether the window from {@code start} to {@code end} has to create expiries, because it is the first to
     * reach the time of the next expiry.
     */
    boolean isDue(LoopPhase phase, long start, long end) {
        return mayBeDue(phase, start, end) && end >= nextTime(phase, start, end);
    }

    /**
     * Tells whether any window from the one at {@code start} up to the one that ends at {@code end} might have to
     * create expiries.
     */
    boolean mayBeDue(LoopPhase phase, long start, long end) {
        return !ages.isEmpty() && end / everyMillis > doneUntil(phase, start) / everyMillis;
    }

    /** Creates the expiries of a window that {@link #isDue}, as {@link RetractionRows}, and records that they were made. */
    List<Rows> make(LoopPhase phase, long start, long end) {
        noteStart(phase, start, end);
        Progress.EXPIRY.set(phase, LAST_UNTIL, end);
        Progress.EXPIRED_BY.set(phase, 0, hashOfAges());
        List<String> named =
                ages.keySet().stream().filter(kind -> !kind.equals(OTHER_KINDS)).toList();
        Summary.Origin origin = forgets ? Summary.Origin.FORGETTING_EXPIRY : Summary.Origin.EXPIRY;
        List<Rows> made = new ArrayList<>();
        ages.forEach((kind, age) -> {
            if (age < end) {
                Seen seen = kind.equals(OTHER_KINDS)
                        ? new Seen(0, end - age, named, /* others= */ true)
                        : Seen.of(0, end - age, kind);
                made.add(new RetractionRows().toRows(start, made.size(), new Summary(0, 0, seen, "", origin)));
            }
        });
        return made;
    }

    /**
     * Records a hold on expiries, if some input has one. An export has only the first and the last sighting of each link, so an expiry
     * among its windows would remove links that were in use.
     */
    static void noteHold(LoopPhase phase, List<Rows> input, long windowMillis) {
        long until = LoadRows.expiryHeldUntil(input) / windowMillis * windowMillis;
        if (until > Progress.EXPIRY_HELD.get(phase, 0)) {
            Progress.EXPIRY_HELD.set(phase, 0, until);
        }
    }

    /** Records that there are no links before {@code start}. Call it in a cluster's very first pass. */
    void noteFirstPass(LoopPhase phase, long start) {
        if (!ages.isEmpty()) {
            new RetractionLog(phase, start).noteQuiet(0, start);
        }
    }

    /**
     * Records that a window has had input. That is done even while there are no rules of expiry, since rules may be set
     * again later.
     */
    void noteInput(LoopPhase phase, long start, long end) {
        doubtEarlierNotes(phase, end);
        if (!ages.isEmpty()) {
            noteStart(phase, start, end);
            if (mayBeDue(phase, start, start) && !isPutOff(phase, start, end) && nextTime(phase, start, end) > start) {
                // Record the periods that were skipped for lack of input as done, or this input would cause an expiry
                // in the middle of a period.
                Progress.EXPIRY.set(phase, LAST_UNTIL, start);
            }
        }
        long lastInput = Progress.EXPIRY.get(phase, LAST_INPUT);
        if (lastInput != 0) {
            if (start - lastInput > everyMillis) {
                new RetractionLog(phase, start).noteQuiet(lastInput, start);
            }
            Progress.EXPIRY.set(phase, LAST_INPUT, end);
        }
    }

    /**
     * Asks the engine to run the window of the next expiry. A job can name only one such window, so this asks for {@code dueAnyway}
     * if that is earlier.
     */
    void wake(Finish finish, DueWindows due, long dueAnyway, long start, long end) {
        doubtEarlierNotes(finish, end);
        long length = end - start;
        if (ages.isEmpty()) {
            // There are no rules of expiry now. Only a pass can notice that some have been set again, so ask for one at
            // ever longer intervals.
            long look = Progress.EXPIRY.get(finish, LAST_INPUT) == 0
                    ? DueWindows.NEVER
                    : start / length + Math.max(1, (end - lastUntil(finish, start)) / length);
            due.ask(finish, Math.min(look, dueAnyway));
            return;
        }
        noteStart(finish, start, end);
        if (forgets) {
            long firstInput = new RetractionLog(finish, start).afterQuiet(0);
            finish.publish(Finish.FREES_MEMORY_FROM, firstInput / length + Collections.min(ages.values()) / length);
        }
        if (lastUntil(finish, start) == end
                && finish.sets(LinkStore.LINKS).fences(Lane.SLOW.number).anyMatch(until -> until == end)) {
            // An expiry was just made, so ask for the next window too, in which it takes effect.
            due.ask(finish, Math.min(dueAnyway, end / length));
            return;
        }
        long next = nextTime(finish, start, end);
        long window = Math.min(dueAnyway, next == NEVER ? DueWindows.NEVER : (next - 1) / length);
        if (next == multipleAfter(doneUntil(finish, start))) {
            due.ask(finish, window);
        } else {
            due.askUntilInputComes(finish, window);
        }
    }

    /**
     * Returns the time of the next expiry, a multiple of the period, assuming that no input comes. It depends only on the windows'
     * times, and not on when they were closed.
     */
    private long nextTime(LoopPhase phase, long start, long end) {
        if (isPutOff(phase, start, end)) {
            return NEVER;
        }
        long last = doneUntil(phase, start);
        long lastInput = Progress.EXPIRY.get(phase, LAST_INPUT);
        if (Progress.EXPIRED_BY.get(phase, 0) != hashOfAges()) {
            return multipleAfter(last);
        }
        if (last - Collections.max(ages.values()) >= lastInput) {
            return NEVER;
        }
        if ((last - lastInput) / period(start, end) < QUIET_PERIODS) {
            return multipleAfter(last);
        }
        long untilOld = ages.values().stream()
                .filter(age -> last - age < lastInput)
                .mapToLong(age -> new RetractionLog(phase, start).afterQuiet(Math.max(0, last - age)) - last + age)
                .min()
                .orElseThrow();
        return untilOld > NEVER / 2 ? NEVER : multipleAfter(last + untilOld - untilOld % (end - start));
    }

    /** Tells whether to skip an expiry because earlier ones have been waiting for their scan for too long, so that they do not pile up. */
    private boolean isPutOff(LoopPhase phase, long start, long end) {
        long waited =
                start - phase.sets(LinkStore.LINKS).firstFence(Lane.SLOW.number).orElse(start);
        return waited / MAX_WAITING >= period(start, end);
    }

    private long period(long start, long end) {
        return Math.max(everyMillis, end - start);
    }

    private long multipleAfter(long time) {
        return (time / everyMillis + 1) * everyMillis;
    }

    private long hashOfAges() {
        byte[] text = ages.toString().getBytes(StandardCharsets.UTF_8);
        return Keys.hash(text, 0, text.length);
    }

    /**
     * Starts to record the times of input and of expiries, in the first pass that has any rule of expiry. Links of any
     * age may have come before it.
     */
    private static void noteStart(LoopPhase phase, long start, long end) {
        if (Progress.EXPIRY.get(phase, LAST_INPUT) == 0) {
            Progress.EXPIRY.set(phase, LAST_UNTIL, start);
            assumeInputBefore(phase, end);
        }
    }

    /** After an upgrade from 0.5.0, assumes that links of any age may exist, since that release recorded no input while it had no rules. */
    private static void doubtEarlierNotes(LoopPhase phase, long end) {
        if (Progress.EXPIRY.get(phase, LAST_INPUT) != 0 && Progress.EXPIRED_BY.get(phase, NOTES_ALL_INPUT) == 0) {
            assumeInputBefore(phase, end);
        }
    }

    private static void assumeInputBefore(LoopPhase phase, long end) {
        Progress.EXPIRY.set(phase, LAST_INPUT, end);
        Progress.EXPIRED_BY.set(phase, NOTES_ALL_INPUT, 1);
    }

    /** Returns the time up to which no expiry is owed: that of the last one, or the end of a hold. */
    private static long doneUntil(LoopPhase phase, long start) {
        return Math.max(lastUntil(phase, start), Progress.EXPIRY_HELD.get(phase, 0));
    }

    private static long lastUntil(LoopPhase phase, long start) {
        return Progress.EXPIRY.get(phase, LAST_INPUT) == 0 ? start : Progress.EXPIRY.get(phase, LAST_UNTIL);
    }
}
