package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * Both ends of the boot gate's conversations. Each takes a connection of its own: a {@link Greeting}, one byte that
 * names the question, and the answer.
 */
final class GateProtocol {
    private static final byte STANDING = 1;
    private static final byte HISTORY = 2;
    private static final int STANDING_TIMEOUT_MILLIS = 1_000;
    private static final int TRANSFER_TIMEOUT_MILLIS = 5_000;

    private GateProtocol() {}

    static Standing askStanding(NodeConfig config, int voter) throws IOException {
        try (Socket socket = config.unconnectedSocket()) {
            DataInputStream in = ask(socket, config, voter, STANDING, STANDING_TIMEOUT_MILLIS);
            return new Standing(voter, in.readLong(), in.readLong(), in.readLong(), in.readBoolean());
        }
    }

    /** Copies a voter's snapshot and logs. They may be changing, so only reading the copy shows how much it holds. */
    static void copyHistory(NodeConfig config, int voter, Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        try (Socket socket = config.unconnectedSocket()) {
            DataInputStream in = ask(socket, config, voter, HISTORY, TRANSFER_TIMEOUT_MILLIS);
            for (int files = in.readInt(); files > 0; files--) {
                String name = in.readUTF();
                int length = in.readInt();
                if (!History.isPart(name) || length < 0) {
                    throw new ProtocolException("Node " + voter + " sent a file that is no part of a history");
                }
                Files.write(directory.resolve(name), in.readNBytes(length));
            }
        }
    }

    static void answer(Socket socket, NodeConfig config, Supplier<Standing> standing, History history)
            throws IOException {
        socket.setSoTimeout(STANDING_TIMEOUT_MILLIS);
        DataInputStream in = new DataInputStream(socket.getInputStream());
        byte[] greeting = new byte[Greeting.BYTES];
        in.readFully(greeting);
        Greeting.check(ByteBuffer.wrap(greeting), config, Port.BOOT_GATE);
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        switch (in.readByte()) {
            case STANDING -> writeStanding(out, standing.get());
            case HISTORY -> writeFiles(out, history.parts());
            default -> throw new ProtocolException("it asked an unknown question");
        }
        out.flush();
    }

    private static DataInputStream ask(Socket socket, NodeConfig config, int voter, byte question, int timeoutMillis)
            throws IOException {
        socket.connect(config.voters().get(voter).resolve(Port.BOOT_GATE), timeoutMillis);
        socket.setSoTimeout(timeoutMillis);
        ByteBuffer request = ByteBuffer.allocate(Greeting.BYTES + 1);
        request.put(Greeting.of(config, voter, Port.BOOT_GATE)).put(question);
        socket.getOutputStream().write(request.array());
        return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    private static void writeStanding(DataOutputStream out, Standing standing) throws IOException {
        out.writeLong(standing.position());
        out.writeLong(standing.reached());
        out.writeLong(standing.promisedEpoch());
        out.writeBoolean(standing.active());
    }

    private static void writeFiles(DataOutputStream out, List<Path> files) throws IOException {
        out.writeInt(files.size());
        for (Path file : files) {
            byte[] contents = Files.readAllBytes(file);
            out.writeUTF(file.getFileName().toString());
            out.writeInt(contents.length);
            out.write(contents);
        }
    }
}
