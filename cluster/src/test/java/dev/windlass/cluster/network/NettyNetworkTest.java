package dev.windlass.cluster.network;

import static dev.windlass.engine.platform.Network.Lane.BULK;
import static dev.windlass.engine.platform.Network.Lane.CONTROL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Network;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyNetworkTest {
    private static final byte[] FRAME = {1, 2, 3};

    private final int firstPort = FreePorts.forNodes(3);
    private final List<NettyNetwork> started = new ArrayList<>();
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> crashes = new LinkedBlockingQueue<>();

    private record Arrival(int sender, byte[] frame) {}

    @AfterEach
    void stop() {
        started.forEach(NettyNetwork::close);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void framesOfEverySizeArriveUnchanged(long seed) throws Exception {
        Random random = new Random(seed);
        start(0);
        Network sender = start(2);
        List<byte[]> frames = new ArrayList<>();
        for (int i = 0; i < 1_000; i++) {
            byte[] frame = new byte[random.nextInt(1 << random.nextInt(21))];
            random.nextBytes(frame);
            frames.add(frame);
            sender.send(0, BULK, frame);
        }
        for (byte[] frame : frames) {
            Arrival arrival = arrivals.take();
            assertThat(arrival.sender).isEqualTo(2);
            assertThat(Arrays.mismatch(arrival.frame, frame)).isEqualTo(-1);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aConnectionShowsHowLargeItsPacketsAre() throws Exception {
        start(0);
        Network sender = start(1);
        assertThat(sender.packetBytes(0)).isEqualTo(Network.ETHERNET_PACKET_BYTES);

        sender.send(0, CONTROL, FRAME);
        arrivals.take();

        int mtu = NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress())
                .getMTU();
        assertThat(sender.packetBytes(0)).isBetween(mtu / 4, mtu);
    }

    /** Each frame takes the receiver a millisecond, and the receiver starts only once all have been sent. */
    @Test
    @Timeout(120)
    void aFloodOfLightFramesIsCutShort() throws Exception {
        int flood = 20_000;
        AtomicInteger taken = new AtomicInteger();
        CompletableFuture<Void> isSent = new CompletableFuture<>();
        CompletableFuture<Integer> takenFirst = new CompletableFuture<>();
        start(0).listen((_, frame) -> {
            isSent.join();
            LockSupport.parkNanos(1_000_000);
            if (frame.length == 1) {
                taken.incrementAndGet();
            } else {
                takenFirst.complete(taken.get());
            }
        });
        NettyNetwork sender = start(1);

        for (int count = 0; count < flood; count++) {
            sender.sendLightly(0, new byte[1]);
        }
        isSent.complete(null);
        while (!takenFirst.isDone()) {
            sender.sendLightly(0, new byte[2]);
            Thread.sleep(10);
        }

        assertThat(takenFirst.get()).isBetween(1, flood - 1);
    }

    @Test
    void lightFramesComeOnTheThreadOfTheTasksAndNoOthersDo() throws Exception {
        Network receiver = start(0);
        Network sender = start(1);
        CompletableFuture<Thread> ofTasks = new CompletableFuture<>();
        receiver.runAmongFrames(0, () -> ofTasks.complete(Thread.currentThread()));
        BlockingQueue<Thread> threads = new LinkedBlockingQueue<>();
        receiver.listen((_, _) -> threads.add(Thread.currentThread()));

        // Keep sending, since the first frames are read before the connection has moved to the thread for light frames.
        do {
            sender.sendLightly(0, FRAME);
        } while (!threads.take().equals(ofTasks.get()));

        for (int count = 0; count < 10; count++) {
            sender.sendLightly(0, FRAME);
            assertThat(threads.take()).isEqualTo(ofTasks.get());
            sender.send(0, count % 2 == 0 ? CONTROL : BULK, FRAME);
            assertThat(threads.take()).isNotEqualTo(ofTasks.get());
        }
    }

    @Test
    void theLargestFrameArrives() throws Exception {
        start(0);
        start(1).send(0, BULK, new byte[Network.MAX_FRAME_BYTES]);
        assertThat(arrivals.take().frame.length).isEqualTo(Network.MAX_FRAME_BYTES);
    }

    @Test
    void aPeerIsQuietForAsLongAsOneOfItsLanesIs() throws Exception {
        Network receiver = start(0);
        Network sender = start(1);
        sender.send(0, CONTROL, FRAME);
        sender.sendLightly(0, FRAME);
        arrivals.take();
        arrivals.take();
        assertThat(receiver.quietMillis(1)).isEqualTo(Long.MAX_VALUE);

        long startNanos = System.nanoTime();
        sender.send(0, BULK, FRAME);
        arrivals.take();
        Thread.sleep(300);
        sender.send(0, CONTROL, FRAME);
        arrivals.take();

        assertThat(receiver.quietMillis(1))
                .isBetween(300L, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    @Test
    void manyThreadsSendOnOneLink() throws Exception {
        start(0);
        Network sender = start(1);
        int frames = 50_000;
        IntStream.range(0, frames)
                .parallel()
                .forEach(i ->
                        sender.send(0, CONTROL, ByteBuffer.allocate(4).putInt(i).array()));
        long sum = 0;
        for (int i = 0; i < frames; i++) {
            sum += ByteBuffer.wrap(arrivals.take().frame).getInt();
        }
        assertThat(sum).isEqualTo((long) frames * (frames - 1) / 2);
    }

    @Test
    void aPeerIsReachedOnceItStartsAndAgainAfterARestart() throws Exception {
        Network sender = start(1);
        for (byte run = 0; run < 2; run++) {
            sender.send(0, CONTROL, new byte[] {run});
            NettyNetwork receiver = start(0);
            Arrival arrival;
            do {
                sender.send(0, CONTROL, new byte[] {run});
                arrival = arrivals.poll(20, TimeUnit.MILLISECONDS);
            } while (arrival == null);
            assertThat(arrival.frame).containsExactly(run);
            receiver.close();
            arrivals.clear();
        }
    }

    @Test
    void aPeerWhosePortClosesIsReportedThoughNothingMoreIsSentToIt() throws Exception {
        NettyNetwork peer = start(0);
        Network sender = start(1);
        sender.watchCrashes(crashes::add);
        sender.send(0, CONTROL, FRAME);
        arrivals.take();
        Thread.sleep(1_100);

        peer.close();

        assertThat(crashes.take()).isZero();
    }

    @Test
    void aPeerWhosePortHangsBeforeItClosesIsReported() throws Exception {
        Network sender = start(1);
        sender.watchCrashes(crashes::add);
        try (ServerSocket peer = new ServerSocket()) {
            peer.bind(config(0).listenAddress(Port.ENGINE), /* backlog= */ 1);
            sender.send(0, CONTROL, FRAME);
            Socket accepted = peer.accept();
            // These fill the backlog, so that the sender's next try times out.
            try (Socket _ = new Socket(peer.getInetAddress(), peer.getLocalPort());
                    Socket _ = new Socket(peer.getInetAddress(), peer.getLocalPort())) {
                Thread.sleep(1_100);
                accepted.close();
                Thread.sleep(1_500);
            }
        }

        Integer crashed;
        do {
            sender.send(0, CONTROL, FRAME);
            crashed = crashes.poll(20, TimeUnit.MILLISECONDS);
        } while (crashed == null);
        assertThat(crashed).isZero();
    }

    @Test
    void aClientPortIsTriedApartFromThePortForPeers() throws Exception {
        Network asker = start(1);
        try (ServerSocket _ = config(0).listen(Port.HTTP)) {
            assertThat(asker.tryClientPort(0).get()).isEqualTo(Network.PortState.ACCEPTS);
        }
        start(0);

        assertThat(asker.tryClientPort(0).get()).isEqualTo(Network.PortState.REFUSES);
    }

    @Test
    void neitherAPeerThatHasNotStartedNorOneThatOnlyHangsUpIsReported() throws Exception {
        Network sender = start(1);
        sender.watchCrashes(crashes::add);
        sender.send(2, CONTROL, FRAME);
        try (ServerSocket peer = config(0).listen(Port.ENGINE)) {
            sender.send(0, CONTROL, FRAME);
            try (Socket _ = peer.accept()) {
                Thread.sleep(1_100);
            }
            try (Socket check = peer.accept()) {
                assertThat(check.getInputStream().readNBytes(Greeting.BYTES)).hasSize(Greeting.BYTES);
                assertThat(crashes).isEmpty();
            }
        }
    }

    @Test
    void aStuckBulkLaneLeavesControlAlone() throws Exception {
        Network sender = start(1);
        try (ServerSocket peer = config(0).listen(Port.ENGINE)) {
            sender.send(0, BULK, new byte[64 << 20]);
            try (Socket _ = peer.accept()) {
                sender.send(0, CONTROL, FRAME);
                try (Socket control = peer.accept()) {
                    int length = Greeting.BYTES + FrameHeader.BYTES + FRAME.length;
                    assertThat(control.getInputStream().readNBytes(length)).endsWith(FRAME);
                }
            }
        }
    }

    @Test
    void anythingButWholeFramesFromAPeerClosesTheConnection() throws Exception {
        start(0);
        byte[] greeting = Greeting.of(config(1), 0, Port.ENGINE);
        byte[] newer = greeting.clone();
        ByteBuffer.wrap(newer).putInt(4, Integer.MAX_VALUE).putInt(8, Integer.MAX_VALUE); // Its range of versions.
        FrameHeader header = FrameHeader.of(FRAME);
        NodeConfig otherCluster = NodeConfig.onLoopback(1, 2, firstPort, Path.of("unused"));

        sendUntilClosed(new byte[Greeting.BYTES], header);
        sendUntilClosed(newer, header);
        sendUntilClosed(Greeting.of(otherCluster, 0, Port.ENGINE), header);
        sendUntilClosed(Greeting.of(config(1), 2, Port.ENGINE), header);
        sendUntilClosed(Greeting.of(config(1), 0, Port.BOOT_GATE), header);
        sendUntilClosed(greeting, new FrameHeader(Network.MAX_FRAME_BYTES + 1, 0));
        sendUntilClosed(greeting, new FrameHeader(-1, 0));
        sendUntilClosed(greeting, new FrameHeader(FRAME.length, header.checksum() + 1));
        assertThat(arrivals).isEmpty();

        start(1).send(0, CONTROL, FRAME);
        assertThat(arrivals.take().frame).isEqualTo(FRAME);
    }

    @Test
    void aNodeOfAnotherClusterAtAPeersAddressIsNotHeard() throws Exception {
        NodeConfig receiver = config(0);
        start(receiver);
        NodeConfig stranger = config(1);
        stranger.identity().bind(new UUID(1, 1), "the test");
        byte[] greeting = Greeting.of(stranger, 0, Port.ENGINE);
        receiver.identity().bind(new UUID(2, 2), "the test");

        sendUntilClosed(greeting, FrameHeader.of(FRAME));

        assertThat(arrivals).isEmpty();
    }

    private void sendUntilClosed(byte[] greeting, FrameHeader header) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(config(0).listenAddress(Port.ENGINE));
            ByteBuffer bytes = ByteBuffer.allocate(greeting.length + FrameHeader.BYTES + FRAME.length);
            bytes.put(greeting)
                    .putInt(header.length())
                    .putInt(header.checksum())
                    .put(FRAME);
            socket.getOutputStream().write(bytes.array());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    private NettyNetwork start(int node) throws IOException {
        return start(config(node));
    }

    private NettyNetwork start(NodeConfig config) throws IOException {
        NettyNetwork network = NettyNetwork.start(config, MemoryAccount.unlimited());
        network.listen((sender, frame) -> arrivals.add(new Arrival(sender, frame)));
        started.add(network);
        return network;
    }

    private NodeConfig config(int node) {
        return NodeConfig.onLoopback(node, 3, firstPort, Path.of("unused"));
    }
}
