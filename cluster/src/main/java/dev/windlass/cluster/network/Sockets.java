package dev.windlass.cluster.network;

import dev.windlass.cluster.DirectBuffers;
import dev.windlass.engine.platform.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Owns the network's threads, and sets up every socket. It uses epoll on Linux, where TCP's time-outs can be set. */
final class Sockets implements AutoCloseable {
    private static final boolean EPOLL = Epoll.isAvailable();
    /**
     * The error messages that mean a closed port. One that closes during the handshake resets the connection. With epoll the error's
     * number is matched, which works in any language.
     */
    private static final List<String> REFUSALS = EPOLL
            ? List.of(
                    "error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")",
                    "error(" + Errors.ERRNO_ECONNRESET_NEGATIVE + ")")
            : List.of("Connection refused", "Connection reset");

    private static final int CORES_PER_THREAD = 2;
    private static final int MAX_THREADS = 4;
    private static final int BACKLOG = 4_096;
    private static final int MAX_READ_BYTES = 256 << 10;
    /** The time-out for connecting. A fresh try beats waiting, since TCP repeats a lost SYN after 1 s and then ever more rarely. */
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
    /**
     * The kernel ends a connection whose bytes go unacknowledged for this long. Until then it has repeated them at gaps
     * of at most 1.6 s, whereas after a long network outage it would wait for up to two minutes.
     */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3_000;
    /** Keeps firewalls from forgetting an idle connection, and ends one whose other side has lost power. */
    private static final int KEEPALIVE_SECONDS = 30;

    private final EventLoopGroup threads = newThreads(
            "network", Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD, 1, MAX_THREADS));

    private final EventLoopGroup ofLightFrames = newThreads("network-reads", 1);

    /**
     * All open channels, so that they can be closed first. An event loop that is told to end in the middle of an
     * iteration would leave them open.
     */
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);

    /**
     * Tells whether a connection failed because the peer's machine turned it away. Silence and a missing route say nothing about
     * the peer's process. Nor do errors of this machine, such as a lack of ports, which only their text tells from a refusal.
     */
    static boolean isRefusal(Throwable failure) {
        return failure instanceof ConnectException
                && REFUSALS.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
    }

    /** Returns the most bytes that a connection puts into one packet. Without epoll the system does not say. */
    static int packetBytesOf(Channel connection) {
        return connection instanceof EpollSocketChannel socket && socket.isOpen()
                ? Math.toIntExact(socket.tcpInfo().sndMss())
                : Network.ETHERNET_PACKET_BYTES;
    }

    /** Registers a channel, so that it is closed when the network is. */
    void own(Channel channel) {
        channels.add(channel);
    }

    EventLoop nextThread() {
        return threads.next();
    }

    /** Returns the thread that sends and receives all light frames, which are the small messages of lookups, and nothing else. */
    EventLoop lightThread() {
        return ofLightFrames.next();
    }

    Bootstrap connector(EventLoop thread) {
        Bootstrap bootstrap = new Bootstrap()
                .group(thread)
                .channelFactory(Sockets::newConnection)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.ALLOCATOR, DirectBuffers.POOL)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_KEEPALIVE, true);
        if (EPOLL) {
            bootstrap
                    .option(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
                    .option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        }
        return bootstrap;
    }

    private static EventLoopGroup newThreads(String name, int count) {
        return new MultiThreadIoEventLoopGroup(
                count,
                new DefaultThreadFactory(name, true),
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    private static Channel newConnection() {
        if (!EPOLL) {
            return new NioSocketChannel();
        }
        Channel connection = new EpollSocketChannel();
        // Set this directly. As an option of the bootstrap, the system's refusal of it would fail the connection.
        CongestionControl.avoidPacing(connection);
        return connection;
    }

    ServerBootstrap listener() {
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(threads)
                .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, DirectBuffers.POOL)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(512, 2_048, MAX_READ_BYTES));
        if (EPOLL) {
            bootstrap.childOption(EpollChannelOption.TCP_KEEPIDLE, 2 * KEEPALIVE_SECONDS);
        }
        return bootstrap;
    }

    /** Closes every socket. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
        for (EventLoopGroup group : List.of(threads, ofLightFrames)) {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        }
    }
}
