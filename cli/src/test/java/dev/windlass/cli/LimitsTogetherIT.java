package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The longest kinds, the most tags and large retractions, on one node with little heap. */
class LimitsTogetherIT {
    private static final long WINDOW_MILLIS = 60_000;
    private static final int BATCH_LINKS = 20_000;
    private static final int TAGS = 64;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private long window;

    @Test
    void linksWithKindsOfTheirOwnAreStoredRetractedAndRebuiltOnManyPartitions() throws IOException {
        Random random = new Random(1);
        try (RunningCluster cluster = start("450m", 24)) {
            for (int round = 0; round < 10; round++) {
                send(
                        cluster,
                        80_000,
                        link -> (link % 2 == 0 ? 0 : 1 + random.nextInt(200_000)) + "," + (1 + random.nextInt(200_000)),
                        _ -> "%064x".formatted(random.nextLong()));
                cluster.publish(window++);
            }
            post(cluster, "/v1/retractions", Map.of("accounts", List.of(0)));
            post(
                    cluster,
                    "/v1/retractions",
                    Map.of("seen", Map.of("to", window * WINDOW_MILLIS), "reason", "r".repeat(2_000)));

            JsonNode last = cluster.publish(window++);
            for (int applied = 0;
                    applied < 2;
                    applied += last.get("retractions").asInt()) {
                assertThat(window).isLessThan(1_000);
                last = cluster.publish(window++);
            }

            assertThat(last.get("components").asLong())
                    .isEqualTo(last.get("accounts").asLong());
            assertThat(cluster.get(0, "/v1/accounts/0").status()).isEqualTo(404);
        }
    }

    @Test
    void accountsWithAllTagsAreJoinedAndLookedUp() throws IOException {
        List<Integer> accounts = IntStream.range(0, 200_000).boxed().toList();
        try (RunningCluster cluster = start("700m", 8)) {
            for (List<Integer> half : List.of(accounts.subList(0, 100_000), accounts.subList(100_000, 200_000))) {
                IntStream.range(0, TAGS)
                        .forEach(tag -> post(cluster, "/v1/tags/t" + tag + "/add", Map.of("accounts", half)));
            }
            cluster.publish(window++);
            send(cluster, accounts.size() / 2, link -> 2 * link + "," + (2 * link + 1), _ -> "");
            cluster.publish(1_400);
            assertThat(cluster.get(0, "/v1/accounts/7").json().get("tags").values())
                    .hasSize(TAGS)
                    .allMatch(count -> count.asInt() == 2);

            List<Map<String, Long>> queries = accounts.stream()
                    .limit(22_000)
                    .map(account -> Map.of("account", (long) account, "before", (2 + account / 16) * WINDOW_MILLIS))
                    .toList();
            assertThat(post(cluster, "/v1/lookup-each", Map.of("queries", queries))
                            .get("results")
                            .values())
                    .hasSize(queries.size())
                    .allMatch(result -> result.get("tags").size() == TAGS);
            assertThat(cluster.ask(0, node -> node.lookup(accounts.subList(0, 60_000)))
                            .status())
                    .isEqualTo(200);
        }
    }

    private RunningCluster start(String memory, int partitions) throws IOException {
        return RunningCluster.createWith(
                Map.of("WINDLASS_JAVA_OPTS", "-XX:ActiveProcessorCount=4"),
                directory,
                1,
                "--memory",
                memory,
                "--clock",
                "manual",
                "--partitions",
                String.valueOf(partitions));
    }

    private void send(RunningCluster cluster, int links, IntFunction<String> ends, IntFunction<String> kinds) {
        for (int from = 0; from < links; from += BATCH_LINKS) {
            cluster.send(
                    0,
                    window + "-" + from,
                    IntStream.range(from, Math.min(links, from + BATCH_LINKS))
                            .mapToObj(link -> ends.apply(link) + "," + window * WINDOW_MILLIS + "," + kinds.apply(link))
                            .collect(Collectors.joining("\n")));
        }
    }

    private static JsonNode post(RunningCluster cluster, String path, Map<String, ?> body) {
        Caller.Answer answer = cluster.ask(0, node -> node.post(path, Caller.toJson(body)));
        assertThat(answer.status()).isIn(200, 202);
        return Caller.parse(answer.response().body());
    }
}
