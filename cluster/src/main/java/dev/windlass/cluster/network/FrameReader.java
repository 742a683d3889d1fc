package dev.windlass.cluster.network;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import dev.windlass.engine.platform.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The receiving end of one connection. It copies bytes once, straight into the array that the receiver is given. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a connection to close.
final class FrameReader extends ByteToMessageDecoder {
    private static final int GREETING_TIMEOUT_SECONDS = 10;

    private final NodeConfig config;
    private final Network.Receiver receiver;
    private final RareLog log;
    private @Nullable Greeting greeting;
    private @Nullable Arriving arriving;
    private boolean refused;

    FrameReader(NodeConfig config, Network.Receiver receiver, RareLog log) {
        this.config = config;
        this.receiver = receiver;
        this.log = log;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable closeIfSilent = () -> {
            if (greeting == null) {
                context.close();
            }
        };
        context.executor().schedule(closeIfSilent, GREETING_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        try {
            if (!refused) {
                readPart(in);
                return;
            }
        } catch (ProtocolException e) {
            refused = true;
            log.warn("Node %d closed a connection from %s: %s"
                    .formatted(config.id(), context.channel().remoteAddress(), e.getMessage()));
            context.close();
        }
        in.skipBytes(in.readableBytes());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof SSLException refusal) {
            log.warn("Node %d closed a connection from %s, which failed at TLS: %s"
                    .formatted(config.id(), context.channel().remoteAddress(), refusal.getMessage()));
        } else if (!(cause instanceof IOException)) {
            // A broken connection is only the usual sign of a node that has died.
            log.warn("Node " + config.id() + " failed on a frame from "
                    + context.channel().remoteAddress() + ": " + cause);
        }
        refused = true;
        context.close();
    }

    private void readPart(ByteBuf in) throws ProtocolException {
        if (greeting == null) {
            readGreeting(in);
            return;
        }
        if (arriving == null) {
            if (in.readableBytes() < FrameHeader.BYTES) {
                return;
            }
            arriving = new Arriving(FrameHeader.read(in));
        }
        if (arriving.fillFrom(in)) {
            byte[] frame = arriving.checkedFrame();
            arriving = null;
            greeting.requireSameCluster(config);
            receiver.receive(greeting.sender(), frame);
        }
    }

    private void readGreeting(ByteBuf in) throws ProtocolException {
        if (in.readableBytes() >= Greeting.BYTES) {
            greeting = Greeting.read(in.readSlice(Greeting.BYTES).nioBuffer(), config, Port.ENGINE);
            greeting.requireSameList(config);
        } else if (in.readableBytes() >= Greeting.VERSION_BYTES) {
            Greeting.checkVersions(in.nioBuffer());
        }
    }

    private static final class Arriving {
        private final FrameHeader header;
        private final byte[] frame;
        private int filled;

        Arriving(FrameHeader header) throws ProtocolException {
            if (header.length() < 0 || header.length() > Network.MAX_FRAME_BYTES) {
                throw new ProtocolException("it announced a frame of " + header.length() + " bytes");
            }
            this.header = header;
            this.frame = new byte[header.length()];
        }

        /** Tells whether the frame is now whole. */
        boolean fillFrom(ByteBuf in) {
            int count = Math.min(in.readableBytes(), frame.length - filled);
            in.readBytes(frame, filled, count);
            filled += count;
            return filled == frame.length;
        }

        byte[] checkedFrame() throws ProtocolException {
            if (!FrameHeader.of(frame).equals(header)) {
                throw new ProtocolException("a frame was damaged on the way");
            }
            return frame;
        }
    }
}
