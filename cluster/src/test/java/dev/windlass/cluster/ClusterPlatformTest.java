package dev.windlass.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.windlass.cluster.host.ClusterPlatform;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.ports.FreePorts;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class ClusterPlatformTest {
    private static final byte[] VALUE = {1, 2, 3};

    @TempDir
    Path directory;

    @Test
    void aNodeResumesWithWhatItHadConfirmed() throws Exception {
        NodeConfig config = NodeConfig.onLoopback(0, 1, FreePorts.forNodes(1), directory.resolve("absent/node"));
        long ledgerId;
        try (ClusterPlatform node = ClusterPlatform.start(config, 1 << 20, MemoryAccount.unlimited(), _ -> {})) {
            Ledgers.Writer writer = node.platform().ledgers().create("owner").get();
            writer.append(VALUE).get();
            ledgerId = writer.id();
            assertThat(node.platform()
                            .metadata()
                            .compareAndSet("key", Metadata.ABSENT, VALUE)
                            .get())
                    .isTrue();
        }
        try (ClusterPlatform node = ClusterPlatform.start(config, 1 << 20, MemoryAccount.unlimited(), _ -> {})) {
            assertThat(node.platform()
                            .metadata()
                            .read("key")
                            .get()
                            .orElseThrow()
                            .value())
                    .isEqualTo(VALUE);
            assertThat(node.platform().ledgers().seal(ledgerId).get().read(0, 1).get())
                    .containsExactly(VALUE);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ENGINE", "ZOOKEEPER_CLIENT", "ZOOKEEPER_QUORUM", "ZOOKEEPER_ELECTION", "BOOT_GATE"})
    void aPortInUseIsNamed(Port port) throws Exception {
        NodeConfig config = NodeConfig.onLoopback(0, 1, FreePorts.forNodes(1), directory);
        int number = config.self().port(port);
        try (var _ = new ServerSocket(number, 1, InetAddress.getLoopbackAddress())) {
            assertThatIOException()
                    .isThrownBy(() -> ClusterPlatform.start(config, 1 << 20, MemoryAccount.unlimited(), _ -> {}))
                    .withMessageContaining("cannot listen on 127.0.0.1, port " + number);
        }
    }
}
