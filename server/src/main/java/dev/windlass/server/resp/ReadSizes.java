package dev.windlass.server.resp;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;

/** Decides how many bytes one read takes from a connection's socket. That grows with the traffic, once the caller has a token. */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int FEWEST_BYTES = 2 << 10;
    private static final int MOST_BYTES = 64 << 10;

    private final BooleanSupplier isSignedIn;

    ReadSizes(BooleanSupplier isSignedIn) {
        this.isSignedIn = isSignedIn;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            private int size = FEWEST_BYTES;

            @Override
            public int guess() {
                return isSignedIn.getAsBoolean() ? size : FEWEST_BYTES;
            }

            @Override
            public void lastBytesRead(int bytes) {
                size = Math.clamp(Math.max(2L * bytes, size - size / 8), FEWEST_BYTES, MOST_BYTES);
                super.lastBytesRead(bytes);
            }
        };
    }
}
