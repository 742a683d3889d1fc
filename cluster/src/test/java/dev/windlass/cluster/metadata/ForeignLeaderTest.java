package dev.windlass.cluster.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.ClusterIdentity;
import dev.windlass.cluster.NodeConfig;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A process that was paused while its cluster was replaced by a new one wakes up behind the boot gate. */
@Timeout(120)
class ForeignLeaderTest {
    private static final UUID OWN = new UUID(1, 1);
    private static final UUID OTHER = new UUID(2, 2);

    @TempDir
    private Path root;

    @Test
    void aFollowerStoresNoStateOfAnotherCluster() throws Exception {
        ClusterIdentity identity = NodeConfig.onLoopback(0, 3, 7400, root).identity();
        identity.bind(OWN, "the test");
        History history = new History(root);
        history.load();
        HistoryWriter writer = new HistoryWriter(history);
        Replica follower = new Replica(writer, identity);
        follower.deserializeSnapshot(stateOf(OWN, 5));

        assertThatThrownBy(() -> follower.deserializeSnapshot(stateOf(OTHER, 9)))
                .hasMessageContaining("not this cluster's");
        assertThatThrownBy(() -> writer.joinEpoch(follower.joinEpoch(1))).hasMessageContaining("stopping");
        assertThat(history.parts()).isEmpty();
        writer.close();
    }

    /** Its bookie would otherwise delete every ledger as unknown. */
    @Test
    void aNodeGetsNoSessionWithAnotherClustersVoter() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            voters.start(0);
            voters.session(0)
                    .create(IdentityRecord.PATH, recordOf(OTHER), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);

            assertThat(opensSession(voters.config(0), OTHER)).isTrue();
            assertThat(opensSession(voters.config(0), OWN)).isFalse();
        }
    }

    private static boolean opensSession(NodeConfig config, UUID cluster) throws Exception {
        config.identity().bind(cluster, "the test");
        Session session = new Session(0, config.self(), config.identity());
        try {
            return session.opened().get();
        } finally {
            session.close();
        }
    }

    private static InputArchive stateOf(UUID cluster, long position) throws Exception {
        DataTree tree = new DataTree();
        tree.createNode(IdentityRecord.PATH, recordOf(cluster), ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, position, 0);
        tree.lastProcessedZxid = position;
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        Snapshot.of(tree, Map.of()).send(BinaryOutputArchive.getArchive(sent));
        return BinaryInputArchive.getArchive(new ByteArrayInputStream(sent.toByteArray()));
    }

    private static byte[] recordOf(UUID cluster) {
        return ("1 " + cluster).getBytes(US_ASCII);
    }
}
