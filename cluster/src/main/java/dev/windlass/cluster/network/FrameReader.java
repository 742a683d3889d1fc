package dev.windlass.cluster.network;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one connection. It copies bytes once, straight into the array that the receiver is given. A large frame is
 * left in the socket until there is memory for it, so that many senders at once cannot fill the heap.
 *
 * <p>A connection turns out to carry <em>light</em> frames, the small messages of lookups, only when the first one arrives. It then
 * moves to the thread that serves all such connections.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a connection to close.
final class FrameReader extends ByteToMessageDecoder {
    private static final int GREETING_TIMEOUT_SECONDS = 10;

    /** Only frames from this size on wait for memory. Smaller ones, which include all urgent ones, mostly arrive in one read. */
    private static final int MIN_RESERVED_BYTES = 64 << 10;

    /**
     * How long a large frame may stall before its connection is closed. A sender that is paused in the middle of one would otherwise
     * keep its memory from all others.
     */
    private static final int STALL_MILLIS = 750;

    private final NodeConfig config;
    private final Network.Receiver receiver;
    private final EventLoop lightThread;
    private final RareLog log;
    private final MemoryAccount memory;
    private volatile @Nullable Greeting greeting;
    private volatile long readAtNanos = System.nanoTime();
    private volatile boolean isHoldingBack;
    private volatile boolean bringsLightFrames;
    private boolean hasMoved;
    private @Nullable Arriving arriving;
    private boolean refused;
    private @Nullable Reservation reservation;
    private @Nullable Future<?> stallCheck;

    FrameReader(
            NodeConfig config, MemoryAccount memory, Network.Receiver receiver, EventLoop lightThread, RareLog log) {
        this.lightThread = lightThread;
        this.memory = memory;
        this.config = config;
        this.receiver = receiver;
        this.log = log;
    }

    /** Tells whether this is the control or bulk connection from a given node, and not one for light frames. Any thread may call this. */
    boolean isLaneOf(int sender) {
        Greeting known = greeting;
        return known != null && known.sender() == sender && !bringsLightFrames;
    }

    /** Returns for how long no byte has come that this node was ready to take. Any thread may call this. */
    long quietMillis() {
        return isHoldingBack ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readAtNanos);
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
                readPart(context, in);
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
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        readAtNanos = System.nanoTime();
        super.channelRead(context, bytes);
    }

    /** Overridden because the superclass would keep reading, since no message is ever passed down the pipeline. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        // Move the connection to the thread for light frames, but not while a large frame is arriving, since that has
        // tasks on this thread.
        if (bringsLightFrames && !hasMoved && reservation == null) {
            hasMoved = true;
            Channel channel = context.channel();
            channel.deregister().addListener(_ -> {
                if (channel.isOpen()) {
                    lightThread.register(channel);
                }
            });
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof SSLException refusal) {
            // Do not log a NotSslRecordException's message. It is a dump of what was sent, which may be an HTTP request
            // with its token.
            String reason = refusal instanceof NotSslRecordException ? "it sent plain text" : refusal.getMessage();
            log.warn("Node %d closed a connection from %s, which failed at TLS: %s"
                    .formatted(config.id(), context.channel().remoteAddress(), reason));
        } else if (!(cause instanceof IOException)) {
            // An IOException is not logged, since a broken connection is only the usual sign of a node that has died.
            log.warn("Node " + config.id() + " failed on a frame from "
                    + context.channel().remoteAddress() + ": " + cause);
        }
        refused = true;
        context.close();
    }

    private void readPart(ChannelHandlerContext context, ByteBuf in) throws ProtocolException {
        if (greeting == null) {
            readGreeting(in);
            return;
        }
        if (arriving == null) {
            if (in.readableBytes() < FrameHeader.BYTES) {
                return;
            }
            arriving = new Arriving(FrameHeader.read(in));
            if (arriving.header.length() >= MIN_RESERVED_BYTES) {
                reserve(context, arriving);
            }
        }
        if (context.channel().config().isAutoRead() && arriving.fillFrom(in)) {
            boolean isLight = arriving.checkWhetherLight();
            byte[] frame = arriving.frame;
            arriving = null;
            if (isLight && !bringsLightFrames) {
                bringsLightFrames = true;
            }
            greeting.requireSameCluster(config);
            if (!isLight || LightFrames.takesAnother(context.executor())) {
                receiver.receive(greeting.sender(), frame);
            }
            release();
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

    private void reserve(ChannelHandlerContext context, Arriving large) {
        reservation = memory.open(Use.NETWORK);
        CompletableFuture<Void> granted = reservation.growWhenFree(memory.sizeOfArray(large.header.length()));
        if (granted.isDone()) {
            closeIfStalled(context, large);
            return;
        }
        isHoldingBack = true;
        context.channel().config().setAutoRead(false);
        granted.thenRunAsync(() -> resume(context, large), context.executor());
    }

    private void resume(ChannelHandlerContext context, Arriving large) {
        readAtNanos = System.nanoTime();
        isHoldingBack = false;
        context.channel().config().setAutoRead(true);
        closeIfStalled(context, large);
        // Decode again, since the rest of the frame may already be in the buffer.
        context.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
    }

    private void closeIfStalled(ChannelHandlerContext context, Arriving large) {
        int filled = large.filled;
        Runnable check = () -> {
            if (large.filled == filled && memory.isAwaited(Use.NETWORK)) {
                context.close();
            } else {
                closeIfStalled(context, large);
            }
        };
        stallCheck = context.executor().schedule(check, STALL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void release() {
        if (stallCheck != null) {
            stallCheck.cancel(false);
            stallCheck = null;
        }
        if (reservation != null) {
            reservation.close();
            reservation = null;
        }
    }

    private static final class Arriving {
        private final FrameHeader header;
        private byte[] frame = {};
        private int filled;

        Arriving(FrameHeader header) throws ProtocolException {
            if (header.length() < 0 || header.length() > Network.MAX_FRAME_BYTES) {
                throw new ProtocolException("it announced a frame of " + header.length() + " bytes");
            }
            this.header = header;
        }

        /** Tells whether the frame is now whole. */
        boolean fillFrom(ByteBuf in) {
            if (frame.length < header.length()) {
                frame = new byte[header.length()];
            }
            int count = Math.min(in.readableBytes(), frame.length - filled);
            in.readBytes(frame, filled, count);
            filled += count;
            return filled == frame.length;
        }

        boolean checkWhetherLight() throws ProtocolException {
            FrameHeader plain = FrameHeader.of(frame);
            if (!header.equals(plain) && !header.equals(plain.light())) {
                throw new ProtocolException("a frame was damaged on the way");
            }
            return !header.equals(plain);
        }
    }
}
