package dev.windlass.server.http;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.thread.Invocable;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A request whose body is taken from the network before a route reads it, so that reading a short one needs no thread. What has been taken
 * is read again from here, also by a thread if the rest is late.
 */
final class ShortBody extends Request.Wrapper {
    private static final int MAX_BYTES = 1 << 10;

    /** A route does some work for each value, which a thread could do for many at once. */
    private static final int MAX_VALUES = 16;

    private final Queue<Content.Chunk> taken = new ArrayDeque<>();
    private int values = 1;
    private boolean hasEnded;

    private ShortBody(Request request) {
        super(request);
    }

    /** Returns a request that can be {@linkplain #gather gathered} if its body is short enough, and otherwise the same one. */
    static Request ifShort(Request request) {
        return request.getLength() > 0 && request.getLength() <= MAX_BYTES ? new ShortBody(request) : request;
    }

    /**
     * Takes what has arrived, and then runs a task that must not block. Many clients send the headers apart from the body, so it waits for one
     * further piece, as long as a body may stall.
     */
    void gather(Runnable then) {
        take();
        if (hasEnded) {
            then.run();
            return;
        }
        AtomicBoolean isWaiting = new AtomicBoolean(true);
        Scheduler.Task timeout = getComponents()
                .getScheduler()
                .schedule(
                        () -> {
                            if (isWaiting.getAndSet(false)) {
                                fail(new TimeoutException("The body stalled"));
                            }
                        },
                        PacedBody.SLACK);
        demand(Invocable.from(Invocable.InvocationType.NON_BLOCKING, () -> {
            boolean isInTime = isWaiting.getAndSet(false);
            timeout.cancel();
            if (isInTime) {
                take();
            }
            then.run();
        }));
    }

    /** Tells whether reading the body will not wait, and gives few values if it is JSON. */
    boolean isQuickToAnswer() {
        return hasEnded && values <= MAX_VALUES;
    }

    int values() {
        return values;
    }

    @Override
    public Content.@Nullable Chunk read() {
        return taken.isEmpty() ? super.read() : taken.remove();
    }

    /** It copies the bytes, so that a call which is refused unread has no buffer to give back. */
    private void take() {
        while (!hasEnded) {
            Content.Chunk chunk = super.read();
            if (chunk == null) {
                return;
            }
            if (Content.Chunk.isFailure(chunk)) {
                taken.add(chunk);
                hasEnded = true;
                return;
            }
            byte[] bytes = new byte[chunk.remaining()];
            chunk.get(bytes, 0, bytes.length);
            chunk.release();
            for (byte next : bytes) {
                values += next == ',' ? 1 : 0;
            }
            taken.add(Content.Chunk.from(ByteBuffer.wrap(bytes), chunk.isLast()));
            hasEnded = chunk.isLast();
        }
    }
}
