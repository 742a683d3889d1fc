package dev.windlass.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.metadata.ZooKeeperMetadata;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter of 0.3.0 cannot read a packed page of the windows' history, and exits if it becomes the coordinator. */
class EarlierReleaseIT {
    private static final int NODES = 3;
    private static final int WINDOWS = 70;
    private static final int PROTOCOL_OF_0_3_0 = 4;
    private static final byte PACKED = 11;
    private static final byte[] ASK_FOR_THE_LIST = {0, 0, 0, 2, 3 << 3 | 2, 0};

    @Test
    void anEmptyVoterThatCannotReadTheHistoryIsNotLetIn(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster =
                RunningCluster.create(directory, NODES, "--clock", "manual", "--future-windows", "100")) {
            NodeConfig empty = NodeConfig.onLoopback(2, NODES, cluster.port(), directory);
            String links = IntStream.range(0, WINDOWS)
                    .mapToObj(window -> "1,2," + window * 60_000 + "\n")
                    .collect(joining());
            cluster.send(0, "links", links);
            cluster.publish(WINDOWS - 1);
            try (var metadata = new ZooKeeperMetadata(NodeConfig.onLoopback(0, NODES, cluster.port(), directory))) {
                RunningCluster.await(
                        "a packed page",
                        () -> metadata.read("history-0")
                                .exceptionally(_ -> Optional.empty())
                                .join()
                                .filter(page -> page.value()[0] == PACKED)
                                .isPresent());
            }

            assertThat(isGreetedAsOf030(empty))
                    .as("an empty voter of 0.3.0 is greeted")
                    .isFalse();
        }
    }

    private static boolean isGreetedAsOf030(NodeConfig caller) throws IOException {
        ByteBuffer question = ByteBuffer.allocate(Greeting.BYTES + ASK_FOR_THE_LIST.length)
                .put(Greeting.of(caller, 0, Port.BOOT_GATE))
                .put(ASK_FOR_THE_LIST)
                .putInt(4, PROTOCOL_OF_0_3_0)
                .putInt(8, PROTOCOL_OF_0_3_0);
        int gate = caller.nodes().getFirst().resolve(Port.BOOT_GATE).getPort();
        // The gate also ends a call whose question comes a second late, so one silence proves nothing.
        for (int call = 0; call < 5; call++) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gate)) {
                socket.getOutputStream().write(question.array());
                if (socket.getInputStream().read() >= 0) {
                    return true;
                }
            } catch (SocketException _) {
                // A refusal may come as a reset.
            }
        }
        return false;
    }
}
