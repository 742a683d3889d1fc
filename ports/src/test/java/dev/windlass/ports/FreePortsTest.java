package dev.windlass.ports;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void twoClustersGetDifferentPortsBeforeEitherListens() {
        int one = FreePorts.forNodes(5);
        int other = FreePorts.forNodes(5);

        assertThat(Math.abs(one - other)).isGreaterThan(50);
    }

    @Test
    void portsAreUsedAgainButNeverOneThatIsBusy() throws IOException {
        int busy = FreePorts.forNodes(1) + 5;
        try (var _ = new ServerSocket(busy, 1, InetAddress.getLoopbackAddress())) {
            for (int cluster = 0; cluster < 1000; cluster++) {
                assertThat(busy - FreePorts.forNodes(3)).matches(offset -> offset < 0 || offset > 30);
            }
        }
    }
}
