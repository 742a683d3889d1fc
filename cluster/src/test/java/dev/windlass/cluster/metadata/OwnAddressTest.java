package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.ports.FreePorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node binds another address than its host resolves to. */
class OwnAddressTest {
    @Test
    void aNameThatItsOwnMachineGivesToLoopbackHoldsNoStartUp(@TempDir Path root) {
        assertThatNoException().isThrownBy(() -> PeerCalls.requireOwnAddress(listedAs("localhost", root)));
    }

    @Test
    void aNodeThatIsListedByItsAddressMustBeThere(@TempDir Path root) {
        assertThatIOException().isThrownBy(() -> PeerCalls.requireOwnAddress(listedAs("127.0.0.1", root)));
    }

    private static NodeConfig listedAs(String host, Path root) {
        return new NodeConfig(0, List.of(new NodeAddress(host, FreePorts.forNodes(1))), root, "127.0.0.2");
    }
}
