package dev.windlass.cli;

import static dev.windlass.fixtures.Caller.BINARY;
import static dev.windlass.fixtures.Caller.binary;
import static dev.windlass.fixtures.Caller.parse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three nodes on the manual clock. Each test takes the windows from the first open one, and accounts of its own. */
class WindowsIT {
    private static final long MINUTE = 60_000;
    private static final int NODES = 3;

    private static RunningCluster cluster;
    private long window;
    private long start;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = RunningCluster.create(directory, NODES, "--clock", "manual");
        cluster.publish(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void findFirstOpenWindow() {
        window = cluster.get(0, "/v1/windows/latest").json().get("window").asLong() + 1;
        start = window * MINUTE;
    }

    @Test
    void aResentBatchKeepsItsVerdictAndCountsOnce() {
        String batch = "r1,r2,%d\nr2,r3,%d\nbad".formatted(start, start - 1);
        JsonNode verdict = cluster.send(0, "resent", batch);
        assertThat(verdict.get("accepted").asInt()).isOne();
        assertThat(cluster.send(1, "resent", batch)).isEqualTo(verdict);
        assertThat(cluster.publish(window).get("links").asInt()).isOne();

        assertThat(cluster.send(2, "resent", batch)).isEqualTo(verdict);
        assertThat(cluster.send(2, "another key", batch).get("accepted").asInt())
                .isZero();
        cluster.ask(1, node -> node.csv("resent", "r1,r9," + (start + MINUTE))).problem(422, "");
        assertThat(cluster.publish(window + 1).get("links").asInt()).isZero();
        assertThat(cluster.get(1, "/v1/accounts/r1").json().get("size").asInt()).isEqualTo(2);
    }

    @Test
    void idsStayApart() {
        List<String> ids = List.of("0", "-1", "" + Long.MIN_VALUE, "" + Long.MAX_VALUE, "Aa", "BB", "7", "007", "a/é%");
        cluster.send(
                0,
                "ids",
                ids.stream().map(id -> id + "," + id + "," + start + "\n").collect(Collectors.joining()));
        cluster.ask(
                        1,
                        node -> node.links(
                                "binary ids", BINARY, binary(7, 7, start, Long.MIN_VALUE, Long.MIN_VALUE, start)))
                .text();
        cluster.publish(window);

        assertThat(cluster.ask(2, node -> node.lookup(ids))
                        .json()
                        .get("results")
                        .valueStream()
                        .map(result -> result.get("label").asString() + " of " + result.get("size")))
                .containsExactlyElementsOf(ids.stream().map(id -> id + " of 1").toList());
    }

    /** At a millisecond for each, the wait for the last of them would run out many times over. */
    @Test
    void twoMillionEmptyWindowsArePublishedTogether() {
        cluster.send(0, "before the gap", "e2,e3," + start);
        JsonNode before = cluster.publish(window);
        long last = window + 2_000_000;
        JsonNode after = cluster.publish(last);
        cluster.send(1, "after the gap", "e1,e2," + (last + 1) * MINUTE);
        cluster.publish(last + 1);

        assertThat(after.get("links").asInt()).isZero();
        assertThat(after.get("accounts")).isEqualTo(before.get("accounts"));
        assertThat(cluster.get(2, "/v1/accounts/e3?window=" + (last - 1_000))
                        .json()
                        .get("label")
                        .asString())
                .isEqualTo("e2");
        assertThat(cluster.get(2, "/v1/accounts/e3").json().get("label").asString())
                .isEqualTo("e1");
        cluster.get(2, "/v1/windows/" + (window + 1)).problem(410, "");
    }

    @Test
    void badRequestsLoseNothing() throws IOException {
        cluster.send(0, "good", "b1,b2," + start);
        String body = "b2,b3," + start + "\n";
        assertThat(cluster.node(0)
                        .raw("POST /v1/links HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\n"
                                + "Idempotency-Key: cut\r\nContent-Length: 1000\r\n\r\n" + body))
                .startsWith("HTTP/1.1 400");
        cluster.node(1)
                .links("short", BINARY, Arrays.copyOf(binary(-5, -6, start), 30))
                .problem(400, "cut");
        cluster.node(2).csv("large", body.repeat(3_000_000)).problem(413, "16 MiB");
        cluster.send(0, "cut", "b2,b4," + start);
        cluster.publish(window);

        assertThat(cluster.get(1, "/v1/windows/" + window + "/links").rowsUnder("src,dst,time,kind"))
                .containsExactlyInAnyOrder("b1,b2," + start + ",", "b2,b4," + start + ",");
    }

    /** The bodies that arrive together add up to more than the node's whole heap. */
    @Test
    void overloadIsRefusedAndEveryAcceptedLinkCountsOnce() {
        int links = (16 << 20) / 24;
        long[] triples = new long[3 * links];
        Arrays.setAll(triples, i -> i % 3 == 2 ? start : 1_000 + i % 1_000);
        byte[] body = binary(triples);

        List<CompletableFuture<Answer>> calls = IntStream.range(0, 64)
                .mapToObj(i -> CompletableFuture.supplyAsync(
                        () -> cluster.node(0).links("flood-" + i, BINARY, body), Thread::startVirtualThread))
                .toList();
        List<Integer> statuses =
                calls.stream().map(call -> call.join().status()).toList();

        assertThat(statuses).contains(429).isSubsetOf(200, 429, 503);
        // A 429 or 503 leaves the verdict open. If the window has more than the 200s explain, all are asked again.
        long published = cluster.publish(window).get("links").asLong();
        long accepted = IntStream.range(0, calls.size())
                .filter(i -> statuses.get(i) == 200 || published > (long) links * Collections.frequency(statuses, 200))
                .mapToLong(i -> cluster.ask(1, node -> node.links("flood-" + i, BINARY, body))
                        .json()
                        .get("accepted")
                        .asLong())
                .sum();
        assertThat(published).isEqualTo(accepted);
        assertThat(cluster.send(0, "after the flood", "o1,o2," + (start + MINUTE)))
                .isEqualTo(parse("{\"accepted\":1,\"rejected\":[]}"));
        cluster.publish(window + 1);
    }
}
