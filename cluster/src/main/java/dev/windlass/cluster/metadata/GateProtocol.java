package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.disk.DurableFiles;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Both ends of the conversations between voters. One is answered only if both sides are of the same electorate. */
final class GateProtocol {
    private static final int STANDING_TIMEOUT_MILLIS = 1_000;
    private static final int TRANSFER_TIMEOUT_MILLIS = 5_000;

    private GateProtocol() {}

    static Standing askStanding(NodeConfig config, Electorate electorate, int voter) throws IOException {
        try (GateCall call = call(config, electorate, voter, GateCall.Question.STANDING, STANDING_TIMEOUT_MILLIS)) {
            DataInputStream in = call.answer();
            return new Standing(voter, in.readLong(), in.readLong(), in.readLong(), in.readBoolean());
        }
    }

    /** Copies a voter's snapshot and logs. They may be changing, so only reading the copy shows how much it holds. */
    static void copyHistory(NodeConfig config, Electorate electorate, int voter, Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        try (GateCall call = call(config, electorate, voter, GateCall.Question.HISTORY, TRANSFER_TIMEOUT_MILLIS)) {
            DataInputStream in = call.answer();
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

    /** Reads a question's details, and tells whether it comes from a voter of the given electorate. */
    static boolean isFrom(DataInputStream in, @Nullable Electorate electorate) throws IOException {
        long cluster = in.readLong();
        int number = in.readInt();
        return electorate != null && cluster == electorate.cluster() && number == electorate.number();
    }

    private static GateCall call(
            NodeConfig config, Electorate electorate, int voter, GateCall.Question question, int timeoutMillis)
            throws IOException {
        GateCall call = new GateCall(config, voter, electorate.voters().get(voter), question, timeoutMillis);
        call.out().writeLong(electorate.cluster());
        call.out().writeInt(electorate.number());
        return call;
    }

    static void writeStanding(DataOutputStream out, Standing standing) throws IOException {
        out.writeLong(standing.position());
        out.writeLong(standing.reached());
        out.writeLong(standing.promisedEpoch());
        out.writeBoolean(standing.active());
    }

    static void writeFiles(DataOutputStream out, List<Path> files) throws IOException {
        out.writeInt(files.size());
        for (Path file : files) {
            byte[] contents = Files.readAllBytes(file);
            out.writeUTF(file.getFileName().toString());
            out.writeInt(contents.length);
            out.write(contents);
        }
    }
}
