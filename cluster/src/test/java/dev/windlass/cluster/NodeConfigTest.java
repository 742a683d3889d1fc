package dev.windlass.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeConfigTest {
    private static final Path DATA = Path.of("data");

    @Test
    void theFirstFiveNodesVote() {
        assertThat(NodeConfig.onLoopback(4, 9, 7400, DATA).isVoter()).isTrue();
        assertThat(NodeConfig.onLoopback(5, 9, 7400, DATA).isVoter()).isFalse();
        assertThat(NodeConfig.onLoopback(0, 2, 7400, DATA).zooKeeperConnectString())
                .isEqualTo("127.0.0.1:7403,127.0.0.1:7413");
    }

    @Test
    void impossibleLayoutsAreRefused() {
        List<NodeAddress> overlapping = List.of(new NodeAddress("a", 7409), new NodeAddress("a", 7400));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new NodeConfig(0, overlapping, DATA, "a"))
                .withMessageContaining("a:7400 and a:7409 overlap");
        assertThatIllegalArgumentException().isThrownBy(() -> NodeConfig.onLoopback(3, 3, 7400, DATA));
        assertThatIllegalArgumentException().isThrownBy(() -> NodeConfig.onLoopback(0, 2, 65_520, DATA));
    }
}
