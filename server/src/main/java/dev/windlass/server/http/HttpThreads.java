package dev.windlass.server.http;

import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * Jetty's threads. After a reply it hands the connection to one of them, only to look for the next request. Waking that thread costs
 * as much as a whole lookup. The {@link Router} never blocks, so the thread that has sent the reply can do it itself.
 */
final class HttpThreads extends QueuedThreadPool {
    /**
     * Is bound while a thread looks for a connection's next request itself. It does so only once, so that pipelined
     * requests cannot keep one thread or deepen its stack.
     */
    private static final ScopedValue<Boolean> IS_LOOKING = ScopedValue.newInstance();

    static {
        // Set this by hand. To find it out, Jetty would start JMX, which takes a tenth of a second.
        System.setProperty("org.eclipse.jetty.util.referencesPerCacheLine", "16");
    }

    HttpThreads(int maxThreads, int minThreads) {
        super(maxThreads, minThreads);
        setName("http");
    }

    @Override
    public void execute(Runnable job) {
        if (job instanceof Connection && !IS_LOOKING.isBound()) {
            ScopedValue.where(IS_LOOKING, true).run(job);
        } else {
            super.execute(job);
        }
    }
}
