package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.ports.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartOrderTest {
    @Test
    void aNodeWhoseDiskTakesNoWritesRunsOn(@TempDir Path root) throws Exception {
        int firstPort = FreePorts.forNodes(6);
        NodeConfig sender = NodeConfig.onLoopback(0, 6, firstPort, root.resolve("sender"));
        NodeConfig target = NodeConfig.onLoopback(5, 6, firstPort, root);
        try (Voter _ = Voter.start(target)) {
            target.known().setDiskRefusingWrites(true);
            assertThat(PeerCalls.isDiskRefusingWrites(sender, 5)).isTrue();
            assertThat(PeerCalls.restart(sender, 5, () -> true)).isFalse();
            assertThat(target.known().departure()).isNotDone();

            target.known().setDiskRefusingWrites(false);
            assertThat(PeerCalls.isDiskRefusingWrites(sender, 5)).isFalse();
            assertThat(PeerCalls.restart(sender, 5, () -> true)).isTrue();
            assertThat(target.known().departure()).isDone();
        }
    }

    @Test
    void anOrderWhoseSenderWasPausedIsNotCarriedOut(@TempDir Path root) throws Exception {
        int firstPort = FreePorts.forNodes(6);
        NodeConfig sender = NodeConfig.onLoopback(0, 6, firstPort, root.resolve("sender"));
        NodeConfig target = NodeConfig.onLoopback(5, 6, firstPort, root);
        try (Voter _ = Voter.start(target)) {
            assertThatIOException().isThrownBy(() -> PeerCalls.restart(sender, 5, () -> false));
            assertThatIOException()
                    .isThrownBy(() -> PeerCalls.restart(sender, 5, () -> {
                        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
                        return true;
                    }));
            assertThat(target.known().departure()).isNotDone();

            PeerCalls.restart(sender, 5, () -> true);
            assertThat(target.known().departure()).isDone();
        }
    }
}
