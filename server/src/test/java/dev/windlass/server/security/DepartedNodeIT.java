package dev.windlass.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Login;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Port;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.ports.FreePorts;
import dev.windlass.server.support.Caller;
import dev.windlass.server.support.Launch;
import dev.windlass.server.support.RunningCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A certificate belongs to a host, so the node that leaves has a loopback address of its own, which needs Linux. */
@EnabledOnOs(OS.LINUX)
class DepartedNodeIT {
    private static final String STAYING = "127.0.0.1";
    private static final String LEAVING = "127.0.0.2";

    private final List<Launch> nodes = new ArrayList<>();
    private final int port = FreePorts.forNodes(4);

    @TempDir
    private Path directory;

    @AfterEach
    void stop() {
        nodes.forEach(node -> node.process().destroyForcibly());
        nodes.forEach(Launch::close);
    }

    @Test
    @KnownBug(fails = "the departed host gets a session of the metadata")
    void theCertificateOfAHostThatHasLeftIsRefused() throws IOException {
        Credentials credentials = new Credentials(directory.resolve("credentials"));
        credentials.issue(List.of(STAYING, LEAVING), List.of(), Duration.ofDays(365));
        Caller admin = new Caller(port, Login.toLocalCluster(directory));
        List<String> first = List.of(address(STAYING, 0), address(STAYING, 1), address(LEAVING, 2));
        for (int id = 0; id < first.size(); id++) {
            start(id, first, credentials);
        }
        awaitSettled(admin);

        String newcomer = address(STAYING, 3);
        RunningCluster.await(
                "the step",
                () -> admin.post("/v1/nodes/replace", "{\"id\": 2, \"address\": \"" + newcomer + "\"}")
                                .status()
                        == 200);
        start(2, List.of(first.get(0), first.get(1), newcomer), credentials);
        awaitSettled(admin);
        RunningCluster.await("a session for a member", () -> getsSession(credentials.folderOf(STAYING)));

        assertThat(IntStream.range(0, 20).anyMatch(_ -> getsSession(credentials.folderOf(LEAVING))))
                .as("the departed host gets a session of the metadata")
                .isFalse();
    }

    private String address(String host, int place) {
        return host + ":" + (port + place * Port.PER_NODE);
    }

    private void start(int id, List<String> addresses, Credentials credentials) throws IOException {
        String host = addresses.get(id).split(":", -1)[0];
        nodes.add(Launch.start(
                directory,
                List.of("node", "--id", id, "--nodes", String.join(",", addresses), "--bind", host),
                List.of(
                        "--data",
                        "node-" + nodes.size(),
                        "--credentials",
                        credentials.folderOf(host),
                        "--clock",
                        "manual")));
    }

    private static void awaitSettled(Caller admin) {
        RunningCluster.await("a settled cluster", () -> {
            try {
                Caller.Answer answer = admin.get("/v1/nodes");
                return answer.status() == 200 && answer.json().get("settled").asBoolean();
            } catch (UncheckedIOException _) {
                return false;
            }
        });
    }

    private boolean getsSession(Path folder) {
        try {
            NodeTls tls = NodeTls.load(folder.resolve(Credentials.AUTHORITY), folder.resolve(Credentials.IDENTITY));
            return InternalPorts.opensMetadataSession(port, tls.context());
        } catch (IOException _) {
            return false;
        }
    }
}
