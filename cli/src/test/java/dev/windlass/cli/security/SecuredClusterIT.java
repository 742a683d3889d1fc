package dev.windlass.cli.security;

import static dev.windlass.fixtures.RunningCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Login;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.server.security.Secrets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the users of a secured cluster of five processes can and cannot do. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecuredClusterIT {
    private static final int NODES = 5;

    @TempDir
    private static Path directory;

    private static RunningCluster cluster;
    private static Map<String, String> secretByRole;

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.create(directory, NODES, "--secure", "--clock", "manual");
        secretByRole = Map.of(
                "read", firstToken("read"), "ingest", firstToken("ingest"), "admin", create("only-admin", "admin"));
        cluster.send(0, "first", "7,card:9,1000\ncard:9,3,2000\n");
        cluster.publish(0);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /v1/accounts/7, read",
        "POST, /v1/lookup, read",
        "GET, /v1/labels, read",
        "GET, /v1/windows/0/links, read",
        "GET, /v1/accepted-links?window=0, read",
        "GET, /v1/windows/0/merges, read",
        "GET, /v1/components?by=size, read",
        "GET, /v1/components/7/members, read",
        "GET, /v1/components/7/history, read",
        "GET, /v1/path?from=7&to=3, read",
        "GET, /v1/stores/none, read",
        "POST, /v1/links, ingest",
        "POST, /v1/records, ingest",
        "POST, /v1/watermark, ingest admin",
        "POST, /v1/writers/feed, ingest",
        "DELETE, /v1/writers/feed, ingest admin",
        "POST, /v1/replay, admin",
        "GET, /v1/keys/first, ingest",
        "GET, /v1/removals, ingest",
        "GET, /v1/retractions/r-0-0, read admin",
        "GET, /v1/keys/a/retraction, read admin",
        "POST, /v1/holds/feed, ingest",
        "DELETE, /v1/holds/feed, ingest",
        "POST, /v1/clock, admin",
        "POST, /v1/job/resume, admin",
        "POST, /v1/nodes/add, admin",
        "POST, /v1/nodes/retire, admin",
        "POST, /v1/nodes/replace, admin",
        "POST, /v1/nodes/cancel, admin",
        "POST, /v1/nodes/restart, admin",
        "GET, /v1/nodes, read ingest admin",
        "GET, /v1/tokens, admin",
        "POST, /v1/tokens/mine, admin",
        "POST, /v1/tokens/none/revoke, admin",
        "GET, /v1/status, read ingest admin",
        "GET, /v1/windows/0, read ingest admin",
        "GET, /metrics, read ingest admin"
    })
    void eachRoleCanDoOnlyItsPart(String method, String path, String allowed) {
        Caller.Answer anonymous = call(null, method, path);
        anonymous.problem(401, "needs a token");
        assertThat(anonymous.header("WWW-Authenticate")).isEqualTo("Bearer");
        call(Secrets.create(), method, path).problem(401, "not known");

        secretByRole.forEach((role, secret) -> {
            if (allowed.contains(role)) {
                // The calls that change something have no body, so they get past the guard and no further.
                assertThat(call(secret, method, path).status()).as(role).isNotIn(401, 403, 500);
            } else {
                call(secret, method, path).problem(403, "needs the role " + allowed.replace(" ", " or "));
            }
        });
    }

    @Test
    void theConsoleNeedsNoTokenButPlainHttpGetsNothing() {
        Caller node = cluster.node(0);
        assertThat(node.as(null).get("/").text()).contains("<html");
        await("a node that serves", () -> node.as(null).get("/health").status() == 200);
        node.send(node.request("/v1/status").header("Origin", "https://127.0.0.1:" + node.port()))
                .text();

        new Caller(node.port(), new Login(firstToken("read"), null))
                .get("/v1/accounts/7")
                .problem(400, "https://");
    }

    @Test
    void aRevokedTokenIsRefusedEverywhereAndItsStreamEnds() throws IOException {
        String secret =
                windlass("token", "create", "ann", "--roles=read").output().strip();
        for (int id = 0; id < NODES; id++) {
            cluster.ask(id, node -> node.as(secret).get("/v1/accounts/7")).text();
        }
        assertThat(windlass("token", "list").output())
                .containsPattern("ann +read")
                .doesNotContain(secret);
        Caller listener = cluster.node(3).as(secret);
        try (Stream<String> events = listener.send(listener.request("/v1/events"), BodyHandlers.ofLines())
                .body()) {
            windlass("token", "revoke", "ann").output();

            for (int id = 0; id < NODES; id++) {
                Caller node = cluster.node(id).as(secret);
                await("the revocation", () -> node.get("/v1/accounts/7").status() == 401);
            }
            cluster.publish(1);
            assertThatThrownBy(() -> events.anyMatch(line -> line.startsWith("data:")))
                    .isInstanceOf(UncheckedIOException.class);
        }
        assertThat(directory.resolve("data/node-2/audit/read.jsonl"))
                .content()
                .containsPattern("\"token\":\"ann\".*\"/v1/accounts/7\",\"status\":200");
        assertThat(directory.resolve("data/node-0/audit/admin.jsonl"))
                .content()
                .containsPattern("\"token\":\"first-admin\".*\"/v1/tokens/ann/revoke\",\"status\":200");
        assertNoNodeHolds(List.of(secret, firstToken("admin"), firstToken("read")));
    }

    /** Such a body may take an hour, and its sender may choose the links after the revocation. */
    @Test
    void aBodyThatEndsAfterItsTokenWasRevokedChangesNothing() throws IOException {
        String secret =
                windlass("token", "create", "slow", "--roles=ingest").output().strip();
        cluster.ask(0, node -> node.as(secret).get("/v1/status")).text();
        Caller sender = cluster.node(0).as(secret);
        byte[] blanks = "\n".repeat(4_096).getBytes(StandardCharsets.UTF_8);
        AtomicBoolean revoked = new AtomicBoolean();
        CountDownLatch begun = new CountDownLatch(1);
        Iterable<byte[]> body = () -> Stream.concat(
                        Stream.generate(() -> {
                                    begun.countDown();
                                    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                                    return blanks;
                                })
                                .takeWhile(_ -> !revoked.get()),
                        Stream.of("1,2,0\n".getBytes(StandardCharsets.UTF_8)))
                .iterator();
        // On two cores the common pool has one thread, which the wait for a command's exit needs.
        var reply = CompletableFuture.supplyAsync(
                () -> sender.send(sender.request("/v1/links")
                        .timeout(Duration.ofMinutes(3))
                        .header("Content-Type", "text/csv")
                        .POST(BodyPublishers.ofByteArrays(body))),
                Thread.ofPlatform().daemon()::start);
        await("the upload", () -> begun.getCount() == 0);

        windlass("token", "revoke", "slow").output();
        await("the revocation", () -> sender.get("/v1/status").status() == 401);
        revoked.set(true);

        reply.join().problem(401, "revoked");
    }

    @Test
    void aTokenThatIsSentToAnInternalPortIsNotLogged() throws IOException {
        String secret = firstToken("read");
        for (Port port : List.of(Port.ENGINE, Port.BOOT_GATE, Port.BOOKIE, Port.ZOOKEEPER_CLIENT)) {
            int number = NodeConfig.onLoopback(0, NODES, cluster.port(), directory)
                    .nodes()
                    .get(4)
                    .port(port);
            try (Socket socket =
                    new Caller(number).open("GET / HTTP/1.1\r\nAuthorization: Bearer " + secret + "\r\n\r\n")) {
                socket.getInputStream().readAllBytes();
            } catch (SocketException _) {
                // A reset is as good as a close.
            }
        }

        assertNoNodeHolds(List.of(secret, HexFormat.of().formatHex(secret.getBytes(StandardCharsets.UTF_8))));
    }

    @Test
    void aChangeByATokenThatMayNotReadIsNotReportedAsRefused() throws IOException {
        String secret = create("operator", "admin");

        assertThat(windlassAs(secret, "deny-list", "--add", "card:junk").output())
                .isEmpty();
        assertThat(call(secretByRole.get("read"), "GET", "/v1/deny-list").json().toString())
                .contains("card:junk");
    }

    @Test
    void aCommandThatDoesNotTrustTheClusterSaysSo() throws IOException {
        assertThat(Launch.start(directory, "status", "--url=https://127.0.0.1:" + cluster.port())
                        .failure())
                .contains("is not trusted", "WINDLASS_CA");
    }

    @Test
    void everyInternalPortServesOnlyTheClustersCertificates() throws IOException {
        new InternalPorts(cluster, NODES).checkAll(cluster);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void windowsGoOnWithoutTheLeadersAndAWipedVoterRejoins() throws IOException, InterruptedException {
        int leader = new InternalPorts(cluster, NODES).findZooKeeperLeader();
        replace(leader, 2);
        int coordinator = cluster.get(0, "/v1/status").json().get("coordinator").asInt();
        replace(coordinator, 3);
    }

    /** Kills a node, publishes a window without it, and brings it back on an empty disk. */
    private static void replace(int victim, long window) throws IOException, InterruptedException {
        int other = (victim + 1) % NODES;
        await(
                "all copies",
                () -> cluster.get(other, "/v1/status")
                        .json()
                        .get("fully_replicated")
                        .asBoolean());
        Path pidFile = directory.resolve("data/run/node-" + victim + ".pid");
        ProcessHandle process = ProcessHandle.of(
                        Long.parseLong(Files.readString(pidFile).strip()))
                .orElseThrow();
        process.destroyForcibly();
        process.onExit().join();

        cluster.send(other, "in-" + window, "7,new:%d,%d\n".formatted(window, window * 60_000));
        cluster.ask(other, node -> node.watermark((window + 1) * 60_000)).text();
        cluster.get(other, "/v1/windows/" + window + "?wait=1m").text();

        Files.move(directory.resolve("data/node-" + victim), directory.resolve("lost-in-" + window));
        new ProcessBuilder(cluster.entry(victim)
                        .get("command")
                        .valueStream()
                        .map(word -> word.asString())
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("restart-" + window + ".txt").toFile())
                .start();
        assertThat(cluster.get(victim, "/v1/accounts/new:" + window)
                        .json()
                        .get("label")
                        .asString())
                .isEqualTo("3");
    }

    private static void assertNoNodeHolds(List<String> secrets) throws IOException {
        List<Path> read = new ArrayList<>();
        Files.walkFileTree(directory.resolve("data"), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                String name = file.toString();
                if (!name.endsWith(".token") && name.matches(".*/(logs|audit|metadata|credentials)/.*|.*\\.json")) {
                    try {
                        String text = Files.readString(file, StandardCharsets.ISO_8859_1);
                        read.add(file);
                        assertThat(secrets.stream().anyMatch(text::contains))
                                .as(name)
                                .isFalse();
                    } catch (IOException e) {
                        return visitFileFailed(file, e);
                    }
                }
                return FileVisitResult.CONTINUE;
            }

            // Running nodes keep renaming the empty files that mark how far they have come.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
        assertThat(read).isNotEmpty();
    }

    private static Caller.Answer call(String secret, String method, String path) {
        return cluster.ask(1, node -> node.as(secret).send(node.request(path).method(method, BodyPublishers.noBody())));
    }

    private static String create(String name, String roles) {
        return cluster.ask(0, node -> node.post("/v1/tokens/" + name + "?roles=" + roles, ""))
                .json()
                .get("token")
                .asString();
    }

    private static Launch windlass(Object... arguments) throws IOException {
        return windlassAs(firstToken("admin"), arguments);
    }

    private static Launch windlassAs(String token, Object... arguments) throws IOException {
        Map<String, String> environment = Map.of(
                "WINDLASS_URL",
                "https://127.0.0.1:" + cluster.port(),
                "WINDLASS_CA",
                "data/credentials/ca.pem",
                "WINDLASS_TOKEN",
                token);
        return Launch.startWith(environment, Launch.LAUNCHER, directory, arguments);
    }

    private static String firstToken(String role) {
        try {
            return Files.readString(directory.resolve("data/credentials/" + role + ".token"))
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
