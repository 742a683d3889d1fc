package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeConfig;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the voters and their clients do about a node that the coordinator has found slow. */
class SlowVoterTest {
    @TempDir
    Path root;

    @Test
    void aClientLeavesASlowVoterUnlessNoOtherAnswersAndReturnsLater() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            NodeConfig config = voters.config(0);
            try (Sessions sessions = new Sessions(config, new Strain(1, () -> 1))) {
                voters.start(voters.all());
                voters.awaitServing(voters.all());
                Voters.await("a session with voter 0", () -> voterOf(sessions) == 0);

                config.known().noteSlow(Set.of(0));
                assertThat(voterOf(sessions)).isNotZero();

                config.known().noteSlow(Set.of(0, 1, 2));
                assertThat(voterOf(sessions)).isBetween(0, 2);

                config.known().noteSlow(Set.of());
                Voters.await("a session with voter 0", () -> voterOf(sessions) == 0);
            }
        }
    }

    @Test
    void aSlowLeaderLetsAnotherLead() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            NodeConfig[] configs = {voters.config(0), voters.config(1), voters.config(2)};
            voters.start(configs);
            voters.awaitServing(voters.all());
            int leader = voters.leader();

            configs[leader].known().noteSlow(Set.of(leader));

            Voters.await("another leader", () -> voters.leader() != leader);
        }
    }

    @Test
    void soDoesOneWhoseDiskHangsAndItVotesAgainOnceThatIsOver() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            NodeConfig[] configs = {voters.config(0), voters.config(1), voters.config(2)};
            voters.start(configs);
            voters.awaitServing(voters.all());
            int leader = voters.leader();
            ZooKeeper follower = voters.session((leader + 1) % 3);

            try (var _ = voters.hangDisk(leader)) {
                follower.create("/hung", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
                configs[leader].known().noteSlow(Set.of(leader));

                Voters.await("another leader", () -> voters.leader() != leader);
            }

            voters.awaitServing(leader);
        }
    }

    /** Both hang while their term ends. If they still spoke for it, any one voter that believed them would make a majority. */
    @Test
    void threeVotersElectALeaderWhileTheOldOnesDiskAndAFollowersHang() throws Exception {
        try (Voters voters = new Voters(root, 5)) {
            NodeConfig[] configs =
                    IntStream.range(0, 5).mapToObj(voters::config).toArray(NodeConfig[]::new);
            voters.start(configs);
            voters.awaitServing(voters.all());
            int leader = voters.leader();
            int straggler = (leader + 2) % 5;
            ZooKeeper session = voters.session(straggler);

            try (var _ = voters.hangDisk(leader);
                    var _ = voters.hangDisk((leader + 1) % 5)) {
                session.create("/hung", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
                configs[leader].known().noteSlow(Set.of(leader));

                Voters.await(
                        "the old leader to give up its claim",
                        () -> !voters.server(leader).isActive());
                Voters.await("another leader", () -> voters.leader() != leader);
            }

            voters.awaitServing(voters.all());
        }
    }

    /** Its first write as the leader hangs. */
    @Test
    void aVoterThatIsElectedWithAHungDiskGivesUpItsClaim() throws Exception {
        try (Voters voters = new Voters(root, 5)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            int leader = voters.leader();
            int best = leader == 4 ? 3 : 4;

            try (var _ = voters.hangDisk(best)) {
                voters.stop(leader);

                Voters.await("another leader", () -> voters.leader() != best);
                Voters.await("no other claim", () -> voters.server(best).getPeerState() != ServerState.LEADING);
            }

            voters.awaitServing(best);
        }
    }

    private static int voterOf(Sessions sessions) {
        CompletableFuture<Integer> voter = new CompletableFuture<>();
        sessions.acquire(voter, session -> voter.complete(session.voter()));
        return voter.join();
    }
}
