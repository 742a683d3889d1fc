package dev.windlass.server.http;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Sends the replies of calls that have no thread of their own, and that must first be written to the audit log. It
 * prepares all that have gathered before it sends the first, so that they share one write. It has one thread,
 * because they all append to one file.
 */
public final class AuditedReplies implements AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("http-replies").daemon().factory());
    private List<Waiting> waiting = new ArrayList<>();

    private record Waiting(Runnable prepare, Runnable send) {}

    /** Queues a reply's two steps, neither of which may throw. */
    public void add(Runnable prepare, Runnable send) {
        synchronized (this) {
            waiting.add(new Waiting(prepare, send));
            if (waiting.size() > 1) {
                return;
            }
        }
        thread.execute(this::sendAll);
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private void sendAll() {
        List<Waiting> due;
        synchronized (this) {
            due = waiting;
            waiting = new ArrayList<>();
        }
        due.forEach(reply -> reply.prepare().run());
        due.forEach(reply -> reply.send().run());
    }
}
