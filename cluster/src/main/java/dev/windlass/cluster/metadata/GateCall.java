package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;

/** One conversation with a {@link GateServer}: a {@link Greeting}, a question, and the answer. */
final class GateCall implements Closeable {
    private final Socket socket;
    private final DataInputStream in;

    GateCall(NodeConfig config, int peer, NodeAddress address, GateQuestion question, int timeoutMillis)
            throws IOException {
        socket = config.unconnectedSocket();
        try {
            socket.connect(address.resolve(Port.BOOT_GATE), timeoutMillis);
            socket.setSoTimeout(timeoutMillis);
            DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            out.write(Greeting.of(config, peer, Port.BOOT_GATE));
            GateQuestion.MESSAGE.write(out, question);
            out.flush();
            in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        } catch (IOException e) {
            socket.close();
            throw e;
        }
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
