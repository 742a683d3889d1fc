package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.commons.lang3.reflect.FieldUtils;

/**
 * Tells a client, once a second, that one large request of its own is still arriving. Its {@link SilenceWatch} could not know,
 * since the buffers on the way have long taken the bytes. A notice is the answer to an entry of no ledger, which the client passes over.
 */
final class ArrivalNotices extends ChannelInboundHandlerAdapter {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int NOTICE_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    private boolean arriving;
    private long quietSinceNanos;

    private ArrivalNotices() {}

    /** Call it before the server starts. Its group of connections is the only thing that sees each new one. */
    static void addTo(BookieServer server) {
        DefaultChannelGroup connections =
                new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true) {
                    @Override
                    public boolean add(Channel connection) {
                        addTo(connection);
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

    /** Takes an answer without its length. */
    static boolean isNotice(ByteBuf answer) {
        return answer.readableBytes() == NOTICE_BYTES
                && answer.getLong(answer.readerIndex() + 2 * Integer.BYTES) == Entries.NO_LEDGER_ID;
    }

    private static void addTo(Channel connection) {
        ArrivalNotices notices = new ArrivalNotices();
        connection.pipeline().addBefore("lengthbaseddecoder", null, notices);
        connection.pipeline().addAfter("lengthbaseddecoder", null, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object wholeRequest) {
                notices.arriving = false;
                context.fireChannelRead(wholeRequest);
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        long now = System.nanoTime();
        if (!arriving) {
            arriving = true;
            quietSinceNanos = now;
        } else if (now - quietSinceNanos >= INTERVAL.toNanos()
                && context.channel().isWritable()) {
            quietSinceNanos = now;
            var _ = context.writeAndFlush(notice(context));
        }
        context.fireChannelRead(bytes);
    }

    private static ByteBuf notice(ChannelHandlerContext context) {
        return context.alloc()
                .buffer(Integer.BYTES + NOTICE_BYTES)
                .writeInt(NOTICE_BYTES)
                .writeInt(BookieProtocol.PacketHeader.toInt(
                        BookieProtocol.CURRENT_PROTOCOL_VERSION, BookieProtocol.ADDENTRY, BookieProtocol.FLAG_NONE))
                .writeInt(BookieProtocol.EOK)
                .writeLong(Entries.NO_LEDGER_ID)
                .writeLong(0);
    }
}
