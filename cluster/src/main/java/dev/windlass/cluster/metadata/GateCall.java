package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.OtherClusterException;
import dev.windlass.cluster.Port;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** One conversation with a {@link GateServer}: a {@link Greeting} and a question, then a greeting and the answer. */
final class GateCall implements Closeable {
    private final Socket socket;
    private final DataInputStream in;
    private final Greeting greeting;

    /** Fails with an {@link OtherClusterException} if the peer is of another cluster. */
    GateCall(NodeConfig config, int peer, NodeAddress address, GateQuestion question, int timeoutMillis)
            throws IOException {
        this(config, peer, address, question, timeoutMillis, () -> true);
    }

    /** {@code stillWanted} is asked between connecting and sending. */
    GateCall(
            NodeConfig config,
            int peer,
            NodeAddress address,
            GateQuestion question,
            int timeoutMillis,
            BooleanSupplier stillWanted)
            throws IOException {
        socket = config.unconnectedSocket();
        try {
            socket.connect(address.resolve(Port.BOOT_GATE), timeoutMillis);
            socket.setSoTimeout(timeoutMillis);
            DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            if (!stillWanted.getAsBoolean()) {
                throw new IOException("the call took too long");
            }
            out.write(Greeting.of(config, peer, Port.BOOT_GATE));
            GateQuestion.MESSAGE.write(out, question);
            out.flush();
            in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            greeting = Greeting.read(in, config, Port.BOOT_GATE);
            greeting.requireSameCluster(config);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Returns the peer's cluster, if it has one. */
    Optional<UUID> cluster() {
        return greeting.cluster();
    }

    Greeting greeting() {
        return greeting;
    }

    /** Reads the next message of the answer. */
    <T> T read(GateMessage<T> message) throws IOException {
        return message.read(in, Integer.MAX_VALUE);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
