package dev.windlass.cluster.network;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.HostNames;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.engine.platform.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one lane to one peer. It connects when a frame waits, and drops the waiting frames when a connection
 * fails, since by then the engine has newer ones. Apart from sending, all runs on the link's own event loop.
 *
 * <p>When a connection ends, it connects again even with nothing to send. If that is refused, the peer has probably crashed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel, and that is listened for.
final class Link {
    private static final int RECONNECT_DELAY_MILLIS = 100;
    /**
     * How often to reconnect to see whether the peer has crashed. A dying process's port may still take a connection after its
     * others have ended, so once is not enough.
     */
    private static final int CHECKS = 3;

    private static final int CHECK_DELAY_MILLIS = 10;
    /** A connection that ends sooner than this was probably turned away. Reconnecting after each of those would never end. */
    private static final long ACCEPTED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Frames are copied off the heap piece by piece, as the socket takes them, so direct memory stays small. */
    private static final int MAX_WRITE_BYTES = 256 << 10;
    /** After this many writes, the other connections on the same thread get to write. */
    private static final int WRITES_PER_TURN = 4;

    private final AtomicBoolean pumpScheduled = new AtomicBoolean();
    private final Runnable pump = this::pump;
    private final NodeConfig config;
    private final int peer;
    private final Sockets sockets;
    private final EventLoop thread;
    private final FrameQueue queue;
    private final Runnable onCrash;
    private @Nullable Channel channel;
    private NodeAddress address = NodeAddress.NONE;
    private boolean mayConnect = true;
    private boolean wasConnected;
    private int checksLeft;
    private volatile int packetBytes = Network.ETHERNET_PACKET_BYTES;

    Link(NodeConfig config, int peer, Sockets sockets, EventLoop thread, FrameQueue queue, Runnable onCrash) {
        this.onCrash = onCrash;
        this.config = config;
        this.peer = peer;
        this.sockets = sockets;
        this.thread = thread;
        this.queue = queue;
    }

    void send(byte[] frame) {
        queue.offer(frame, /* isLight= */ false);
        schedulePump();
    }

    void sendLightly(byte[] frame) {
        queue.offer(frame, /* isLight= */ true);
        schedulePump();
    }

    /** Returns the most bytes in one packet of the latest connection. Any thread may call this. */
    int packetBytes() {
        return packetBytes;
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
        } else if (mayConnect && (checksLeft > 0 || !queue.isEmpty())) {
            wasConnected &= listed.equals(address);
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
        checksLeft = Math.max(0, checksLeft - 1);
        HostNames.resolve(address, Port.ENGINE)
                .whenCompleteAsync(
                        (resolved, failure) -> {
                            if (failure == null) {
                                connectTo(resolved);
                            } else {
                                onFailed(failure);
                            }
                        },
                        thread);
    }

    private void connectTo(InetSocketAddress resolved) {
        ChannelFuture connecting =
                sockets.connector(thread).handler(new Events()).connect(resolved);
        connecting.addListener(outcome -> {
            if (outcome.isSuccess()) {
                onConnected(connecting.channel());
            } else {
                onFailed(outcome.cause());
            }
        });
    }

    private void onConnected(Channel open) {
        channel = open;
        packetBytes = Sockets.packetBytesOf(open);
        config.tls().ifPresent(tls -> open.pipeline().addFirst(new SslHandler(tls.connectingEngine())));
        wasConnected = true;
        long connectedAt = System.nanoTime();
        open.closeFuture().addListener(_ -> {
            checksLeft = System.nanoTime() - connectedAt > ACCEPTED_AFTER_NANOS ? CHECKS : checksLeft;
            onClosed();
        });
        open.writeAndFlush(Unpooled.wrappedBuffer(Greeting.of(config, peer, Port.ENGINE)), open.voidPromise());
        pump();
        sockets.own(open);
    }

    private void onFailed(Throwable cause) {
        if (wasConnected && Sockets.isRefusal(cause)) {
            wasConnected = false;
            onCrash.run();
        }
        checksLeft = 0;
        onClosed();
    }

    private void onClosed() {
        channel = null;
        queue.clear();
        Runnable allowConnecting = () -> {
            mayConnect = true;
            pump();
        };
        thread.schedule(
                allowConnecting, checksLeft > 0 ? CHECK_DELAY_MILLIS : RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private final class Events extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                schedulePump();
            }
        }

        /**
         * Closes the connection if anything arrives on it. A node never writes back on a link, so some other program must be
         * listening on that port.
         */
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
