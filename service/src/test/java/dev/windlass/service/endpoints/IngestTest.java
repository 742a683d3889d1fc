package dev.windlass.service.endpoints;

import static dev.windlass.fixtures.Caller.BINARY;
import static dev.windlass.fixtures.Caller.CSV;
import static dev.windlass.fixtures.Caller.JSON_LINES;
import static dev.windlass.fixtures.Caller.binary;
import static dev.windlass.fixtures.Caller.parse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.server.input.Encoding;
import dev.windlass.service.links.LinkBodies;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class IngestTest extends ServedInMemory {
    private static final int MAX_BODY_BYTES = 16 << 20;

    @Test
    void allEncodingsNameTheSameAccounts() {
        node.links("a", BINARY, binary(1, 2, 10)).text();
        node.links("b", "Text/CSV; charset=utf-8", "src,dst,time\n2,3,20".getBytes(UTF_8))
                .text();
        String lines = "{\"src\":\"3\",\"dst\":4,\"time\":\"1970-01-01T00:00:01Z\",\"kind\":\"card\"}";
        node.links("c", JSON_LINES, lines.getBytes(UTF_8)).text();
        node.watermark(MINUTE).text();

        assertThat(node.get("/v1/accounts/4").json())
                .isEqualTo(parse(
                        "{\"window\":0,\"as_of\":60000,\"account\":\"4\",\"label\":\"1\",\"size\":4,\"tags\":{}}"));
        assertThat(node.get("/v1/windows/0/links").rowsUnder("src,dst,time,kind"))
                .containsExactlyInAnyOrder("1,2,10,", "2,3,20,", "3,4,1000,card");
    }

    @Test
    void restampsNoTimeBefore1970() {
        node.watermark(2 * MINUTE).text();

        JsonNode reply = withLate("restamp", "k", "a,b,-1\nbad\n3,4,5\n5,6,-9000000\nc,d,6\n")
                .json();

        assertThat(reply.get("restamped").findValuesAsString("index")).containsExactly("2", "4");
        assertThat(reply.get("rejected").findValuesAsString("index")).containsExactly("0", "1", "3");
        assertThat(reply.at("/rejected/2/detail").asString()).contains("before 1970");
        node.watermark(3 * MINUTE).text();
        assertThat(node.get("/v1/windows/2/links").rowsUnder("src,dst,time,kind"))
                .containsExactlyInAnyOrder("3,4,120000,", "c,d,120000,");
    }

    @Test
    void restampsLateLinksOnRequestAndTellsARetryTheSameTimes() {
        node.post("/v1/deny-list/add", "{\"accounts\": [\"junk\"]}").text();
        node.watermark(2 * MINUTE).text();
        String body = "bad\n1,2,5,card\njunk,2,5\n3,4,120001\n5,6,9000000\n7,8,119999\n";

        JsonNode reply = withLate("restamp", "k", body).json();
        node.watermark(5 * MINUTE).text();

        assertThat(reply.get("accepted").asInt()).isEqualTo(3);
        assertThat(reply.get("restamped"))
                .isEqualTo(parse("[{\"index\": 1, \"time\": 120000}, {\"index\": 5, \"time\": 120000}]"));
        assertThat(reply.get("rejected").findValuesAsString("reason")).containsExactly("invalid", "denied", "future");
        assertThat(withLate("restamp", "k", body).json()).isEqualTo(reply);
        assertThat(node.get("/v1/windows/2/links").rowsUnder("src,dst,time,kind"))
                .containsExactlyInAnyOrder("1,2,120000,card", "3,4,120001,", "7,8,120000,");
        node.csv("k", body).problem(422, "another request");
        withLate("keep", "other", body).problem(400, "restamp");
    }

    @Test
    void givesEachLinkItsVerdictInOrder() {
        node.watermark(MINUTE).text();
        String body = "src,dst,time\nbad\n1,2,59999\n1,2,60000\n,2,60000\n1,2,600000\n1,2,599999\n1,2,x\n";

        JsonNode reply = node.csv("k", body).json();

        assertThat(reply.get("accepted").asInt()).isEqualTo(2);
        assertThat(reply.get("rejected")
                        .valueStream()
                        .map(link ->
                                link.get("index") + " " + link.get("reason").asString()))
                .containsExactly("0 invalid", "1 late", "3 invalid", "4 future", "6 invalid");
        assertThat(reply.at("/rejected/2/detail").asString()).isEqualTo("src is empty");
        node.watermark(20 * MINUTE).text();
        assertThat(node.csv("k", body).json()).isEqualTo(reply);
    }

    @Test
    void aKeyBelongsToOneBodyAndOneEncoding() {
        byte[] body = "1234567,1234567,1234567\n".getBytes(UTF_8);
        node.links("k", CSV, body).text();

        node.csv("k", "1,2,3").problem(422, "another request");
        node.links("k", BINARY, body).problem(422, "another request");
    }

    @Test
    void aVerdictOfTheFirstReleasesIsRepeatedOnlyForABodyThatTheyReadAlike() {
        engine.storedReading = _ -> Verdict.READING_OF_FIRST_RELEASES;
        String json = "application/x-ndjson";
        String link = "{\"src\": 1, \"dst\": 2, \"time\": 3";

        assertThat(node.csv("csv", "a,b,3").json().get("accepted").asInt()).isOne();
        assertThat(node.links("json", json, (link + "}").getBytes(UTF_8))
                        .json()
                        .get("accepted")
                        .asInt())
                .isOne();
        node.links("nan", json, (link + ", \"score\": NaN}").getBytes(UTF_8)).problem(500, "earlier release");
        node.links("op", json, (link + ", \"op\": \"d\"}").getBytes(UTF_8)).problem(500, "earlier release");
        node.csv("fraction", "a,b,1970-01-01T00:00:03.0000000001Z").problem(500, "earlier release");
    }

    @Test
    void aVerdictIsNotRepeatedOnceOtherLinksOfItsBatchAreInvalid() {
        int secondIsInvalid =
                LinkBodies.decode(Encoding.CSV, "1,2,3\n,2,3".getBytes(UTF_8)).reading();
        engine.storedReading = _ -> secondIsInvalid;

        assertThat(node.csv("same", "4,5,6\n,5,6").json().get("accepted").asInt())
                .isOne();
        node.csv("none", "4,5,6\n4,5,6").problem(500, "earlier release");
        node.csv("other", "4,,6\n4,5,6").problem(500, "earlier release");
    }

    @Test
    void makesUpAKeyAndTakesChunks() {
        byte[] body = "1,2,3\n".repeat(200_000).getBytes(UTF_8);
        var request = node.request("/v1/links")
                .header("Content-Type", CSV)
                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)));

        assertThat(node.send(request).header("Idempotency-Key"))
                .isNotEqualTo(node.send(request).header("Idempotency-Key"));
        node.watermark(MINUTE).text();
        assertThat(node.get("/v1/windows/0").json().get("links").asInt()).isEqualTo(400_000);
    }

    @Test
    void untilWidensTheHorizon() {
        Answer answer = node.send(node.request("/v1/links?until=6000001")
                .header("Content-Type", CSV)
                .POST(BodyPublishers.ofString("1,2,6000000\n1,2,6000001")));

        assertThat(answer.json())
                .isEqualTo(parse("{\"accepted\":1,\"rejected\":[{\"index\":1,\"reason\":\"future\"}]}"));
    }

    @Test
    void untilLetsInNoTimeInMicroseconds() {
        Answer answer = node.send(node.request("/v1/links?until=" + Long.MAX_VALUE)
                .header("Content-Type", CSV)
                .POST(BodyPublishers.ofString("1,2,9999-12-31T23:59:59Z\n1,2,1700000000000000")));

        assertThat(answer.json())
                .isEqualTo(parse("{\"accepted\":1,\"rejected\":[{\"index\":1,\"reason\":\"future\"}]}"));
    }

    @Test
    void aRefusedRequestAddsNothing() {
        node.links("a", "text/plain", new byte[0]).problem(415, "text/csv");
        node.links("b", BINARY, new byte[25]).problem(400, "cut");
        node.csv("c", "1,2,3\n\"4,5,6\n").problem(400, "never closed");
        node.csv("d".repeat(129), "1,2,3").problem(400, "Idempotency-Key");
        node.csv("e", "1,2,3\n" + "x\n".repeat(100_001)).problem(400, "The first is link 1");
        node.csv("f", "a,b,1\n".repeat(MAX_BODY_BYTES / 6)).problem(413, "too many links");
        node.links("g", BINARY, new byte[MAX_BODY_BYTES + 8]).problem(413, "16 MiB");
        var chunked = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[MAX_BODY_BYTES + 8]));
        node.send(node.request("/v1/links").header("Content-Type", BINARY).POST(chunked))
                .problem(413, "16 MiB");
        node.watermark(MINUTE).text();

        assertThat(node.get("/v1/windows/0").json().get("links").asInt()).isZero();
    }

    @Test
    void takesABodyOfExactlyTheLimit() {
        assertThat(node.csv("k", "1,22,33\n".repeat(MAX_BODY_BYTES / 8))
                        .json()
                        .get("accepted")
                        .asInt())
                .isEqualTo(MAX_BODY_BYTES / 8);
    }

    @Test
    void passesOnTheEnginesRefusals() {
        engine.beforeSubmit = () -> {
            throw new EngineException(EngineException.Reason.OVERLOADED, "Too much is waiting");
        };
        node.csv("k", "1,2,3").problem(429, "Too much is waiting");
        node.post("/v1/clock", "{\"mode\":\"wall\"}").problem(503, "no wall clock");
    }

    @Test
    void refusesWhileItsMemoryIsInUseAndStillReads() {
        publish(0, "1,2,3");
        CompletableFuture<Void> entered = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        engine.beforeSubmit = () -> {
            entered.complete(null);
            released.join();
        };
        byte[] large = new byte[MAX_BODY_BYTES / 24 * 24];
        var held = CompletableFuture.supplyAsync(() -> node.links("held", BINARY, large), Thread::startVirtualThread);
        entered.join();

        try (Reservation others = memory.open(Use.BATCHES)) {
            others.resize(memory.limitBytes(Use.BATCHES) - 3L * large.length);
            IntStream.range(0, 5)
                    .mapToObj(_ -> CompletableFuture.runAsync(
                            () -> node.links("next", BINARY, large).problem(429, "memory for batches of links"),
                            Thread::startVirtualThread))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(engine.pushBacks).hasValue(5);
            node.lookup(List.of(1)).text();
            node.get("/v1/status").text();
        }

        released.complete(null);
        held.join().text();
        node.links("next", BINARY, large).text();
    }

    @Test
    void sendersThatStallDoNotKeepOthersOut() throws Exception {
        List<Socket> stalled = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            stalled.add(node.open("POST /v1/links HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\n"
                    + "Content-Length: 16000000\r\n\r\n1,2,"));
        }

        assertThat(node.csv("k", "1,2,3").json().get("accepted").asInt()).isOne();
        for (Socket socket : stalled) {
            socket.close();
        }
    }

    private Answer withLate(String value, String key, String csv) {
        return node.send(node.request("/v1/links?late=" + value)
                .header("Content-Type", "text/csv")
                .header("Idempotency-Key", key)
                .POST(BodyPublishers.ofString(csv)));
    }
}
