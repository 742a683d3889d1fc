package dev.windlass.cluster.ledgers;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import org.apache.bookkeeper.proto.BookieProtocol.BatchedReadResponse;

/**
 * Lets BookKeeper's client free the answers that a batch read does not keep: those that come after another bookie's, or after
 * the read has timed out.
 *
 * <p>BookKeeper 4.18 decodes each answer with one reference too many, so these would stay in direct memory for good. Busy
 * bookies could use all of that up within a minute. A read that keeps its answer takes a reference of its own.
 */
final class SurplusAnswers extends ChannelInboundHandlerAdapter {
    private static final String DECODER = "bookieProtoDecoder";

    private SurplusAnswers() {}

    /** Adds this handler to a connection. Call it once the client has put its own handlers in the pipeline. */
    static void freeIn(ChannelPipeline pipeline) {
        pipeline.addAfter(DECODER, null, new SurplusAnswers());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof BatchedReadResponse answer && answer.refCnt() > 1) {
            answer.release();
        }
        context.fireChannelRead(message);
    }
}
