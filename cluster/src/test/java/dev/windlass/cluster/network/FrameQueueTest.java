package dev.windlass.cluster.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
    private static final int FRAME_BYTES = 10_000;

    private final FrameQueue.Budget budget = new FrameQueue.Budget(20 * FRAME_BYTES, MemoryAccount.unlimited());

    @Test
    void onePeerTakesHalfOfTheBudgetAndNoPeerIsStarved() {
        FrameQueue first = filled();
        FrameQueue second = filled();
        FrameQueue third = filled();
        assertThat(framesIn(first)).isEqualTo(10);
        assertThat(framesIn(second)).isEqualTo(10);
        assertThat(framesIn(third)).isEqualTo(1);
    }

    @Test
    void droppedFramesGiveTheirRoomBack() {
        filled().clear();
        filled().clear();
        assertThat(framesIn(filled())).isEqualTo(10);
    }

    private FrameQueue filled() {
        FrameQueue queue = new FrameQueue(budget);
        for (int i = 0; i < 100; i++) {
            queue.offer(new byte[FRAME_BYTES], /* isLight= */ false);
        }
        return queue;
    }

    private static int framesIn(FrameQueue queue) {
        ByteBuf out = Unpooled.buffer(queue.bufferBytes(Integer.MAX_VALUE));
        queue.drainTo(out);
        return out.readableBytes() / (FrameHeader.BYTES + FRAME_BYTES);
    }
}
