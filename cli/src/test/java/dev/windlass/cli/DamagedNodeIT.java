package dev.windlass.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Departure;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.Exits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A cluster of one node has no second copy to repair from. It publishes three windows, accepts links for a fourth, and is
 * killed. Whatever then happens to its ledger store, it must say so or give the same answers.
 */
class DamagedNodeIT {
    private static final int LINKS_PER_WINDOW = 2_000;
    private static final int OPEN_WINDOW = 3;
    private static final String LOSS = "has lost confirmed entries";
    private static final String LABELS = "/v1/labels?window=2";

    private RunningCluster killed;
    private List<String> labels;
    private List<String> command;
    private Path log;
    private Path store;

    @BeforeEach
    void publishAndKill(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            for (int window = 0; window < OPEN_WINDOW; window++) {
                cluster.send(0, "batch-" + window, links(window));
                cluster.publish(window);
            }
            labels = rowsOf(cluster.get(0, LABELS));
            cluster.send(0, "batch-" + OPEN_WINDOW, links(OPEN_WINDOW));
            ProcessHandle node = cluster.process(0);
            node.destroyForcibly();
            node.onExit().join();
            killed = cluster;
            command = cluster.entry(0)
                    .get("command")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
            log = Path.of(cluster.entry(0).get("log").asString());
            store = Path.of(cluster.entry(0).get("data").asString()).resolve("ledgers/store-2");
        }
        // A small entry may have a second copy there, and the timing of checkpoints is to decide nothing.
        for (Path journal : filesEndingIn(".journal")) {
            Files.delete(journal);
        }
    }

    @Test
    void filesThatLostTheChangesOfAPublishedWindow() throws IOException {
        damage(account(2, LINKS_PER_WINDOW - 1), Arrays::copyOf);

        assertEveryStartEnds(Departure.STAY_DOWN, LOSS);
    }

    @Test
    void aFileThatLostAcknowledgedLinks() throws IOException {
        damage(account(OPEN_WINDOW, 0), Arrays::copyOf);

        assertEveryStartEnds(Departure.STAY_DOWN, LOSS);
    }

    @Test
    void aFlippedBitInAnEntry() throws IOException {
        damage(account(OPEN_WINDOW, 0), (bytes, position) -> flip(bytes, position, 0));

        assertEveryStartEnds(Departure.STAY_DOWN, LOSS);
    }

    @Test
    void aFlippedBitInALength() throws IOException {
        damage(account(OPEN_WINDOW, 0), (bytes, position) -> flip(bytes, lengthOfRecordAt(bytes, position), 6));

        assertEveryStartEnds(Departure.STAY_DOWN, LOSS);
    }

    /** As when a volume is not mounted. The starts without it must do no harm. */
    @Test
    void aStoreThatIsMissingForAWhile() throws IOException {
        Path aside = Files.move(store, killed.directory().resolve("aside"));
        assertEveryStartEnds(Departure.STAY_DOWN, LOSS);

        DurableFiles.deleteTree(store);
        Files.move(aside, store);
        try (RunningCluster cluster = killed.resume()) {
            assertThat(rowsOf(cluster.get(0, LABELS))).isEqualTo(labels);
            assertThat(cluster.publish(OPEN_WINDOW).get("links").asInt()).isEqualTo(LINKS_PER_WINDOW);
        }
    }

    private void assertEveryStartEnds(int status, String cause) throws IOException {
        for (int start = 0; start < 2; start++) {
            assertThat(lastWordsOfAStart(status))
                    .contains(cause, "restore a backup")
                    .doesNotContain("OutOfMemory");
        }
    }

    private String lastWordsOfAStart(int status) throws IOException {
        Files.delete(log);
        Process node = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
        try {
            RunningCluster.await("the node to stop", () -> {
                assertThat(servesOtherLabels())
                        .as("a published window has changed")
                        .isFalse();
                return !node.isAlive();
            });
        } finally {
            Exits.await(node.destroyForcibly());
        }
        assertThat(node.exitValue()).as(Files.readString(log)).isEqualTo(status);
        return Files.readString(log);
    }

    /** Tells whether the node serves wrong labels. Serving the right ones would do no harm while it is still finding its damage. */
    private boolean servesOtherLabels() {
        try {
            Answer answer = killed.node(0).get(LABELS);
            return answer.status() == 200 && !rowsOf(answer).equals(labels);
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    /** Changes each ledger that names an account, given its bytes and where the name is. */
    private void damage(String account, BiFunction<byte[], Integer, byte[]> change) throws IOException {
        int damaged = 0;
        for (Path file : filesEndingIn(".ledger")) {
            byte[] bytes = Files.readAllBytes(file);
            int position = new String(bytes, ISO_8859_1).indexOf(account);
            if (position >= 0) {
                Files.write(file, change.apply(bytes, position));
                damaged++;
            }
        }
        assertThat(damaged).isPositive();
    }

    private List<Path> filesEndingIn(String suffix) throws IOException {
        return DurableFiles.list(store).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    private static byte[] flip(byte[] bytes, int position, int bit) {
        bytes[position] ^= (byte) (1 << bit);
        return bytes;
    }

    /** Returns the length of a stored record, which is a checksum, a length, and that many bytes. */
    private static int lengthOfRecordAt(byte[] file, int position) {
        int length = Integer.BYTES;
        for (int next = length;
                next < position;
                next += 2 * Integer.BYTES + ByteBuffer.wrap(file).getInt(next)) {
            length = next;
        }
        return length;
    }

    private static List<String> rowsOf(Answer answer) {
        return answer.rowsUnder("account,label").stream().sorted().toList();
    }

    private static String links(int window) {
        return IntStream.range(0, LINKS_PER_WINDOW)
                .mapToObj(link -> account(window, link) + ",hub-" + link % 7 + "," + window * 60_000 + "\n")
                .collect(joining());
    }

    private static String account(int window, int link) {
        return "card-" + window + "-" + link + "-x";
    }
}
