package dev.windlass.cluster.network;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import io.netty.buffer.ByteBuf;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The frames that wait for one connection. Any thread may add to it, and the connection's thread takes from it. */
final class FrameQueue {
    /** Roughly what a waiting frame costs beyond its bytes, so that tiny frames are bounded too. */
    private static final int FRAME_OVERHEAD_BYTES = 48;

    private final Queue<Waiting> frames = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final Budget budget;
    private boolean headerWritten;
    private int written;

    private record Waiting(byte[] frame, boolean isLight) {}

    FrameQueue(Budget budget) {
        this.budget = budget;
    }

    /** Adds a frame, unless the queue is full. An empty queue takes any frame, so that no peer can starve another. */
    void offer(byte[] frame, boolean isLight) {
        long waiting = bytes.get();
        if (waiting == 0 || (waiting < budget.limitBytes / 2 && budget.usedBytes.get() < budget.limitBytes)) {
            count(cost(frame));
            frames.add(new Waiting(frame, isLight));
        }
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    /** Returns the size of a buffer that holds all that waits, or {@code maxBytes} if that is less. */
    int bufferBytes(int maxBytes) {
        return (int) Math.min(bytes.get(), maxBytes);
    }

    /** Fills a buffer with as many frames, or as much of one, as fit. */
    void drainTo(ByteBuf out) {
        for (Waiting next = frames.peek(); next != null; next = frames.peek()) {
            byte[] frame = next.frame();
            if (!headerWritten) {
                if (out.writableBytes() < FrameHeader.BYTES) {
                    return;
                }
                FrameHeader header = FrameHeader.of(frame);
                (next.isLight() ? header.light() : header).write(out);
                headerWritten = true;
            }
            int count = Math.min(out.writableBytes(), frame.length - written);
            out.writeBytes(frame, written, count);
            written += count;
            if (written < frame.length) {
                return;
            }
            removeFirst();
        }
    }

    void clear() {
        while (!frames.isEmpty()) {
            removeFirst();
        }
    }

    private void removeFirst() {
        count(-cost(frames.remove().frame()));
        headerWritten = false;
        written = 0;
    }

    private void count(long change) {
        bytes.addAndGet(change);
        budget.count(change);
    }

    private static long cost(byte[] frame) {
        return (long) frame.length + FRAME_OVERHEAD_BYTES;
    }

    /** The memory that all queues of a lane share. One queue may take half of it. */
    static final class Budget {
        /**
         * The reservation is updated in steps of this size, so that small frames come and go without taking the
         * account's lock.
         */
        private static final int COUNTED_STEP_BYTES = 64 << 10;

        private final long limitBytes;
        private final AtomicLong usedBytes = new AtomicLong();

        private final Reservation reservation;

        Budget(long limitBytes, MemoryAccount memory) {
            this.limitBytes = limitBytes;
            this.reservation = memory.openGauge(Use.NETWORK);
        }

        /** A frame exists by the time it is queued, so it is counted without asking, and new requests wait for it. */
        private void count(long change) {
            long used = usedBytes.addAndGet(change);
            if (Math.abs(used - reservation.bytes()) >= COUNTED_STEP_BYTES) {
                reservation.resize(used);
            }
        }
    }
}
