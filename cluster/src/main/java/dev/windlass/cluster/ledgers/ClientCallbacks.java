package dev.windlass.cluster.ledgers;

import com.google.common.util.concurrent.ForwardingExecutorService;
import io.netty.channel.EventLoop;
import java.util.concurrent.ExecutorService;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.common.util.ThreadBoundExecutor;
import org.apache.commons.lang3.reflect.FieldUtils;

/**
 * Runs the callbacks of BookKeeper's client on the thread that reads the bookies' answers, so none may block. The client would wake a thread
 * of its own for each of an entry's three answers.
 */
final class ClientCallbacks extends ForwardingExecutorService implements ThreadBoundExecutor {
    private final EventLoop ioThread;
    private final ThreadBoundExecutor ownThread;
    private volatile boolean isHandedBack;

    private ClientCallbacks(EventLoop ioThread, ThreadBoundExecutor ownThread) {
        this.ioThread = ioThread;
        this.ownThread = ownThread;
    }

    /** Replaces the client's worker thread. Call it before the client, which must have just one, is used. */
    static ClientCallbacks takeOver(BookKeeper client, EventLoop ioThread) {
        try {
            ExecutorService[] threads = (ExecutorService[])
                    FieldUtils.readField(client.getMainWorkerPool(), "threads", /* forceAccess= */ true);
            ClientCallbacks callbacks = new ClientCallbacks(ioThread, (ThreadBoundExecutor) threads[0]);
            threads[0] = callbacks;
            return callbacks;
        } catch (IllegalAccessException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }

    /**
     * Gives the callbacks back to the client's own thread. Call it before the client closes, which waits for the I/O
     * thread under a lock that a callback may need.
     */
    void handBack() {
        ioThread.submit(() -> isHandedBack = true).awaitUninterruptibly();
        // Wait once more, for the callbacks that were queued meanwhile.
        ioThread.submit(() -> {}).awaitUninterruptibly();
    }

    @Override
    public void execute(Runnable callback) {
        (isHandedBack ? ownThread : ioThread).execute(callback);
    }

    @Override
    public boolean isCurrentThread() {
        return isHandedBack ? ownThread.isCurrentThread() : ioThread.inEventLoop();
    }

    @Override
    public void executeOrRun(Runnable callback) {
        if (isCurrentThread()) {
            callback.run();
        } else {
            execute(callback);
        }
    }

    @Override
    protected ExecutorService delegate() {
        return ownThread;
    }
}
