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

/** One conversation with a {@link GateServer}: a {@link Greeting}, the question's name and details, and the answer. */
final class GateCall implements Closeable {
    enum Question {
        STANDING,
        HISTORY,
        LISTS,
        RESTART
    }

    private final Socket socket;
    private final DataOutputStream out;

    GateCall(NodeConfig config, int peer, NodeAddress address, Question question, int timeoutMillis)
            throws IOException {
        socket = config.unconnectedSocket();
        try {
            socket.connect(address.resolve(Port.BOOT_GATE), timeoutMillis);
            socket.setSoTimeout(timeoutMillis);
            out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            out.write(Greeting.of(config, peer, Port.BOOT_GATE));
            out.writeUTF(question.name());
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Takes the question's details. */
    DataOutputStream out() {
        return out;
    }

    /** Sends the question. */
    DataInputStream answer() throws IOException {
        out.flush();
        return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
