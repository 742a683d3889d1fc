package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.HostNames;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.proto.PerChannelBookieClient;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.slf4j.LoggerFactory;

/**
 * How a connection to a bookie begins, beneath BookKeeper's protocol: with TLS if the cluster has it, and then the caller's
 * {@link Greeting}. A bookie reads no request before a greeting that names it and its cluster. So every answer is from the node that
 * the caller meant, wherever the address has led, and that costs no round trip.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the connection, which fails the calls.
final class BookieConnections {
    /**
     * A dummy address for BookKeeper's client, which would look a name up on the thread that serves all bookies. The
     * connection then looks up the real one itself.
     */
    static final String STAND_IN_HOST = "0.0.0.0";

    private static final RareLog REFUSALS = new RareLog(LoggerFactory.getLogger(BookieConnections.class));

    /** The time-out of a TLS handshake. It is as long as a read or an append may take, since those wait behind it. */
    private static final int HANDSHAKE_TIMEOUT_SECONDS = 5;

    /**
     * How long closing waits to send TLS's last message. A paused bookie's connection may be too full to take it, and
     * its writers wait for the close.
     */
    private static final int GOODBYE_TIMEOUT_MILLIS = 50;

    private BookieConnections() {}

    /**
     * Adds TLS and the greeting to a connection to a bookie. Call it once the client has put its own handlers in the
     * pipeline, and before it connects.
     */
    static void beginCall(ChannelPipeline pipeline, NodeConfig config) {
        int node = calledNode(pipeline);
        byte[] greeting = Greeting.of(config, node, Port.BOOKIE);
        pipeline.addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context, SocketAddress standIn, SocketAddress local, ChannelPromise promise) {
                HostNames.resolve(config.known().list().addressOf(node), Port.BOOKIE)
                        .whenComplete((address, failure) -> {
                            if (failure == null) {
                                context.connect(address, local, promise);
                            } else {
                                promise.tryFailure(failure);
                            }
                        });
            }

            @Override
            public void write(ChannelHandlerContext context, Object firstRequest, ChannelPromise promise) {
                context.write(Unpooled.wrappedBuffer(greeting));
                context.write(firstRequest, promise);
                pipeline.remove(this);
            }
        });
        config.tls().ifPresent(tls -> pipeline.addFirst(withTimeLimits(new SslHandler(tls.connectingEngine()))));
    }

    /**
     * Makes a bookie check each caller's greeting. Call it before the server starts. It hooks into the server's group
     * of connections, the only thing that sees each new one.
     */
    static void acceptCalls(BookieServer server, NodeConfig config) {
        DefaultChannelGroup connections =
                new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true) {
                    @Override
                    public boolean add(Channel connection) {
                        ChannelPipeline pipeline = connection.pipeline();
                        pipeline.get(LengthFieldBasedFrameDecoder.class).setCumulator(new WholeFrames());
                        ArrivalNotices.addTo(pipeline);
                        pipeline.addFirst(new Doorkeeper(config));
                        config.tls().ifPresent(tls -> pipeline.addFirst(withTimeLimits(tls.accepting(connection))));
                        return super.add(connection);
                    }
                };
        try {
            Object listener = FieldUtils.readField(server, "nettyServer", /* forceAccess= */ true);
            FieldUtils.writeField(listener, "allChannels", connections, /* forceAccess= */ true);
        } catch (IllegalAccessException e) {
            throw new LinkageError("BookKeeper's server has changed", e);
        }
    }

    private static int calledNode(ChannelPipeline pipeline) {
        try {
            return Peers.nodeOf((BookieId) FieldUtils.readField(
                    pipeline.get(PerChannelBookieClient.class), "bookieId", /* forceAccess= */ true));
        } catch (IllegalAccessException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }

    private static SslHandler withTimeLimits(SslHandler handler) {
        handler.setHandshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        handler.setCloseNotifyFlushTimeoutMillis(GOODBYE_TIMEOUT_MILLIS);
        return handler;
    }

    /** Passes nothing on until it has read the right greeting, and then steps out of the way. */
    private static final class Doorkeeper extends ByteToMessageDecoder {
        private final NodeConfig config;
        private boolean refused;

        Doorkeeper(NodeConfig config) {
            this.config = config;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            try {
                if (!refused && in.readableBytes() >= Greeting.VERSION_BYTES) {
                    Greeting.checkVersions(in.nioBuffer());
                    if (in.readableBytes() >= Greeting.BYTES) {
                        Greeting.read(in.readSlice(Greeting.BYTES).nioBuffer(), config, Port.BOOKIE)
                                .requireSameCluster(config);
                        context.pipeline().remove(this);
                    }
                }
            } catch (ProtocolException e) {
                warn(context, String.valueOf(e.getMessage()));
                refuse(context);
            }
            if (refused) {
                in.skipBytes(in.readableBytes());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            NodeTls.failureIn(cause).ifPresent(reason -> warn(context, reason));
            refuse(context);
        }

        private void refuse(ChannelHandlerContext context) {
            refused = true;
            context.close();
        }

        private static void warn(ChannelHandlerContext context, String reason) {
            REFUSALS.warn("The bookie refused " + context.channel().remoteAddress() + ": " + reason);
        }
    }
}
