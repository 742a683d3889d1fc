package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WholeFramesTest {
    @Test
    void requestsThatAreCutAnywhereStayIntactAndLeaveNoBufferBehind() {
        SplittableRandom random = new SplittableRandom(1);
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
        LengthFieldBasedFrameDecoder decoder = new LengthFieldBasedFrameDecoder(1 << 20, 0, 4, 0, 4);
        decoder.setCumulator(new WholeFrames());
        EmbeddedChannel channel = new EmbeddedChannel(decoder);
        channel.config().setAllocator(allocator);
        List<byte[]> requests = new ArrayList<>();
        ByteBuf wire = Unpooled.buffer();
        while (requests.size() < 300) {
            byte[] request = new byte[1 + random.nextInt(1 << random.nextInt(18))];
            random.nextBytes(request);
            requests.add(request);
            wire.writeInt(request.length).writeBytes(request);
        }

        while (wire.isReadable()) {
            int length = Math.min(wire.readableBytes(), 1 + random.nextInt(1 << random.nextInt(17)));
            channel.writeInbound(allocator.buffer(length + random.nextInt(100)).writeBytes(wire, length));
        }

        for (byte[] request : requests) {
            ByteBuf arrived = channel.readInbound();
            assertThat(ByteBufUtil.getBytes(arrived)).isEqualTo(request);
            arrived.release();
        }
        assertThat(channel.finish()).isFalse();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
}
