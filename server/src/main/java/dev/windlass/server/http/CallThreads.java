package dev.windlass.server.http;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Shares out the platform threads between the kinds of call ({@link Lane}s). A lane may have twice as many as are
 * still free. So a busy lane gets two thirds of them, and some are left for a quiet one however many others are
 * busy.
 */
final class CallThreads {
    private static final int HELD_PER_FREE_THREAD = 2;

    private final AtomicInteger free;

    CallThreads(int count) {

        this.free = new AtomicInteger(count);
    }

    /** Takes a thread for a lane that has some already, unless that would leave too few. */
    boolean tryTake(int held) {
        if (held < (long) HELD_PER_FREE_THREAD * free.getAndDecrement()) {
            return true;
        }
        give();
        return false;
    }

    void give() {
        free.incrementAndGet();
    }
}
