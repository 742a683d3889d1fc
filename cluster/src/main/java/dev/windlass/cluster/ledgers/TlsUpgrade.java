package dev.windlass.cluster.ledgers;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.function.Supplier;
import org.apache.bookkeeper.proto.BookieProtoEncoding.RequestEnDecoderV3;
import org.apache.bookkeeper.proto.OperationType;
import org.apache.bookkeeper.proto.ProtocolVersion;
import org.apache.bookkeeper.proto.Request;

/**
 * Starts TLS on one connection to a bookie, beneath BookKeeper's client, and holds back all that it writes until then.
 *
 * <p>The client could do this itself, but keeps one state for all its connections to a bookie. When two of them overlap
 * it takes one for the other's finished handshake, and sends entries in plain text.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the connection, which fails the calls.
final class TlsUpgrade extends ChannelDuplexHandler {
    private static final int MAX_REPLY_BYTES = 1_024;

    private final ChannelHandler framer =
            new LengthFieldBasedFrameDecoder(MAX_REPLY_BYTES, /* lengthFieldOffset= */ 0, Integer.BYTES);
    private final Supplier<SslHandler> tls;

    @SuppressWarnings("NullAway.Init") // It needs the handler's context.
    private PendingWriteQueue heldBack;

    TlsUpgrade(Supplier<SslHandler> tls) {
        this.tls = tls;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        heldBack = new PendingWriteQueue(context);
        context.pipeline().addBefore(context.name(), null, framer);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws Exception {
        Request request = new Request();
        request.setHeader()
                .setVersion(ProtocolVersion.VERSION_THREE)
                .setOperation(OperationType.START_TLS)
                .setTxnId(0);
        request.setStartTLSRequest();
        context.writeAndFlush(new RequestEnDecoderV3().encode(request, context.alloc()));
        context.fireChannelActive();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (context.channel().isOpen()) {
            heldBack.add(message, promise);
        } else {
            ReferenceCountUtil.release(message);
            promise.setFailure(new ClosedChannelException());
        }
    }

    /** The reply need not be read: if the bookie has refused, the handshake fails. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object reply) {
        ReferenceCountUtil.release(reply);
        ChannelPipeline pipeline = context.pipeline();
        pipeline.replace(framer, null, tls.get());
        if (!heldBack.isEmpty()) {
            heldBack.removeAndWriteAll();
            context.flush();
        }
        pipeline.remove(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        heldBack.removeAndFailAll(new ClosedChannelException());
        context.fireChannelInactive();
    }
}
