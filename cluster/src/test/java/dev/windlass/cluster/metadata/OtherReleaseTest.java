package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.DataDirectory;
import dev.windlass.cluster.ledgers.BookKeeperLedgers;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.cluster.resize.ListFollower;
import java.io.DataInputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** ZooKeeper's port serves a node of any release, so a node that does not vote has to ask the voters before it uses the metadata. */
class OtherReleaseTest {
    private static final int NON_VOTER = 5;

    /** Voters 0 to 2 are the quorum, and do not greet the node, like another release. Voters 3 and 4 have been upgraded. */
    @Test
    @Timeout(240)
    void aNodeWaitsUntilMostVotersSpeakItsProtocolThoughTheListHasChanged(@TempDir Path root) throws Exception {
        try (Voters voters = new Voters(root, 6)) {
            voters.start(0, 1, 2, 3, 4);
            voters.awaitServing(0, 1, 2, 3, 4);
            changeList(voters.config(0));
            voters.stop(0, 1, 2, 3, 4);
            NodeConfig config = voters.config(NON_VOTER);
            try (DataDirectory directory = DataDirectory.open(config);
                    ZooKeeperClient client = new ZooKeeperClient(config);
                    ListFollower follower =
                            ListFollower.start(config, directory, new NodeRegister(config.known(), client))) {
                voters.startWithoutGate(0, 1, 2);
                voters.awaitServing(0, 1, 2);
                voters.start(3, 4);
                FutureTask<Void> catchingUp = new FutureTask<>(() -> {
                    follower.catchUp();
                    return null;
                });
                Thread.ofPlatform().daemon().start(catchingUp);

                refuseOften(voters.config(0), catchingUp);
                assertThat(catchingUp).isNotDone();

                voters.stop(0, 1, 2);
                voters.start(0, 1, 2);
                catchingUp.get(60, TimeUnit.SECONDS);
            }
        }
    }

    /** Plays a voter's gate that hangs up, until it has done so ten times to the node, or the node has gone on. */
    private static void refuseOften(NodeConfig voter, Future<?> catchingUp) throws Exception {
        AtomicInteger refusals = new AtomicInteger();
        try (ServerSocket gate = voter.listen(Port.BOOT_GATE)) {
            Voters.await("many refusals", () -> {
                try (Socket caller = gate.accept()) {
                    var in = new DataInputStream(caller.getInputStream());
                    if (Greeting.read(in, voter, Port.BOOT_GATE).sender() == NON_VOTER) {
                        refusals.incrementAndGet();
                    }
                }
                return catchingUp.isDone() || refusals.get() >= 10;
            });
        }
    }

    private static void changeList(NodeConfig config) throws Exception {
        try (BookKeeperLedgers _ = BookKeeperLedgers.start(config);
                ZooKeeperClient client = new ZooKeeperClient(config)) {
            NodeList list = config.known().list();
            NodeList next = new NodeList(list.cluster(), 1, 0, list.entries(), NodeList.Step.NONE, List.of());
            assertThat(new NodeRegister(config.known(), client).replace(list, next))
                    .isTrue();
        }
    }
}
