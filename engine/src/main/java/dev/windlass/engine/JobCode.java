package dev.windlass.engine;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The boundary round a job's code. Every call into a job is made through here, directly or further up the stack.
 *
 * <p>Anything else that escapes from the engine stops its node. But a job fails alike on every node, so that would stop
 * the cluster. Here all that is thrown, errors included, becomes a {@link EngineException.Reason#JOB_FAILED} that fails one
 * window or one request. The code inside must not wait as a fiber, since cancelling would be taken for a failure.
 */
public final class JobCode {
    /**
     * The most characters of a failure's cause that are kept. The text travels in every report to the coordinator, and
     * must not hold those up.
     */
    private static final int MAX_CAUSE_CHARS = 1_000;

    private JobCode() {}

    /** {@code place} begins the failure's message, such as "Window 7 failed in superstep 2". */
    public static void run(Supplier<String> place, Runnable code) {
        try {
            code.run();
        } catch (Throwable thrown) {
            throw failure(place.get(), thrown);
        }
    }

    /** Like {@link #run}, for code that must return something. */
    public static <T> T call(Supplier<String> place, Supplier<T> code) {
        T result;
        try {
            result = code.get();
        } catch (Throwable thrown) {
            throw failure(place.get(), thrown);
        }
        if (result == null) {
            throw EngineException.jobFailed(place.get() + ": it returned null");
        }
        return result;
    }

    /**
     * Turns what a job threw into the job's failure. It is for a caller that catches the throwable itself, to treat
     * some kinds differently.
     */
    public static EngineException failure(String place, Throwable thrown) {
        try {
            // The throwable's methods are the job's code too, and may throw. Try them here, so that logging it later is
            // safe.
            thrown.printStackTrace(new PrintWriter(Writer.nullWriter()));
            EngineException failure = EngineException.jobFailed(place + ": " + describe(thrown));
            failure.initCause(thrown);
            return failure;
        } catch (Throwable _) {
            return EngineException.jobFailed(place + ": " + thrown.getClass().getName());
        }
    }

    /** Adds the causes that the message leaves out, as that of a failed static initializer does. */
    private static String describe(Throwable thrown) {
        StringBuilder text = new StringBuilder(thrown.toString());
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Throwable cause = thrown.getCause(); cause != null && seen.add(cause); cause = cause.getCause()) {
            if (text.indexOf(cause.toString()) < 0) {
                text.append(", caused by ").append(cause);
            }
        }
        return text.length() <= MAX_CAUSE_CHARS ? text.toString() : text.substring(0, MAX_CAUSE_CHARS) + "...";
    }
}
