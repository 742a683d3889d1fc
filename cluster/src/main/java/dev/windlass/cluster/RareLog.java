package dev.windlass.cluster;

import java.time.Duration;
import org.slf4j.Logger;

/** Logs about a lasting condition at most once in ten seconds, and drops the messages in between. */
public final class RareLog {
    private static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final Duration USUAL_WAIT = Duration.ofSeconds(3);

    private final Logger log;
    private long nextNanos = System.nanoTime();

    public RareLog(Logger log) {
        this.log = log;
    }

    /** Returns a log that stays silent at first, for as long as an ordinary wait takes. */
    public static RareLog afterAWhile(Logger log) {
        RareLog rare = new RareLog(log);
        rare.nextNanos += USUAL_WAIT.toNanos();
        return rare;
    }

    public void info(String message) {
        if (isDue()) {
            log.info(message);
        }
    }

    public void warn(String message) {
        if (isDue()) {
            log.warn(message);
        }
    }

    private synchronized boolean isDue() {
        long now = System.nanoTime();
        if (now - nextNanos < 0) {
            return false;
        }
        nextNanos = now + INTERVAL.toNanos();
        return true;
    }
}
