package dev.windlass.server.resp;

import dev.windlass.cluster.DirectBuffers;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.RequestObserver;
import dev.windlass.server.http.ServerTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** Listens for clients of the Redis protocol. It has threads of its own, so that no client can hold up the frames between nodes. */
public final class RespServer implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 10_000;
    private static final int ACCEPT_QUEUE = 1_024;
    private static final int CORES_PER_THREAD = 4;
    private static final int MAX_THREADS = 4;

    /** The memory that a connection keeps between its commands, without and with TLS. */
    private static final int CONNECTION_BYTES = CommandReader.KEPT_BYTES + (12 << 10);

    private static final int TLS_CONNECTION_BYTES = CONNECTION_BYTES + (16 << 10);

    /** A connection that is stuck for this long, or up to twice that, is closed. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** What all connections use. */
    record Shared(
            Keyspace keyspace,
            GuardedReads reads,
            MemoryAccount memory,
            RequestObserver observer,
            Supplier<Optional<String>> clusterId,
            Duration patience) {}

    /** These use NIO, since Netty's epoll loses a socket whose client has stopped sending while replies are still being written. */
    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD, 1, MAX_THREADS),
            new DefaultThreadFactory("resp", true),
            NioIoHandler.newFactory());

    private final AtomicInteger connections = new AtomicInteger();
    private final Shared shared;
    private final Optional<ServerTls> tls;
    private final int connectionBytes;
    private final long maxConnections;
    private final Channel listener;

    /** Starts to serve, and throws if the address cannot be bound. */
    public RespServer(
            InetSocketAddress address,
            Optional<SSLContext> tls,
            Guard guard,
            Keyspace keyspace,
            MemoryAccount memory,
            RequestObserver observer,
            Supplier<Optional<String>> clusterId)
            throws IOException {
        this(address, tls, new Shared(keyspace, new GuardedReads(guard), memory, observer, clusterId, PATIENCE));
    }

    RespServer(InetSocketAddress address, Optional<SSLContext> tls, Shared shared) throws IOException {
        this.shared = shared;
        this.tls = tls.map(ServerTls::new);
        this.connectionBytes = tls.isPresent() ? TLS_CONNECTION_BYTES : CONNECTION_BYTES;
        // Use at most half of the node's memory for connections, and leave the rest for HTTP.
        this.maxConnections =
                Math.min(MAX_CONNECTIONS, shared.memory().limitBytes(Use.CONNECTIONS) / 2 / connectionBytes);
        ChannelFuture binding = bootstrap().bind(address).awaitUninterruptibly();
        this.listener = binding.channel();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(binding.cause().getMessage(), binding.cause());
        }
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private ServerBootstrap bootstrap() {
        return new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, DirectBuffers.POOL)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(ReplyBuffer.PIECE_BYTES / 2, ReplyBuffer.PIECE_BYTES))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on how a connection ends.
    private void accept(SocketChannel channel) {
        Reservation room = shared.memory().openGauge(Use.CONNECTIONS);
        boolean hasRoom = connections.incrementAndGet() <= maxConnections && room.tryResize(connectionBytes);
        channel.closeFuture().addListener(_ -> {
            connections.decrementAndGet();
            room.close();
        });
        if (hasRoom) {
            tls.ifPresent(keys -> channel.pipeline().addLast(new SslHandler(keys.newEngine())));
            channel.pipeline().addLast(new RespConnection(shared, channel));
        } else if (tls.isPresent()) {
            // Close without an error reply, since the TLS handshake for that would take the very memory that is
            // lacking.
            channel.close();
        } else {
            channel.writeAndFlush(Unpooled.wrappedBuffer(
                            Replies.error("TRYAGAIN", "This node has no room for another connection")))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        shared.reads().close();
    }
}
