package dev.windlass.cluster.network;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one lane to one peer. It connects when a frame waits, and drops the waiting frames when a connection
 * fails, since by then the engine has newer ones. Apart from {@link #send}, all runs on the link's own event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel, and that is listened for.
final class Link {
    private static final int RECONNECT_DELAY_MILLIS = 100;
    /** Frames are copied off the heap piece by piece, as the socket takes them, so direct memory stays small. */
    private static final int MAX_WRITE_BYTES = 256 << 10;
    /** After this many writes, the other connections on the same thread get a turn. */
    private static final int WRITES_PER_TURN = 4;

    private final AtomicBoolean pumpScheduled = new AtomicBoolean();
    private final Runnable pump = this::pump;
    private final NodeConfig config;
    private final int peer;
    private final Sockets sockets;
    private final EventLoop thread;
    private final FrameQueue queue;
    private @Nullable Channel channel;
    private NodeAddress address = NodeAddress.NONE;
    private boolean mayConnect = true;

    Link(NodeConfig config, int peer, Sockets sockets, FrameQueue queue) {
        this.config = config;
        this.peer = peer;
        this.sockets = sockets;
        this.thread = sockets.nextThread();
        this.queue = queue;
    }

    void send(byte[] frame) {
        queue.offer(frame);
        schedulePump();
    }

    private void schedulePump() {
        if (pumpScheduled.compareAndSet(false, true)) {
            try {
                thread.execute(pump);
            } catch (RejectedExecutionException _) {
                // The network has been closed, and frames may be lost without notice.
            }
        }
    }

    private void pump() {
        pumpScheduled.set(false);
        NodeAddress listed = config.known().list().addressOf(peer);
        if (channel != null && listed.equals(address)) {
            write(channel);
        } else if (channel != null) {
            channel.close();
        } else if (listed.equals(NodeAddress.NONE)) {
            queue.clear();
        } else if (mayConnect && !queue.isEmpty()) {
            address = listed;
            connect();
        }
    }

    private void write(Channel open) {
        for (int writes = 0; open.isWritable() && !queue.isEmpty(); writes++) {
            if (writes == WRITES_PER_TURN) {
                schedulePump();
                return;
            }
            ByteBuf buffer = open.alloc().directBuffer(queue.bufferBytes(MAX_WRITE_BYTES));
            queue.drainTo(buffer);
            open.writeAndFlush(buffer, open.voidPromise());
        }
    }

    private void connect() {
        mayConnect = false;
        ChannelFuture connecting =
                sockets.connector(thread).handler(new Events()).connect(address.host(), address.port(Port.ENGINE));
        connecting.addListener(outcome -> {
            if (outcome.isSuccess()) {
                onConnected(connecting.channel());
            } else {
                onClosed();
            }
        });
    }

    private void onConnected(Channel open) {
        channel = open;
        config.tls().ifPresent(tls -> open.pipeline().addFirst(new SslHandler(tls.connectingEngine())));
        open.closeFuture().addListener(_ -> onClosed());
        open.writeAndFlush(Unpooled.wrappedBuffer(Greeting.of(config, peer, Port.ENGINE)), open.voidPromise());
        pump();
        sockets.own(open);
    }

    private void onClosed() {
        channel = null;
        queue.clear();
        Runnable allowConnecting = () -> {
            mayConnect = true;
            pump();
        };
        thread.schedule(allowConnecting, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private final class Events extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                schedulePump();
            }
        }

        /** A node never answers, so something else is listening on that port. */
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf answer) {
            context.close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
