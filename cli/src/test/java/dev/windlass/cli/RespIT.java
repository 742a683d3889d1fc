package dev.windlass.cli;

import static dev.windlass.fixtures.Caller.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.LatestAccounts;
import dev.windlass.client.Login;
import dev.windlass.client.LookupPipeline;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader.Account;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** Looks up by the Redis protocol on real nodes, with an unchanged Jedis and with the project's own client. */
class RespIT {
    private static final String HOST = "127.0.0.1";
    private static final int RESP_OFFSET = 7;
    private static final int PAIRS = 500;
    private static final Duration DEADLINE = Duration.ofMinutes(1);

    @TempDir
    private Path folder;

    @Test
    void anyNodeAnswersAsHttpDoesAndTheClientLeavesOneThatFails() throws IOException, InterruptedException {
        try (RunningCluster cluster = RunningCluster.create(folder, 3, "--clock", "manual")) {
            try (Jedis early = new Jedis(HOST, cluster.port() + RESP_OFFSET)) {
                assertThatThrownBy(() -> early.get("1")).hasMessageStartingWith("TRYAGAIN");
            }
            cluster.ask(0, node -> node.post("/v1/tags/fraud/add", "{\"accounts\": [7]}"))
                    .text();
            cluster.send(0, "links", pairs() + "\"é,\"\"x\",7,0\n");
            cluster.publish(0);

            for (int node = 0; node < 3; node++) {
                assertAnswersAsHttp(cluster, node, node == 0 ? RedisProtocol.RESP3 : RedisProtocol.RESP2);
            }
            assertLeavesFailedNodes(cluster);
        }
    }

    private static void assertAnswersAsHttp(RunningCluster cluster, int node, RedisProtocol protocol) {
        var config = DefaultJedisClientConfig.builder().protocol(protocol).timeoutMillis(60_000);
        try (Jedis redis = new Jedis(new HostAndPort(HOST, cluster.port() + 10 * node + RESP_OFFSET), config.build())) {
            List<String> found = redis.mget("7", "007", "é,\"x");
            assertThat(parse(found.getFirst()))
                    .isEqualTo(cluster.get(node, "/v1/accounts/7").json());
            assertThat(found.get(1)).isNull();
            assertThat(parse(found.getLast()))
                    .isEqualTo(cluster.get(node, "/v1/accounts/%C3%A9%2C%22x").json());
            assertThatThrownBy(() -> redis.mget("7", "")).hasMessage("ERR An account id is empty");
            assertThatThrownBy(() -> redis.get(new byte[] {-1})).hasMessageContaining("not valid UTF-8");

            Pipeline pipeline = redis.pipelined();
            List<Response<String>> replies = IntStream.range(0, PAIRS)
                    .mapToObj(pair -> pipeline.get("card:" + pair))
                    .toList();
            pipeline.sync();
            assertThat(replies)
                    .map(reply -> parse(reply.get()).get("label").asInt())
                    .isEqualTo(IntStream.range(0, PAIRS).boxed().toList());
        }
    }

    private static void assertLeavesFailedNodes(RunningCluster cluster) throws IOException, InterruptedException {
        RunningCluster.await(
                "all copies",
                () -> cluster.get(0, "/v1/status")
                        .json()
                        .get("fully_replicated")
                        .asBoolean());
        List<URI> urls = IntStream.range(0, 3)
                .mapToObj(node -> URI.create("http://" + HOST + ":" + (cluster.port() + 10 * node)))
                .toList();
        for (String signal : List.of("STOP", "KILL")) {
            try (LookupPipeline lookups = new LookupPipeline(() -> urls, Login.NONE)) {
                assertAllAnswered(lookups);
                cluster.signal(0, signal);
                assertAllAnswered(lookups);
            }
            if (signal.equals("STOP")) {
                cluster.signal(0, "CONT");
            }
        }
    }

    private static void assertAllAnswered(LookupPipeline lookups) {
        List<CompletableFuture<LatestAccounts>> answers = IntStream.range(8, PAIRS)
                .mapToObj(pair -> lookups.lookUp(List.of("nobody", "card:" + pair), DEADLINE))
                .toList();
        for (int pair = 8; pair < PAIRS; pair++) {
            assertThat(answers.get(pair - 8).join())
                    .isEqualTo(new LatestAccounts(
                            0L, List.of(new Account("nobody", null, 0), new Account("card:" + pair, "" + pair, 2))));
        }
    }

    @Test
    void aSecuredClusterTakesOnlyTlsAndValidTokensAndRecordsEachId() throws IOException {
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--secure", "--clock", "manual")) {
            cluster.send(0, "links", pairs());
            cluster.publish(0);
            String scorer = newToken(cluster, "scorer", "read");
            String loader = newToken(cluster, "loader", "ingest");
            HostAndPort address = new HostAndPort(HOST, cluster.port() + RESP_OFFSET);
            var tls = DefaultJedisClientConfig.builder()
                    .ssl(true)
                    .sslSocketFactory(cluster.login().tls().getSocketFactory())
                    .timeoutMillis(60_000);
            String[] many =
                    IntStream.range(0, PAIRS).mapToObj(pair -> "card:" + pair).toArray(String[]::new);

            try (Jedis plain = new Jedis(address);
                    Jedis redis = new Jedis(address, tls.build())) {
                assertThatThrownBy(() -> plain.auth(scorer)).isInstanceOf(JedisConnectionException.class);
                assertThatThrownBy(() -> redis.get("7")).hasMessageStartingWith("NOAUTH");
                assertThatThrownBy(redis::ping).hasMessageStartingWith("NOAUTH");
                assertThatThrownBy(() -> redis.auth("guess")).hasMessageStartingWith("WRONGPASS");
                assertThatThrownBy(() -> redis.auth(loader)).hasMessageStartingWith("NOPERM");
                assertThatThrownBy(() -> redis.get("7")).hasMessageStartingWith("NOAUTH");

                redis.auth("anybody", scorer);
                assertThat(redis.mget(many)).doesNotContainNull();
                assertOwnClient(cluster, scorer, loader);

                cluster.node(0).post("/v1/tokens/scorer/revoke", "{}").text();
                assertThatThrownBy(() -> redis.get("7"))
                        .isInstanceOf(JedisDataException.class)
                        .hasMessageStartingWith("NOAUTH");
            }
            assertThat(folder.resolve("data/node-0/audit/read.jsonl"))
                    .content()
                    .containsPattern("\"token\":\"scorer\".*\"MGET\".*card:0.*card:499")
                    .doesNotContain(scorer);
            assertThat(folder.resolve("data/node-0/audit/refused.jsonl"))
                    .content()
                    .containsPattern("\"token\":\"loader\".*\"AUTH\".*403")
                    .doesNotContain(loader);
        }
    }

    private static void assertOwnClient(RunningCluster cluster, String reader, String other) {
        List<URI> urls = List.of(URI.create("https://" + HOST + ":" + cluster.port()));
        try (WindlassClient client = new WindlassClient(urls, optionsFor(cluster, reader))) {
            assertThat(client.lookupAsync(List.of("card:7"), DEADLINE).join())
                    .isEqualTo(new LatestAccounts(0L, List.of(new Account("card:7", "7", 2))));
        }
        Map.of(other, 403, "guess", 401).forEach((token, status) -> {
            try (WindlassClient client = new WindlassClient(urls, optionsFor(cluster, token))) {
                assertThatThrownBy(client.lookupAsync(List.of("7"), DEADLINE)::join)
                        .cause()
                        .isInstanceOfSatisfying(
                                WindlassException.class,
                                e -> assertThat(e.status()).isEqualTo(status));
            }
        });
    }

    @Test
    void aNodeCanDoWithoutThePort() throws IOException {
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual", "--resp", "off")) {
            cluster.publish(0);

            assertThatThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), cluster.port() + RESP_OFFSET).close())
                    .isInstanceOf(ConnectException.class);
        }
    }

    private static ClientOptions optionsFor(RunningCluster cluster, String token) {
        return ClientOptions.defaults()
                .withLogin(new Login(token, cluster.login().tls()));
    }

    private static String newToken(RunningCluster cluster, String name, String role) {
        return cluster.node(0)
                .post("/v1/tokens/" + name + "?roles=" + role, "{}")
                .json()
                .get("token")
                .asString();
    }

    private static String pairs() {
        return IntStream.range(0, PAIRS)
                .mapToObj(pair -> pair + ",card:" + pair + ",0\n")
                .collect(Collectors.joining());
    }
}
