package dev.windlass.cluster.ledgers;

import dev.windlass.engine.platform.Crowding;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection to a bookie that owes answers and has sent nothing for 5 s, which fails all its requests.
 *
 * <p>BookKeeper's own limits run from when a request was made, so on a slow network they would fail the end of a large
 * record every time. Time is counted in ticks, so that a pause of this process is not blamed on the bookie. See also
 * {@link ArrivalNotices}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The client hears of a failed write or a closed connection by itself.
final class SilenceWatch extends ChannelDuplexHandler {
    private static final String FRAME_DECODER = "lengthbasedframedecoder";
    private static final int TICK_MILLIS = 500;
    private static final int MAX_SILENT_TICKS = 10;

    private int owed;
    private int silentTicks;
    private boolean ticking;

    private SilenceWatch() {}

    /** Adds the watch to a connection. Call it once the client has put its own handlers in the pipeline. */
    static void addTo(ChannelPipeline pipeline) {
        SilenceWatch watch = new SilenceWatch();
        pipeline.addBefore(FRAME_DECODER, null, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                watch.silentTicks = 0;
                context.fireChannelRead(bytes);
            }
        });
        pipeline.addAfter(FRAME_DECODER, null, watch);
    }

    @Override
    public void write(ChannelHandlerContext context, Object request, ChannelPromise promise) {
        owed++;
        if (!ticking) {
            ticking = true;
            silentTicks = 0;
            tickLater(context);
        }
        context.write(request, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!(message instanceof ByteBuf answer && ArrivalNotices.isNotice(answer))) {
            owed = Math.max(0, owed - 1);
        }
        context.fireChannelRead(message);
    }

    private void tickLater(ChannelHandlerContext context) {
        context.executor()
                .schedule(() -> tick(context), (long) TICK_MILLIS * Crowding.factorOfProcess(), TimeUnit.MILLISECONDS);
    }

    private void tick(ChannelHandlerContext context) {
        if (owed == 0 || !context.channel().isOpen()) {
            ticking = false;
        } else if (++silentTicks < MAX_SILENT_TICKS) {
            tickLater(context);
        } else {
            context.close();
        }
    }
}
