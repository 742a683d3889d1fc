package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Metadata;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every voter holds the same tree, also after joining a leader that is busy with writes. */
@Timeout(240)
class DivergenceTest {
    @TempDir
    Path root;

    @Test
    void votersThatArePausedUnderLoadRejoinWithTheLeadersTree() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            voters.startProcesses(voters.all());
            voters.awaitServing(voters.all());
            addBallast(voters);
            try (Churn first = new Churn(voters.config(0));
                    Churn second = new Churn(voters.config(1));
                    Churn third = new Churn(voters.config(2))) {
                for (int round = 0; round < 4; round++) {
                    int paused = (voters.leader() + round) % 3;
                    voters.signal(paused, "STOP");
                    Thread.sleep(2_500);
                    voters.signal(paused, "CONT");
                    for (Churn churn : List.of(first, second, third)) {
                        int target = churn.answered() + 200;
                        Voters.await("writes", () -> churn.answered() >= target);
                    }
                    voters.awaitServing(voters.all());
                }
            }
            assertThatTreesAreEqual(voters);
            for (int voter : voters.all()) {
                assertThat(Files.readString(voters.log(voter))).doesNotContain("digest");
            }
        }
    }

    @Test
    void aVoterWhoseTreeIsWrongAnswersNoReadFromItAndTakesASoundOne() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            int follower = (voters.leader() + 1) % 3;
            Metadata client = voters.client(follower);
            Counter counter = new Counter();
            counter.advance(client, 5);

            voters.tree(follower).setData("/windlass-counter", new byte[Long.BYTES], 0, 0, 0);

            counter.advance(client, 5);
            assertThatTreesAreEqual(voters);
        }
    }

    /** Makes the tree large enough for writes to be committed while it is being sent. */
    private static void addBallast(Voters voters) throws Exception {
        ZooKeeper client = voters.session(0);
        for (int batch = 0; batch < 10; batch++) {
            List<Op> creates = IntStream.range(500 * batch, 500 * (batch + 1))
                    .mapToObj(key -> Churn.create("/ballast-" + key, 300))
                    .toList();
            client.multi(creates);
        }
    }

    private static void assertThatTreesAreEqual(Voters voters) throws Exception {
        List<Map<String, String>> trees = new ArrayList<>();
        for (int voter : voters.all()) {
            ZooKeeper client = voters.session(voter);
            client.multi(List.of(Op.check("/", -1)));
            trees.add(treeOf(client));
        }
        assertThat(trees.getFirst()).isNotEmpty();
        assertThat(trees).allSatisfy(tree -> assertThat(tree).isEqualTo(trees.getFirst()));
    }

    private static Map<String, String> treeOf(ZooKeeper client) throws Exception {
        Map<String, String> tree = new TreeMap<>();
        for (String top : client.getChildren("/", false)) {
            if (top.startsWith("ballast") || top.equals("zookeeper")) {
                continue;
            }
            for (String path : ZKUtil.listSubTreeBFS(client, "/" + top)) {
                Stat stat = new Stat();
                tree.put(path, Arrays.toString(client.getData(path, false, stat)) + stat);
            }
        }
        tree.put("/", client.exists("/", false).toString());
        return tree;
    }
}
