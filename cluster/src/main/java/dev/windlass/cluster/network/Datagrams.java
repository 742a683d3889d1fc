package dev.windlass.cluster.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The node's one UDP socket, for small frames whose loss their sender soon mends. Among many nodes each such frame travels alone, and TCP would answer it with
 * a packet of its own. Here it costs one packet, and one system call serves all peers. See journal/decisions/reads/lookups-among-many-nodes.md.
 *
 * <p>A datagram holds frames, each after its length in two bytes, under a {@link DatagramKey}. A {@link DatagramLine} says when they may be used.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A datagram may be lost.
final class Datagrams {
    /** With its headers that fits the smallest packet of IPv6, and so goes through any tunnel whole. */
    static final int MAX_BYTES = 1_200;

    static final int MAX_FRAME_BYTES = MAX_BYTES - DatagramKey.OVERHEAD_BYTES - Short.BYTES;

    private static final int MAX_WAITING_FRAMES = 4_096;

    private final Queue<Waiting> waiting = new ArrayBlockingQueue<>(MAX_WAITING_FRAMES);
    private final AtomicBoolean pumpScheduled = new AtomicBoolean();
    private final Runnable pump = this::pump;
    private final List<Outlet> filling = new ArrayList<>();
    private final Map<Long, Inlet> inlets = new ConcurrentHashMap<>();
    private final Channel channel;
    private final EventLoop thread;

    /** Where datagrams go, and the frames for the next one. */
    record Outlet(InetSocketAddress address, DatagramKey key, ByteBuffer frames) {
        Outlet(InetSocketAddress address, byte[] secret) {
            this(address, new DatagramKey(secret), ByteBuffer.allocate(Short.BYTES + MAX_FRAME_BYTES));
        }
    }

    private record Inlet(DatagramKey key, Runnable onDatagram, Consumer<byte[]> onFrame) {}

    private record Waiting(Outlet outlet, byte[] frame) {}

    Datagrams(Sockets sockets, InetSocketAddress address, Consumer<String> warn) {
        ChannelFuture binding =
                sockets.datagrams().handler(new Arrivals(warn)).bind(address).awaitUninterruptibly();
        channel = binding.channel();
        thread = binding.isSuccess() ? channel.eventLoop() : sockets.nextThread();
        if (binding.isSuccess()) {
            sockets.own(channel);
            // Loading the cipher would hold up a network thread for a tenth of a second.
            new DatagramKey(DatagramKey.newSecret()).seal(new byte[0], 0);
        } else {
            warn.accept(
                    "Lookups will take more packets, since UDP on " + address + " cannot be used: " + binding.cause());
        }
    }

    /** Takes datagrams under a secret, on the socket's thread, until the result is run. */
    Runnable admit(byte[] secret, Runnable onDatagram, Consumer<byte[]> onFrame) {
        long id = DatagramKey.idOf(secret);
        inlets.put(id, new Inlet(new DatagramKey(secret), onDatagram, onFrame));
        return () -> inlets.remove(id);
    }

    /** An empty frame only shows that datagrams arrive. Any thread may call this. */
    void send(Outlet outlet, byte[] frame) {
        if (channel.isActive()
                && waiting.offer(new Waiting(outlet, frame))
                && pumpScheduled.compareAndSet(false, true)) {
            try {
                channel.eventLoop().execute(pump);
            } catch (RejectedExecutionException _) {
                // The network has been closed.
            }
        }
    }

    /** Runs a task on the socket's thread. Any thread may call this. */
    void runAfter(long delayNanos, Runnable task) {
        try {
            thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // The network has been closed.
        }
    }

    private void pump() {
        pumpScheduled.set(false);
        for (int left = waiting.size(); left > 0; left--) {
            Waiting next = waiting.remove();
            ByteBuffer frames = next.outlet().frames();
            if (frames.position() == 0) {
                filling.add(next.outlet());
            } else if (frames.remaining() < Short.BYTES + next.frame().length) {
                write(next.outlet());
            }
            frames.putShort((short) next.frame().length).put(next.frame());
        }
        filling.forEach(this::write);
        filling.clear();
        channel.flush();
    }

    private void write(Outlet outlet) {
        byte[] sealed =
                outlet.key().seal(outlet.frames().array(), outlet.frames().position());
        outlet.frames().clear();
        if (!channel.isWritable()) {
            channel.flush();
        }
        if (channel.isWritable()) {
            ByteBuf bytes = channel.alloc().directBuffer(sealed.length).writeBytes(sealed);
            channel.write(new DatagramPacket(bytes, outlet.address()), channel.voidPromise());
        }
    }

    private final class Arrivals extends SimpleChannelInboundHandler<DatagramPacket> {
        private final byte[] sealed = new byte[MAX_BYTES];
        private final Consumer<String> warn;

        Arrivals(Consumer<String> warn) {
            this.warn = warn;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            int length = packet.content().readableBytes();
            if (length < DatagramKey.OVERHEAD_BYTES || length > MAX_BYTES) {
                return;
            }
            packet.content().readBytes(sealed, 0, length);
            Inlet inlet = inlets.get(DatagramKey.idOf(sealed));
            byte[] content = inlet == null ? null : inlet.key().open(sealed, length);
            if (inlet == null || content == null) {
                return;
            }
            inlet.onDatagram().run();
            for (ByteBuffer frames = ByteBuffer.wrap(content); frames.hasRemaining(); ) {
                byte[] frame = new byte[frames.getShort()];
                frames.get(frame);
                if (frame.length > 0) {
                    inlet.onFrame().accept(frame);
                }
            }
        }

        /** The socket serves all peers, so it outlasts a missing route to one. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                warn.accept("A frame in a datagram has failed: " + cause);
            }
        }
    }
}
