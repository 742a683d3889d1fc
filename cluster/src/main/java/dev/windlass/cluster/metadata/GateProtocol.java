package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.disk.DurableFiles;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Both ends of the conversations between voters at the {@link BootGate}. A question is answered only if both sides
 * belong to the same set of voters.
 */
final class GateProtocol {
    private static final int STANDING_TIMEOUT_MILLIS = 1_000;
    private static final int TRANSFER_TIMEOUT_MILLIS = 5_000;
    private static final GateMessage<Standing> STANDING = new GateMessage<>(Standing.class, "Standing");
    private static final GateMessage<Listing> LISTING = new GateMessage<>(Listing.class, "HistoryListing");
    private static final GateMessage<File> FILE = new GateMessage<>(File.class, "HistoryFile");

    private record Listing(List<String> names) {}

    private record File(byte[] contents) {}

    private GateProtocol() {}

    static Answers.Answer askStanding(NodeConfig config, Electorate electorate, int voter) throws IOException {
        var question = new GateQuestion.AskStanding(GateQuestion.Voter.of(electorate));
        try (GateCall call = new GateCall(
                config,
                voter,
                electorate.voters().get(voter),
                question,
                STANDING_TIMEOUT_MILLIS * Starvation.factorOfProcess())) {
            return new Answers.Answer(call.cluster(), call.read(STANDING));
        }
    }

    /** Copies a voter's snapshot and logs. They may be changing, so only reading the copy shows how much it holds. */
    static void copyHistory(NodeConfig config, Electorate electorate, int voter, Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        var question = new GateQuestion.AskHistory(GateQuestion.Voter.of(electorate));
        try (GateCall call = new GateCall(
                config,
                voter,
                electorate.voters().get(voter),
                question,
                TRANSFER_TIMEOUT_MILLIS * Starvation.factorOfProcess())) {
            for (String name : call.read(LISTING).names()) {
                if (!History.isPart(name)) {
                    throw new ProtocolException("Node " + voter + " sent a file that is no part of a history");
                }
                Files.write(directory.resolve(name), call.read(FILE).contents());
            }
        }
    }

    static void writeStanding(DataOutputStream out, Standing standing) throws IOException {
        STANDING.write(out, standing);
    }

    static void writeFiles(DataOutputStream out, List<Path> files) throws IOException {
        LISTING.write(
                out,
                new Listing(files.stream()
                        .map(file -> file.getFileName().toString())
                        .toList()));
        for (Path file : files) {
            FILE.write(out, new File(Files.readAllBytes(file)));
        }
    }
}
