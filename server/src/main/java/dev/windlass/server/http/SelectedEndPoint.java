package dev.windlass.server.http;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.thread.Scheduler;

/** A socket that knows the thread which watches it. */
final class SelectedEndPoint extends SocketChannelEndPoint {
    private final ManagedSelector selector;

    SelectedEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
        super(channel, selector, key, scheduler);
        this.selector = selector;
    }

    /** Tells whether all that has arrived has been read, and more is wanted. */
    boolean waitsForClient() {
        try {
            return getChannel().socket().getInputStream().available() == 0 && isFillInterested();
        } catch (IOException _) {
            // The client has closed its side, so no more will come.
            return false;
        }
    }

    /** Returns that thread, for tasks that never block. */
    static Executor readerOf(EndPoint endPoint) {
        return endPoint instanceof EndPoint.Wrapper tls
                ? readerOf(tls.unwrap())
                : task -> ((SelectedEndPoint) endPoint).selector.submit(_ -> task.run());
    }
}
