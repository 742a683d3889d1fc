package dev.windlass.engine.wire;

import dev.windlass.engine.fiber.Fibers;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/** The calls that this node is serving, and when each caller last showed that it waits. Any thread may use this. */
public final class Callers {
    private static final ScopedValue<LongPredicate> CURRENT = ScopedValue.newInstance();

    private final Fibers fibers;
    private final Map<Call, Long> heardAt = new ConcurrentHashMap<>();

    private record Call(int caller, long number) {}

    Callers(Fibers fibers) {
        this.fibers = fibers;
    }

    /**
     * For a handler behind a {@link Gate}. Returns a test, for any thread, of whether its caller has sent the request or a reminder
     * within so many milliseconds.
     */
    public static LongPredicate current() {
        return CURRENT.get();
    }

    void noteArrival(int caller, long call) {
        heardAt.put(new Call(caller, call), fibers.now());
    }

    /** Notes that a caller is still waiting, and tells whether its call is being served. */
    boolean remind(int caller, long call) {
        return heardAt.replace(new Call(caller, call), fibers.now()) != null;
    }

    /** Runs the handler of a call that has arrived, and forgets the call. */
    void serve(int caller, long call, Runnable handler) {
        Call key = new Call(caller, call);
        LongPredicate heardWithin = millis -> heardAt.getOrDefault(key, Long.MIN_VALUE) > fibers.now() - millis;
        try {
            ScopedValue.where(CURRENT, heardWithin).run(handler);
        } finally {
            heardAt.remove(key);
        }
    }
}
