package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.metadata.ZooKeeperClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RestartTurnTest {
    @Test
    void oneOfManyCallersGetsTheTurnAndKeepsItForItsLength(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll();
                ZooKeeperClient voters = new ZooKeeperClient(cluster.config(0));
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            NodeRegister register = new NodeRegister(cluster.config(0).known(), voters);
            Callable<Boolean> take = () -> register.takeRestartTurn(Duration.ofHours(1));

            assertThat(callers.invokeAll(Collections.nCopies(8, take)))
                    .map(Future::resultNow)
                    .containsOnlyOnce(true);
            assertThat(take.call()).isFalse();
            assertThat(register.takeRestartTurn(Duration.ZERO)).isTrue();
        }
    }
}
