package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;

/** The I/O thread of BookKeeper's client. It adds our handlers to each connection, for which the client has no other hook. */
final class ClientThread extends MultiThreadIoEventLoopGroup {
    private final NodeConfig config;

    ClientThread(NodeConfig config) {
        super(1, new DefaultThreadFactory("bookkeeper-io", /* daemon= */ true), NioIoHandler.newFactory());
        this.config = config;
    }

    /**
     * Registers a connection, and then adds our handlers. The client adds its own during the registration, and connects
     * only after that.
     */
    @Override
    public ChannelFuture register(Channel connection) {
        return super.register(connection).addListener(registration -> {
            if (registration.isSuccess() && connection.isOpen()) {
                // By default an answer of megabytes is copied again and again as it arrives.
                connection
                        .pipeline()
                        .get(LengthFieldBasedFrameDecoder.class)
                        .setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
                SurplusAnswers.freeIn(connection.pipeline());
                SilenceWatch.addTo(connection.pipeline());
                RepeatedRequests.trackIn(connection.pipeline());
                BookieConnections.beginCall(connection.pipeline(), config);
            }
        });
    }
}
