package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What clients have asked the wall clock to leave open, because they still have input for it. */
record Holds(List<Hold> all) {
    static final Holds NONE = new Holds(List.of());

    private static final int MAX_HOLDS = 100;

    /** No client can choose this name. */
    private static final String POOL = "of further senders";

    private static final long LONGEST_POOLED_MILLIS = 30_000;

    /**
     * Keeps {@code firstOpen} and all later windows open.
     *
     * @param leftMillis runs down only while there is a coordinator, with which the client could have renewed it
     */
    record Hold(String name, long firstOpen, long leftMillis) {
        private boolean isPooled() {
            return name.equals(POOL);
        }
    }

    /** Returns the hold that keeps the most windows open. */
    Optional<Hold> earliest() {
        return all.stream().min(Comparator.comparingLong(Hold::firstOpen));
    }

    /** Returns the window before which no hold objects to closing. */
    long firstHeld() {
        return earliest().map(Hold::firstOpen).orElse(Long.MAX_VALUE);
    }

    /** Throws if {@link #with} has found no room for a hold. */
    void requireHas(Hold hold) {
        if (find(hold.name()).isEmpty() && !mayBePooled(hold)) {
            throw new EngineException(
                    EngineException.Reason.OVERLOADED,
                    "There are " + MAX_HOLDS + " holds already. Release one, or ask for a ttl of "
                            + LONGEST_POOLED_MILLIS / 1_000 + "s at most");
        }
    }

    /** Adds or renews a hold if there is room. It never moves back, so clients may share one and calls may be delayed. */
    Holds with(Hold wanted) {
        if (find(wanted.name()).isEmpty() && named().count() >= MAX_HOLDS) {
            return mayBePooled(wanted) ? withPooled(wanted) : this;
        }
        long firstOpen = Math.max(
                wanted.firstOpen(), find(wanted.name()).map(Hold::firstOpen).orElse(Long.MIN_VALUE));
        Hold renewed = new Hold(wanted.name(), firstOpen, wanted.leftMillis());
        Stream<Hold> others = all.stream().filter(hold -> !hold.name().equals(wanted.name()));
        return new Holds(Stream.concat(others, Stream.of(renewed)).toList());
    }

    /** Keeps a hold without its name, so that it ends only by expiring. Any number of senders then need few entries. */
    private Holds withPooled(Hold wanted) {
        List<Hold> pooled = new ArrayList<>();
        Stream.concat(all.stream().filter(Hold::isPooled), Stream.of(wanted))
                .sorted(Comparator.comparingLong(Hold::firstOpen).thenComparingLong(hold -> -hold.leftMillis()))
                .forEachOrdered(hold -> {
                    if (pooled.isEmpty() || hold.leftMillis() > pooled.getLast().leftMillis()) {
                        long firstOpen = pooled.size() < MAX_HOLDS
                                ? hold.firstOpen()
                                : pooled.removeLast().firstOpen();
                        pooled.add(new Hold(POOL, firstOpen, hold.leftMillis()));
                    }
                });
        return new Holds(Stream.concat(named(), pooled.stream()).toList());
    }

    private static boolean mayBePooled(Hold hold) {
        return hold.leftMillis() <= LONGEST_POOLED_MILLIS;
    }

    private Stream<Hold> named() {
        return all.stream().filter(hold -> !hold.isPooled());
    }

    /** Ends a hold, and those that are named as its parts: with a point and more after its name. */
    Holds without(String name) {
        return new Holds(all.stream()
                .filter(hold -> !hold.name().equals(name) && !hold.name().startsWith(name + "."))
                .toList());
    }

    Holds olderBy(long millis) {
        return new Holds(all.stream()
                .filter(hold -> hold.leftMillis() > millis)
                .map(hold -> new Hold(hold.name(), hold.firstOpen(), hold.leftMillis() - millis))
                .toList());
    }

    private Optional<Hold> find(String name) {
        return all.stream().filter(hold -> hold.name().equals(name)).findFirst();
    }
}
