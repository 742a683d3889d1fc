package dev.windlass.cluster.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Network;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Large frames wait in their sockets until the receiver has memory for them. */
@Timeout(60)
class ArrivingFramesTest {
    private static final byte[] LARGE = new byte[1 << 20];

    private final int firstPort = FreePorts.forNodes(3);
    private final MemoryAccount memory = new MemoryAccount(2 << 20, 1);
    private final BlockingQueue<byte[]> arrivals = new LinkedBlockingQueue<>();

    @Test
    void aLargeFrameWaitsForMemoryWhileSmallOnesGoOn() throws Exception {
        new Random(1).nextBytes(LARGE);
        try (NettyNetwork _ = receiver();
                NettyNetwork sender = NettyNetwork.start(config(1), MemoryAccount.unlimited())) {
            try (Reservation _ = memory.reserve(Use.NETWORK, LARGE.length)) {
                sender.send(0, Network.Lane.BULK, LARGE);
                sender.send(0, Network.Lane.BULK, new byte[2]);
                await(() -> memory.isAwaited(Use.NETWORK));
                sender.send(0, Network.Lane.CONTROL, new byte[1]);

                assertThat(arrivals.take()).hasSize(1);
            }

            assertThat(arrivals.take()).isEqualTo(LARGE);
            assertThat(arrivals.take()).hasSize(2);
            assertThat(memory.reservedBytes(Use.NETWORK)).isZero();
        }
    }

    @Test
    void aSenderThatStallsInTheMiddleOfAFrameGivesWayToOneThatWaits() throws Exception {
        try (NettyNetwork _ = receiver();
                NettyNetwork sender = NettyNetwork.start(config(1), MemoryAccount.unlimited());
                Socket stalled = new Socket()) {
            stalled.connect(config(0).listenAddress(Port.ENGINE));
            stalled.getOutputStream().write(Greeting.of(config(2), 0, Port.ENGINE));
            stalled.getOutputStream()
                    .write(ByteBuffer.allocate(100).putInt(LARGE.length).array());
            await(() -> memory.reservedBytes(Use.NETWORK) > 0);

            sender.send(0, Network.Lane.BULK, LARGE);

            assertThat(arrivals.take()).hasSize(LARGE.length);
            assertThat(stalled.getInputStream().read()).isEqualTo(-1);
        }
    }

    private NettyNetwork receiver() throws IOException {
        NettyNetwork network = NettyNetwork.start(config(0), memory);
        network.listen((_, frame) -> arrivals.add(frame));
        return network;
    }

    private NodeConfig config(int node) {
        return NodeConfig.onLoopback(node, 3, firstPort, Path.of("unused"));
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
