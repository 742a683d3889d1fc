package dev.windlass.server.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.eclipse.jetty.io.AbstractEndPoint;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.HostPort;
import org.eclipse.jetty.util.thread.Invocable;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection while Jetty has no request on it, and has those answered that {@link QuickCalls} takes. Jetty's own handling of a request costs more
 * than all the rest of a lookup. Here it costs one read and one write.
 *
 * <pre>
 * idle       a whole request that is taken       answering
 * idle       only the headers of such a request  gathering
 * gathering  the rest, in the next piece         answering
 * answering  the reply is written                idle
 * any other bytes go to Jetty, with those that were gathered
 * </pre>
 */
final class QuickConnection {
    /**
     * How long to wait for a body, which many clients send apart from the headers. A later one is left to a thread,
     * which watches its pace.
     */
    private static final Duration GATHERING = Duration.ofMillis(50);

    private final Callback onFillable;
    private final EndPoint endPoint;
    private final QuickCalls calls;
    private final Consumer<ByteBuffer> toJetty;
    private final QuickCalls.Client client;
    private final AtomicBoolean hasTimer = new AtomicBoolean();
    private volatile byte @Nullable [] gathered;
    private volatile long beginNanos;
    private boolean isAnswering;

    /** Whether more has come during the answer, so that nobody is watching the connection now. */
    private boolean isUnwatched;

    QuickConnection(HttpConnection connection, Connector connector, QuickCalls calls, Consumer<ByteBuffer> toJetty) {
        this.onFillable = Callback.from(
                Invocable.InvocationType.NON_BLOCKING, connection::onFillable, connection::onFillInterestedFailed);
        this.endPoint = connection.getEndPoint();
        this.calls = calls;
        this.toJetty = toJetty;
        this.client = new QuickCalls.Client(
                connector,
                addressOf(endPoint),
                endPoint.isSecure(),
                SelectedEndPoint.readerOf(endPoint),
                this::beginAnswer,
                this::reply);
    }

    /**
     * Reads what has come, and tells whether Jetty has to go on with it. The caller must be the only thread that is
     * reading this connection.
     */
    boolean readOrLeaveToJetty() {
        synchronized (this) {
            if (isAnswering) {
                isUnwatched = true;
                return false;
            }
        }
        if (LimitedConnector.isSurplus(client.connector(), endPoint)) {
            return true;
        }
        QuickParser parser = calls.borrowParser();
        try {
            if (take(parser)) {
                return false;
            }
            if (parser.buffer.hasRemaining()) {
                toJetty.accept(parser.buffer);
            }
            return true;
        } catch (IOException | RuntimeException e) {
            endPoint.close(e);
            return false;
        } finally {
            calls.giveBack(parser);
        }
    }

    private boolean take(QuickParser parser) throws IOException {
        ByteBuffer buffer = parser.buffer;
        BufferUtil.clear(buffer);
        byte[] head = gathered;
        if (head == null) {
            beginNanos = System.nanoTime();
        } else {
            gathered = null;
            BufferUtil.append(buffer, head);
        }
        int filled = endPoint.fill(buffer);
        if (filled == 0 && head == null) {
            endPoint.fillInterested(onFillable);
            return true;
        }
        QuickParser.Parsed request = filled > 0 ? parser.parse(beginNanos) : null;
        if (request == null || request.isWhole()) {
            return request != null && calls.take(request, client);
        }
        // Only a read waits here for its body. A batch keeps windows open from its first byte on, and only the path
        // with a thread tells the engine of that.
        if (head != null
                || request.body().length > 0
                || !request.match().route().isRead()) {
            return false;
        }
        gathered = BufferUtil.toArray(buffer);
        watchGathering();
        endPoint.fillInterested(onFillable);
        return true;
    }

    /**
     * Makes sure that a timer watches the wait for a body. One timer serves all of a busy connection's requests,
     * since setting one may wake a thread.
     */
    private void watchGathering() {
        if (hasTimer.compareAndSet(false, true)) {
            client.connector().getScheduler().schedule(this::endLateGathering, GATHERING);
        }
    }

    private void endLateGathering() {
        hasTimer.set(false);
        if (gathered == null || !endPoint.isOpen()) {
            return;
        }
        watchGathering();
        if (System.nanoTime() - beginNanos >= GATHERING.toNanos()) {
            var _ = ((AbstractEndPoint) endPoint).getFillInterest().fillable();
        }
    }

    /**
     * Begins the answer. The selector keeps watching the connection, since ending and resuming that would take two
     * system calls and wake it.
     */
    private void beginAnswer() {
        synchronized (this) {
            isAnswering = true;
        }
        endPoint.fillInterested(onFillable);
    }

    private void reply(ByteBuffer bytes, boolean isLast) {
        Runnable then = isLast ? endPoint::close : this::endAnswer;
        endPoint.write(Callback.from(Invocable.InvocationType.NON_BLOCKING, then, endPoint::close), bytes);
    }

    private void endAnswer() {
        synchronized (this) {
            isAnswering = false;
            if (!isUnwatched) {
                return;
            }
            isUnwatched = false;
        }
        endPoint.fillInterested(onFillable);
    }

    private static String addressOf(EndPoint endPoint) {
        return endPoint.getRemoteSocketAddress() instanceof InetSocketAddress remote
                ? HostPort.normalizeHost(remote.getAddress().getHostAddress())
                : "";
    }
}
