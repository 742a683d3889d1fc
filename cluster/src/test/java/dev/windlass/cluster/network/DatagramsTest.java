package dev.windlass.cluster.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Network;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.ports.FreePorts;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DatagramsTest {
    private final int firstPort = FreePorts.forNodes(2);
    private final List<NettyNetwork> started = new ArrayList<>();
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final Random random = new Random(1);

    private record Arrival(int sender, byte[] frame, boolean inDatagram) {}

    @AfterEach
    void stop() {
        started.forEach(NettyNetwork::close);
    }

    @Test
    void lightFramesGoInDatagramsIfTheyFitAndAgainAfterARestart() throws Exception {
        NettyNetwork receiver = start(0);
        NettyNetwork sender = start(1);
        sendUntilItArrives(sender, 1, /* inDatagram= */ true);
        sendUntilItArrives(sender, Datagrams.MAX_FRAME_BYTES, /* inDatagram= */ true);
        sendUntilItArrives(sender, Datagrams.MAX_FRAME_BYTES + 1, /* inDatagram= */ false);

        receiver.close();
        start(0);

        sendUntilItArrives(sender, 500, /* inDatagram= */ true);
    }

    @Test
    void noFrameIsLostWhereDatagramsDoNotArrive() throws Exception {
        try (DatagramSocket hole = new DatagramSocket(config(0).listenAddress(Port.ENGINE))) {
            start(0);
            NettyNetwork sender = start(1);
            for (int count = 0; count < 200; count++) {
                byte[] frame = bytes(20);
                sender.sendLightly(0, frame);

                assertThat(arrivals.take().frame).isEqualTo(frame);
            }
            assertThat(hole.isBound()).isTrue();
        }
    }

    /** Each frame takes the receiver a millisecond, which is a thousand times as long as it takes the sender. */
    @Test
    void aFloodOfLightFramesOnAConnectionGivesWayToAnother() throws Exception {
        int flood = 20_000;
        try (var _ = new DatagramSocket(config(0).listenAddress(Port.ENGINE))) {
            AtomicInteger taken = new AtomicInteger();
            CompletableFuture<Integer> takenFirst = new CompletableFuture<>();
            NettyNetwork receiver = start(0);
            receiver.listen((_, frame) -> {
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
            sender.send(0, Network.Lane.CONTROL, new byte[2]);

            assertThat(takenFirst.get()).isBetween(1, flood - 1);
        }
    }

    /** Otherwise it stays in use, and nearly every lookup waits for its repeat. */
    @Test
    @KnownBug(fails = "the receipts")
    void aLineThatLosesNearlyAllDatagramsGetsNoReceipt() throws Exception {
        var address = config(0).listenAddress(Port.ENGINE);
        EmbeddedChannel connection = new EmbeddedChannel();
        BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        try (Sockets sockets = new Sockets();
                DatagramSocket sender = new DatagramSocket()) {
            DatagramLine.grant(new Datagrams(sockets, address, _ -> {}), connection, frames::add);
            DatagramKey key = new DatagramKey(ByteBufUtil.getBytes(connection.readOutbound()));
            byte[] content = {0, 1, 7};
            do {
                byte[] hundredth = Stream.generate(() -> key.seal(content, content.length))
                        .limit(100)
                        .toList()
                        .getLast();
                sender.send(new DatagramPacket(hundredth, hundredth.length, address));
            } while (frames.poll(1, TimeUnit.SECONDS) == null);

            assertThat(connection.outboundMessages()).as("the receipts").isEmpty();
        }
    }

    @Test
    void aStrangersDatagramsAreDropped() throws Exception {
        start(0);
        try (DatagramSocket stranger = new DatagramSocket()) {
            for (int length : new int[] {0, 7, DatagramKey.OVERHEAD_BYTES, 100, 2 * Datagrams.MAX_BYTES}) {
                stranger.send(
                        new DatagramPacket(bytes(length), length, config(0).listenAddress(Port.ENGINE)));
            }
        }

        sendUntilItArrives(start(1), 30, /* inDatagram= */ true);
    }

    @Test
    void aDatagramOpensOnceAndOnlyUnchangedUnderItsOwnKey() {
        byte[] secret = DatagramKey.newSecret();
        DatagramKey sealing = new DatagramKey(secret);
        DatagramKey opening = new DatagramKey(secret);
        byte[] content = bytes(40);
        List<byte[]> sealed = Stream.generate(() -> sealing.seal(content, content.length))
                .limit(100)
                .toList();
        int length = sealed.getFirst().length;

        for (int at = Long.BYTES; at < length; at++) {
            byte[] changed = sealed.getFirst().clone();
            changed[at] ^= (byte) 0x80;
            assertThat(opening.open(changed, length)).isNull();
        }
        assertThat(new DatagramKey(DatagramKey.newSecret()).open(sealed.getFirst(), length))
                .isNull();
        for (int index : new int[] {0, 5, 3, 99, 36, 98}) {
            assertThat(opening.open(sealed.get(index), length)).isEqualTo(content);
            assertThat(opening.open(sealed.get(index), length)).isNull();
        }
        assertThat(opening.open(sealed.get(35), length)).isNull();
    }

    /** It sends several at a time, so that they share datagrams. */
    private void sendUntilItArrives(NettyNetwork sender, int length, boolean inDatagram) throws InterruptedException {
        byte[] frame = bytes(length);
        while (true) {
            Arrival arrival = arrivals.poll(10, TimeUnit.MILLISECONDS);
            for (int copy = 0; arrival == null && copy < 5; copy++) {
                sender.sendLightly(0, frame);
            }
            assertThat(arrival == null || arrival.sender == 1).isTrue();
            if (arrival != null && arrival.inDatagram == inDatagram && Arrays.equals(arrival.frame, frame)) {
                return;
            }
        }
    }

    private NettyNetwork start(int node) throws IOException {
        NettyNetwork network = NettyNetwork.start(config(node), MemoryAccount.unlimited());
        network.listen((sender, frame) -> arrivals.add(new Arrival(sender, frame, isCalledByDatagrams())));
        started.add(network);
        return network;
    }

    private static boolean isCalledByDatagrams() {
        return StackWalker.getInstance()
                .walk(frames ->
                        frames.anyMatch(frame -> frame.getClassName().startsWith(Datagrams.class.getName() + "$")));
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private NodeConfig config(int node) {
        return NodeConfig.onLoopback(node, 2, firstPort, Path.of("unused"));
    }
}
