package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeConfig;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays one of three voters. It elects the real one, and then goes on looking for a leader. */
class DesertedLeaderTest {
    private static final int PLAYED = 2;

    /** So long that only the voter's change of mind can end the wait. */
    private static final int JOIN_TICKS = 100_000;

    @Test
    void aLeaderStopsWaitingForAVoterThatIsBackInTheElection(@TempDir Path root) throws Exception {
        ZooKeeperSettings.applyToProcess();
        try (Voters voters = new Voters(root, 3)) {
            NodeConfig config = voters.config(1);
            History history = new History(voters.disk(1));
            history.restart(history.load(), history.promisedEpoch());
            EmbeddedServer server =
                    EmbeddedServer.start(config, config.known().list().electorate(), history);
            try (Socket socket = ElectionGreetingTest.call(voters.config(PLAYED), 1, config)) {
                DataOutputStream out = new DataOutputStream(socket.getOutputStream());
                DataInputStream in = new DataInputStream(socket.getInputStream());
                byte[] voteForItself = in.readNBytes(in.readInt());
                server.setInitLimit(JOIN_TICKS);

                send(out, voteForItself);
                Voters.await("its election", server::isActive);
                Voters.await("the end of its wait", () -> {
                    send(out, voteForItself);
                    return !server.isActive();
                });

                assertThat(history.promisedEpoch()).isZero();
            } finally {
                server.shutdown();
            }
        }
    }

    private static void send(DataOutputStream out, byte[] frame) throws IOException {
        out.writeInt(frame.length);
        out.write(frame);
    }
}
