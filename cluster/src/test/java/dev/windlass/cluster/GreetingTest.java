package dev.windlass.cluster;

import static dev.windlass.cluster.Greeting.NEWEST_VERSION;
import static dev.windlass.cluster.Greeting.OLDEST_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class GreetingTest {
    @Test
    void aNodeWhoseVersionsOverlapIsAccepted() throws ProtocolException {
        assertThat(greetWith(NEWEST_VERSION, NEWEST_VERSION + 5)).isEqualTo(1);
        assertThat(greetWith(OLDEST_VERSION - 1, OLDEST_VERSION)).isEqualTo(1);
    }

    @Test
    void aNodeThatIsTooOldOrTooNewIsRefused() {
        assertThatThrownBy(() -> greetWith(OLDEST_VERSION - 1, OLDEST_VERSION - 1))
                .hasMessageContaining("this node needs at least version " + OLDEST_VERSION);
        assertThatThrownBy(() -> greetWith(NEWEST_VERSION + 1, NEWEST_VERSION + 2))
                .hasMessageContaining("this node speaks version " + NEWEST_VERSION);
    }

    /** A node of release 0.6.0 would acknowledge links without a receipt, and close windows during a replay. */
    @Test
    void aNodeOfRelease6IsRefused() {
        assertThatThrownBy(() -> greetWith(5, 5)).hasMessageContaining("it speaks protocol version 5");
    }

    private static int greetWith(int oldest, int newest) throws ProtocolException {
        ByteBuffer greeting = ByteBuffer.wrap(Greeting.of(node(1), 0, Port.ENGINE))
                .putInt(4, newest)
                .putInt(8, oldest);
        return Greeting.read(greeting, node(0), Port.ENGINE).sender();
    }

    private static NodeConfig node(int id) {
        return NodeConfig.onLoopback(id, 3, 7400, Path.of("unused"));
    }
}
