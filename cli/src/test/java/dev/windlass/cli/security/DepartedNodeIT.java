package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Login;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.Successions;
import dev.windlass.cluster.disk.NodeListFile;
import dev.windlass.cluster.metadata.PeerCalls;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.FreePorts;
import dev.windlass.server.Addresses;
import dev.windlass.server.security.Credentials;
import dev.windlass.server.security.NodeSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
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
    private final int port = FreePorts.forNodes(6);

    @TempDir
    private Path directory;

    @AfterEach
    void stop() {
        nodes.forEach(node -> node.process().destroyForcibly());
        nodes.forEach(Launch::close);
    }

    @Test
    void theCertificateOfAHostThatHasLeftIsRefusedUntilItIsBack() throws IOException {
        Credentials credentials = new Credentials(directory.resolve("credentials"));
        credentials.issue(List.of(STAYING, LEAVING), List.of(), Duration.ofDays(365));
        // As a host of the cluster that this one was restored from, with a member's name among its further ones.
        credentials.issue(List.of("stranger"), List.of(LEAVING), Duration.ofDays(365));
        Caller admin = new Caller(port, Login.toLocalCluster(directory));
        List<String> first = List.of(address(STAYING, 0), address(STAYING, 1), address(LEAVING, 2));
        for (int id = 0; id < first.size(); id++) {
            start(id, first, credentials);
        }
        awaitSettled(admin);

        SSLContext keptSessions = InternalPorts.contextOf(credentials.folderOf(LEAVING));
        for (Port internal : List.of(Port.ENGINE, Port.BOOKIE)) {
            assertThat(isTaken(keptSessions, 0, internal) && isTaken(keptSessions, 1, internal))
                    .as("a member at %s", internal)
                    .isTrue();
            assertThat(isTaken(InternalPorts.contextOf(credentials.folderOf("stranger")), 0, internal))
                    .as("a stranger at %s", internal)
                    .isFalse();
        }

        List<String> later = List.of(first.get(0), first.get(1), address(STAYING, 3));
        replaceLast(admin, later, credentials);
        NodeConfig caller =
                new NodeConfig(0, first.stream().map(Addresses::parseOrNone).toList(), directory, STAYING);
        caller.known()
                .adopt(new NodeListFile(directory.resolve("node-0")).read().orElseThrow());
        InternalPorts ports = new InternalPorts(caller, credentials);

        assertThat(ports.servedTo(InternalPorts.contextOf(credentials.folderOf(STAYING))))
                .hasSize(Port.values().length - 2);
        assertThat(isTaken(keptSessions, 0, Port.ENGINE)).as("a kept session").isFalse();
        assertThat(ports.servedTo(keptSessions)).containsExactly(Port.BOOT_GATE);
        assertThat(ports.servedTo(InternalPorts.contextOf(credentials.folderOf(LEAVING))))
                .containsExactly(Port.BOOT_GATE);
        NodeTls departed = new NodeSecurity(credentials.folderOf(LEAVING), LEAVING).tls();
        NodeConfig intruder = new NodeConfig(0, caller.known(), directory, LEAVING, Optional.of(departed));
        assertThat(PeerCalls.exchangeLists(intruder, 1, caller.nodes().get(1)).list())
                .isPresent();
        assertThatThrownBy(() -> PeerCalls.restart(intruder, 1, () -> true)).isInstanceOf(IOException.class);

        NodeList away = caller.known().list();
        replaceLast(admin, List.of(first.get(0), first.get(1), address(LEAVING, 4)), credentials);
        NodeList back = new NodeListFile(directory.resolve("node-0")).read().orElseThrow();
        UUID cluster = PeerCalls.exchangeLists(intruder, 1, caller.nodes().get(1))
                .peer()
                .cluster()
                .orElseThrow();
        assertThat(new Successions(departed, cluster).leadTo(departed.certificate(), away, back))
                .isTrue();
    }

    @Test
    void theConnectionsOfAHostEndOnceItHasLeft() throws Exception {
        Credentials credentials = new Credentials(directory.resolve("credentials"));
        credentials.issue(List.of(STAYING, LEAVING), List.of(), Duration.ofDays(365));
        Caller admin = new Caller(port, Login.toLocalCluster(directory));
        // A voter's departure would restart ZooKeeper, and so end all connections to it.
        List<String> first = IntStream.range(0, 6)
                .mapToObj(id -> address(id < 5 ? STAYING : LEAVING, id))
                .toList();
        for (int id = 0; id < first.size(); id++) {
            start(id, first, credentials);
        }
        awaitSettled(admin);
        InternalPorts ports = new InternalPorts(
                new NodeConfig(3, first.stream().map(Addresses::parseOrNone).toList(), directory, LEAVING),
                credentials);
        Map<Port, Future<?>> ofLeaving = ports.keepOpen(InternalPorts.contextOf(credentials.folderOf(LEAVING)));
        Map<Port, Future<?>> ofStaying = ports.keepOpen(InternalPorts.contextOf(credentials.folderOf(STAYING)));

        RunningCluster.await(
                "the step",
                () -> admin.post("/v1/nodes/retire", "{\"ids\": [5]}").status() == 200);
        RunningCluster.await(
                "the end of its connections", () -> ofLeaving.values().stream().allMatch(Future::isDone));
        // An election may end a member's connection to ZooKeeper too.
        assertThat(List.of(ofStaying.get(Port.ENGINE), ofStaying.get(Port.BOOKIE)))
                .noneMatch(Future::isDone);
    }

    /** Both peers have moved away and back, and node 0 has its list from in between. To it they look like machines that have left. */
    @Test
    void anOldVoterHearsPeersThatHaveAllLeftAndReturned() throws IOException {
        Credentials credentials = new Credentials(directory.resolve("credentials"));
        credentials.issue(List.of(STAYING, LEAVING), List.of(), Duration.ofDays(365));
        List<String> first = List.of(address(STAYING, 0), address(LEAVING, 1), address(LEAVING, 2));
        NodeConfig peer = new NodeConfig(
                1,
                first.stream().map(Addresses::parseOrNone).toList(),
                directory,
                LEAVING,
                Optional.of(new NodeSecurity(credentials.folderOf(LEAVING), LEAVING).tls()));
        NodeList away = listOf(peer, 4, List.of(first.getFirst(), address(STAYING, 3), address(STAYING, 4)));
        NodeList back = listOf(peer, 8, first);
        UUID cluster = UUID.randomUUID();
        peer.identity().bind(cluster, "The test");
        start(0, first, credentials);
        var _ = listOfFirstNode(peer);
        nodes.removeFirst().process().destroyForcibly().onExit().join();
        new NodeListFile(directory.resolve("node-0")).write(away);
        start(0, first, credentials);
        assertThat(listOfFirstNode(peer)).contains(away);

        peer.known().adoptConfirmed(back);
        assertThat(listOfFirstNode(peer)).as("without a voter's word").contains(away);

        peer.known().adoptConfirmed(new Successions(tlsOf(credentials, STAYING), cluster).sign(away, back));

        assertThat(listOfFirstNode(peer).orElseThrow().version())
                .as("the version of the old voter's list")
                .isEqualTo(back.version());
    }

    /** To such a node it is just a host of its authority that is not in its list. */
    @Test
    void aStartingNodeOfARestoredClusterTakesNoListFromAHostThatHadLeftTheOriginal() throws IOException {
        Credentials credentials = new Credentials(directory.resolve("credentials"));
        credentials.issue(List.of(STAYING, LEAVING), List.of(), Duration.ofDays(365));
        List<String> first = List.of(address(STAYING, 0), address(STAYING, 1), address(STAYING, 2));
        NodeTls departed = tlsOf(credentials, LEAVING);
        NodeConfig caller = new NodeConfig(
                1, first.stream().map(Addresses::parseOrNone).toList(), directory, LEAVING, Optional.of(departed));
        UUID cluster = UUID.randomUUID();
        caller.identity().bind(cluster, "The test");
        NodeList claimed = listOf(caller, 2, List.of(first.get(0), address(LEAVING, 1), first.get(2)));
        caller.known()
                .adoptConfirmed(
                        new Successions(departed, cluster).sign(caller.known().list(), claimed));

        start(0, first, credentials);

        assertThat(listOfFirstNode(caller)).isEmpty();
    }

    private static NodeTls tlsOf(Credentials credentials, String host) throws IOException {
        return new NodeSecurity(credentials.folderOf(host), host).tls();
    }

    /** Tells whether a connection is left open after its handshake. */
    private boolean isTaken(SSLContext caller, int node, Port internal) throws IOException {
        int number = Addresses.parseOrNone(address(STAYING, node)).port(internal);
        try (SSLSocket socket = (SSLSocket) caller.getSocketFactory().createSocket(STAYING, number)) {
            socket.startHandshake();
            socket.setSoTimeout(1_500);
            return socket.getInputStream().read() >= 0;
        } catch (SocketTimeoutException _) {
            return true;
        } catch (SSLException | SocketException _) {
            return false;
        }
    }

    private static NodeList listOf(NodeConfig member, int version, List<String> addresses) {
        List<NodeList.Entry> entries = addresses.stream()
                .map(address -> new NodeList.Entry(Addresses.parseOrNone(address), NodeList.State.MEMBER))
                .toList();
        long cluster = member.known().list().cluster();
        return new NodeList(cluster, version, version / 2, entries, NodeList.Step.NONE, List.of(LEAVING));
    }

    /** Offers node 0 a peer's list, and returns the one that it then has. */
    private static Optional<NodeList> listOfFirstNode(NodeConfig peer) {
        List<Optional<NodeList>> answers = new ArrayList<>();
        RunningCluster.await("node 0's list", () -> {
            try {
                return answers.add(PeerCalls.exchangeLists(peer, 0, peer.nodes().getFirst())
                        .list());
            } catch (IOException _) {
                return false;
            }
        });
        return answers.getFirst();
    }

    private void replaceLast(Caller admin, List<String> addresses, Credentials credentials) throws IOException {
        String step = "{\"id\": 2, \"address\": \"" + addresses.getLast() + "\"}";
        RunningCluster.await(
                "the step", () -> admin.post("/v1/nodes/replace", step).status() == 200);
        start(2, addresses, credentials);
        awaitSettled(admin);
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
}
