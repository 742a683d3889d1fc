package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.Port;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.common.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartlyCutVoterTest {
    private static final int DEAD = 3;

    /** Voter 4 wins any tie, and voter 0 passes its bid on to the two that cannot reach it. */
    @Test
    void threeVotersElectOneOfThemBesideABetterOneThatOnlyOneCanReach(@TempDir Path root) throws Exception {
        try (Voters voters = new Voters(root, 5)) {
            startCutOff(voters, 4, 1, 2);
            startCutOff(voters, 0);
            startCutOff(voters, 1, 4);
            startCutOff(voters, 2, 4);

            voters.awaitServing(0, 1, 2);

            assertThat(voters.leader()).isIn(0, 1, 2);
        }
    }

    /** The cut drops packets, so the connections that voter 4 had before it stay open. */
    @Test
    void soDoTheyIfThatOneStillHasItsOldConnections(@TempDir Path root) throws Exception {
        List<Socket> silent = new ArrayList<>();
        try (Voters voters = new Voters(root, 5)) {
            try (ServerSocket beforeTheCut = voters.config(DEAD).listen(Port.ZOOKEEPER_ELECTION)) {
                startCutOff(voters, 4, 1, 2);
                while (silent.size() < 3) {
                    silent.add(beforeTheCut.accept());
                }
            }
            startCutOff(voters, 0);
            startCutOff(voters, 1, 4);
            startCutOff(voters, 2, 4);

            voters.awaitServing(0, 1, 2);

            assertThat(voters.leader()).isIn(0, 1, 2);
        } finally {
            silent.forEach(IOUtils::closeStream);
        }
    }

    private static void startCutOff(Voters voters, int voter, int... from) {
        Electorate all = voters.config(voter).known().list().electorate();
        List<NodeAddress> addresses = new ArrayList<>(all.voters());
        for (int other : from) {
            addresses.set(other, addresses.get(DEAD));
        }
        voters.startWithoutGate(voter, new Electorate(all.cluster(), all.number(), addresses));
    }
}
