package dev.windlass.cluster.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** ZooKeeper counts the votes on a connection as those of the voter that it meant to call. */
@Timeout(120)
class ElectionGreetingTest {
    private static final long ELECTION_PROTOCOL = -65_536;

    @Test
    void aVoterSendsNoVoteToACallerThatMeantAnother(@TempDir Path root) throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            voters.startWithoutGate(1);

            try (Socket astray = call(voters.config(2), 0, voters.config(1))) {
                assertThat(isAnswered(astray)).isFalse();
            }
            try (Socket meant = call(voters.config(2), 1, voters.config(1))) {
                assertThat(isAnswered(meant)).isTrue();
            }
        }
    }

    /** Opens the election's connection as {@code caller} does for the voter {@code meant}, at the address of {@code reached}. */
    static Socket call(NodeConfig caller, int meant, NodeConfig reached) throws Exception {
        Socket[] socket = {null};
        Voters.await("the election's port", () -> {
            try {
                socket[0] = new Socket(reached.self().host(), reached.self().port(Port.ZOOKEEPER_ELECTION));
                return true;
            } catch (ConnectException _) {
                return false;
            }
        });
        byte[] address = caller.self().hostAndPort(Port.ZOOKEEPER_ELECTION).getBytes(US_ASCII);
        ByteBuffer opening = ByteBuffer.allocate(128)
                .putLong(ELECTION_PROTOCOL)
                .putLong(caller.id())
                .putInt(address.length)
                .put(address)
                .put(Greeting.of(caller, meant, Port.ZOOKEEPER_ELECTION));
        socket[0].getOutputStream().write(Arrays.copyOf(opening.array(), opening.position()));
        return socket[0];
    }

    private static boolean isAnswered(Socket socket) throws IOException {
        try {
            return socket.getInputStream().read() >= 0;
        } catch (SocketException _) {
            return false;
        }
    }
}
