package dev.windlass.cluster.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends {@link Datagrams} beside one connection, but only while they are known to arrive. So a network that drops UDP needs no setting.
 *
 * <pre>
 * sender                                  receiver
 *   asks, on the connection        --->
 *                                  &lt;---   a secret, on the connection
 *   an empty datagram, each second --->
 *                                  &lt;---   a receipt of one byte, on the connection
 *   frames in datagrams, for 3 s   --->
 *                                  &lt;---   a receipt every 2 s
 * </pre>
 */
final class DatagramLine {
    private static final byte RECEIPT = 6;
    private static final byte[] EMPTY = {};
    private static final long PROBE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECEIPT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long TRUST_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Datagrams datagrams;
    private final InetSocketAddress address;
    private final Runnable askForSecret;
    private final ByteBuffer secret = ByteBuffer.allocate(DatagramKey.BYTES);
    private volatile Datagrams.@Nullable Outlet outlet;
    private volatile long trustedUntil = System.nanoTime();
    private long nextProbeAt = System.nanoTime();
    private boolean hasAsked;

    DatagramLine(Datagrams datagrams, InetSocketAddress address, Runnable askForSecret) {
        this.datagrams = datagrams;
        this.address = address;
        this.askForSecret = askForSecret;
    }

    /** The receiver's part, which lasts as long as the connection. */
    static void grant(Datagrams datagrams, Channel connection, Consumer<byte[]> onFrame) {
        byte[] secret = DatagramKey.newSecret();
        long[] nextReceiptAt = {System.nanoTime()};
        Runnable confirm = () -> {
            if (System.nanoTime() - nextReceiptAt[0] >= 0) {
                nextReceiptAt[0] = System.nanoTime() + RECEIPT_NANOS;
                var _ = connection.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {RECEIPT}));
            }
        };
        Runnable end = datagrams.admit(secret, confirm, onFrame);
        var _ = connection.closeFuture().addListener(_ -> end.run());
        var _ = connection.writeAndFlush(Unpooled.wrappedBuffer(secret));
    }

    /** Tells whether it has sent a frame. Any thread may call this. */
    boolean offer(byte[] frame) {
        Datagrams.Outlet known = outlet;
        if (known == null || System.nanoTime() - trustedUntil >= 0) {
            probe(known);
            return false;
        }
        boolean fits = frame.length > 0 && frame.length <= Datagrams.MAX_FRAME_BYTES;
        if (fits) {
            datagrams.send(known, frame);
        }
        return fits;
    }

    /** Takes what has come back on the connection, and tells whether a node could have sent that. */
    synchronized boolean hear(ByteBuf bytes) {
        while (hasAsked && bytes.isReadable()) {
            if (secret.hasRemaining()) {
                secret.put(bytes.readByte());
                outlet = secret.hasRemaining() ? null : new Datagrams.Outlet(address, secret.array());
            } else if (bytes.readByte() == RECEIPT) {
                trustedUntil = System.nanoTime() + TRUST_NANOS;
            } else {
                return false;
            }
        }
        return hasAsked;
    }

    private synchronized void probe(Datagrams.@Nullable Outlet known) {
        if (!hasAsked) {
            hasAsked = true;
            askForSecret.run();
        } else if (known != null && System.nanoTime() - nextProbeAt >= 0) {
            nextProbeAt = System.nanoTime() + PROBE_NANOS;
            datagrams.send(known, EMPTY);
        }
    }
}
