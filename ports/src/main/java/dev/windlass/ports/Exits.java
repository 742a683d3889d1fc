package dev.windlass.ports;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Waits for processes that may have ended long ago. The JDK's {@code onExit} cannot do that: it goes by the process id alone, and so
 * waits for whichever process or thread has that id by now.
 */
public final class Exits {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Duration POLL = Duration.ofMillis(10);

    private Exits() {}

    /** Waits for a process to end, and returns its exit status. */
    public static int await(Process process) {
        awaitEnd(process.pid(), process::isAlive);
        return process.exitValue();
    }

    public static void await(ProcessHandle process) {
        awaitEnd(process.pid(), process::isAlive);
    }

    private static void awaitEnd(long pid, BooleanSupplier isAlive) {
        long startNanos = System.nanoTime();
        while (isAlive.getAsBoolean()) {
            if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                throw new AssertionError("Gave up waiting for the end of process " + pid);
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
