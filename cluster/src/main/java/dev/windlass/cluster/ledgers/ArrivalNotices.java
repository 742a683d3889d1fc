package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import java.time.Duration;
import org.apache.bookkeeper.proto.BookieProtocol;

/**
 * Tells a client, once a second, that one large request of its own is still arriving. Its {@link SilenceWatch} could
 * not know, since the buffers on the way have long taken the bytes. A notice looks like the answer about an entry of a
 * ledger that does not exist, which the client ignores.
 */
final class ArrivalNotices extends ChannelInboundHandlerAdapter {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int NOTICE_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    private boolean arriving;
    private long quietSinceNanos;

    private ArrivalNotices() {}

    /** Tells whether an answer, given without its length prefix, is such a notice. */
    static boolean isNotice(ByteBuf answer) {
        return answer.readableBytes() == NOTICE_BYTES
                && answer.getLong(answer.readerIndex() + 2 * Integer.BYTES) == Entries.NO_LEDGER_ID;
    }

    /** Adds the notices to a bookie's end of a connection. */
    static void addTo(ChannelPipeline pipeline) {
        ArrivalNotices notices = new ArrivalNotices();
        pipeline.addBefore("lengthbaseddecoder", null, notices);
        pipeline.addAfter("lengthbaseddecoder", null, new ChannelInboundHandlerAdapter() {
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
