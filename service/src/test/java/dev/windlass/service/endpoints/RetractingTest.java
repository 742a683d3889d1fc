package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.budget.Spare;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.fixtures.Caller;
import dev.windlass.service.lists.OwedRetractions;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class RetractingTest extends ServedInMemory {
    private static final long JUNE_2024 = 1_718_892_000_000L;

    @Test
    void aRetractionIsPendingUntilItsWindowAndLeavesEarlierOnesAlone() {
        publish(0, "1,hub,0\n2,hub,0\n2,3,5,card\n2,3,6,device");
        Caller.Answer accepted = retract(
                "a", "{'accounts': ['hub'], 'links': [{'src': 3, 'dst': 2, 'kind': 'card'}], 'reason': 'junk'}");
        assertThat(accepted.status()).isEqualTo(202);
        JsonNode pending = node.get("/v1/retractions").json().get("retractions").get(0);
        String path = "/v1/retractions/" + pending.get("id").asString();
        assertThat(node.get(path).json()).isEqualTo(pending);
        assertThat(pending.toString())
                .contains("\"state\":\"pending\",\"until\":120000,\"window\":null", "\"reason\":\"junk\"");

        long window = 0;
        while (node.get(path).json().get("window").isNull() && window < 4) {
            node.watermark((++window + 1) * MINUTE).text();
        }

        assertThat(node.get(path).json().toString())
                .contains("\"applied\",\"until\":120000,\"window\":" + window, "junk");
        assertThat(node.get("/v1/windows/latest").text()).contains("\"retractions\":1", "\"total_retractions\":1");
        assertThat(node.get("/v1/accounts/2/links").json().findValuesAsString("kind"))
                .containsExactly("device");
        assertThat(node.get("/v1/accounts/2").json().get("size").asInt()).isEqualTo(2);
        assertThat(node.get("/v1/accounts/2/links?window=" + (window - 1))
                        .json()
                        .get("links"))
                .hasSize(3);
        node.get("/v1/accounts/hub/links").problem(404, "names the account");
        node.watermark((window + 2) * MINUTE).text();
        assertThat(node.get("/v1/windows/latest").text()).contains("\"retractions\":0", "\"total_retractions\":1");
    }

    @ParameterizedTest
    @CsvSource({"disk, 1000000000, 0", "memory, 0, 1000000000"})
    void aClusterWithoutRoomSaysSoKeepsPublishingAndGoesOnOnceItHasSome(
            String lacking, long memoryBytes, long diskBytes) {
        // A smaller repair needs no spare memory.
        publish(
                0,
                IntStream.rangeClosed(1, 10_000)
                        .mapToObj(account -> account + ",hub,0")
                        .collect(Collectors.joining("\n")));
        engine.setSpare(new PassHeadroom(memoryBytes, diskBytes, Long.MAX_VALUE, _ -> 1_000, /* isBehind= */ false));
        retract("a", "{'accounts': ['hub']}");
        Supplier<JsonNode> listed =
                () -> node.get("/v1/retractions").json().get("retractions").get(0);

        IntStream.rangeClosed(1, 8).forEach(window -> publish(window, "2," + -window + "," + window * MINUTE));
        assertThat(listed.get().get("state").asString()).isEqualTo("pending");
        assertThat(listed.get().get("blocked_by").asString()).contains("lacks the " + lacking);
        assertThat(node.get("/v1/accounts/2").json().get("size").asInt()).isEqualTo(10_009);

        engine.setSpare(PassHeadroom.UNLIMITED);
        IntStream.rangeClosed(10, 20)
                .forEach(window -> node.watermark(window * MINUTE).text());
        assertThat(listed.get().toString()).contains("\"state\":\"applied\"", "\"blocked_by\":null");
        assertThat(node.get("/v1/accounts/2").json().get("size").asInt()).isEqualTo(9);
    }

    @Test
    void oneKeyHasOneVerdict() {
        retract("a", "{'seen': {'to': '1970-01-01T00:01:00Z'}, 'kind': 'card'}");
        publish(0, "1,2,0");

        assertThat(retract("a", "{'kind': 'card', 'seen': {'from': 0, 'to': 60000}}")
                        .status())
                .isEqualTo(202);
        retract("a", "{'seen': {'to': 60000}}").problem(422, "another request");
        assertThat(node.get("/v1/retractions").json().findValuesAsString("until"))
                .containsExactly("60000");
        assertThat(node.get("/v1/windows/0").json().get("links").asInt()).isOne();
    }

    @Test
    void aKeyThatTheEngineLacksStillGivesItsRetraction() {
        publish(0, "1,2,0");
        JsonNode first = accept("a", "{'accounts': [1]}");
        IntStream.rangeClosed(1, 4).forEach(window -> publish(window, "1," + -window + "," + window * MINUTE));
        engine.forgetKeys();

        assertThat(accept("a", "{'accounts': [1]}")).isEqualTo(first);
        retract("a", "{'accounts': [2]}").problem(422, "another request");
        assertThat(node.get("/v1/retractions").json().get("retractions")).hasSize(1);
        assertThat(accept("b", "{'accounts': [1]}").get("id")).isNotEqualTo(first.get("id"));
    }

    @Test
    void aKeyWhoseIdsAnEarlierReleaseDidNotKeepIsRefused() {
        publish(0, "1,2,0");
        String id = accept("a", "{'accounts': [1]}").get("id").asString();
        // Release 0.5.0 left the field of the fingerprint at 0.
        engine.readOrdered(1, rows -> rows.set(0, 2, 0));
        node.watermark(5 * MINUTE).text();
        engine.forgetKeys();

        retract("a", "{'accounts': [2]}").problem(409, id);
    }

    @ParameterizedTest
    @CsvSource({
        "1718892000, 1718895600000, seen.from is 1718892000, seconds",
        "1718892000, 1718895600, seen.from is 1718892000, seconds",
        "0, 1718895600, seen.to is 1718895600, seconds",
        "20240620, 1718895600000, seen.from is 20240620, the digits of a date",
        "0, 20240620150000, seen.to is 20240620150000, the digits of a date",
        "1718892000000, 1718895600000000, seen.to is 1718895600000000, microseconds",
        "0, 1718895600000000000, seen.to is 1718895600000000000, nanoseconds"
    })
    void aBoundInAnotherUnitThanTheClustersDatesIsRefused(long from, long to, String bound, String unit) {
        node.watermark(JUNE_2024).text();
        publish(JUNE_2024 / MINUTE, "1,2," + JUNE_2024);

        retract("a", "{'seen': {'from': %d, 'to': %d}}".formatted(from, to))
                .problem(400, bound + ", which looks like " + unit);
        retract("a", "{'seen': {'from': '%d', 'to': '%d'}}".formatted(from, to)).problem(400, unit);
        assertThat(node.get("/v1/retractions").json().get("retractions")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "2024, 1718895600000",
        "202406, 1718895600000",
        "28648200, 1718895600000",
        "171889200000, 1718895600000",
        "0, 17188956000000",
        "0, 20240620150000000"
    })
    void aBoundThatIsNoDateAndWidensTheRangeIsRefused(long from, long to) {
        node.watermark(JUNE_2024).text();

        retract("a", "{'seen': {'from': %d, 'to': %d}}".formatted(from, to))
                .problem(400, "far from this cluster's times");
    }

    @Test
    void boundsThatCanBeMeantAreTaken() {
        publish(0, "1,2,0");
        accept("counts from 0", "{'seen': {'from': 1718892000, 'to': 1718895600000000}}");
        node.watermark(JUNE_2024).text();

        accept("has such times", "{'seen': {'from': 1718892000, 'to': 1718895600}}");
        accept("a date", "{'seen': {'from': '1970-01-21T00:00:00Z', 'to': 1718895600000}}");
        accept("no end", "{'seen': {'from': 1718892000000, 'to': %d}}".formatted(Long.MAX_VALUE));
    }

    @Test
    void pagesListEachOnceWhetherOrNotItsWindowIsPublished() {
        List<String> reasons = IntStream.range(0, 9)
                .mapToObj(number -> number + "é".repeat(100 * number))
                .toList();
        for (int number = 0; number < reasons.size(); number++) {
            node.watermark(number / 5 * MINUTE).text();
            retract("key-" + number, "{'accounts': [], 'reason': '" + reasons.get(number) + "'}");
        }

        JsonNode page = node.get("/v1/retractions?limit=2").json();
        List<String> listed = new ArrayList<>(page.findValuesAsString("reason"));
        while (!page.get("next").isNull()) {
            page = node.get("/v1/retractions?limit=3&cursor=" + page.get("next").asString())
                    .json();
            listed.addAll(page.findValuesAsString("reason"));
        }

        assertThat(listed).isEqualTo(reasons.reversed());
        node.get("/v1/retractions?cursor=r-0-0000000000000005").problem(400, "cursor");
        for (String id : List.of("r-17", "r-0-0000000000000005", "r-1-0000000000000005")) {
            node.get("/v1/retractions/" + id).problem(404, "No retraction");
        }
    }

    @Test
    void aMistakeIsRefusedAndRemovesNothing() {
        Map.of(
                        "{'reason': 'x'}",
                        "needs the field accounts, links or seen",
                        "{'accounts': [1], 'kind': 'card'}",
                        "goes only with seen",
                        "{'account': [1]}",
                        "account",
                        "{'accounts': ['']}",
                        "accounts[0]",
                        "{'links': [{'src': 1}]}",
                        "links[0] needs the fields src and dst",
                        "{'links': [{'src': 1, 'dst': 2, 'time': 3}]}",
                        "takes only src, dst and kind",
                        "{'seen': {}}",
                        "needs the field to",
                        "{'seen': {'from': 5, 'to': 4}}",
                        "seen.from",
                        "{'seen': {'to': 4}, 'kind': '" + "k".repeat(65) + "'}",
                        "kind",
                        "{'accounts': [1], 'reason': '" + "r".repeat(2_001) + "'}",
                        "at most 2000 bytes")
                .forEach((body, cause) -> retract("a", body).problem(400, cause));
        assertThat(node.get("/v1/retractions").json().get("retractions")).isEmpty();
    }

    @Test
    void theTwoListsHold100000EntriesInAll() {
        String links =
                "'links': [" + String.join(",", Collections.nCopies(99_999, "{'src':1,'dst':2,'kind':'c'}")) + "]}";

        retract("a", "{'accounts': [1, 2], " + links).problem(413, "at most 100000");
        assertThat(retract("a", "{'accounts': [1], " + links).status()).isEqualTo(202);
    }

    @Test
    void aRepeatIsNotJudgedByTheClustersLaterTimes() {
        publish(0, "1,2,2000");
        String request = "{'seen': {'from': 1000, 'to': %d}}".formatted(Long.MAX_VALUE);
        JsonNode first = accept("a", request);
        node.watermark(JUNE_2024).text();

        assertThat(accept("a", request)).isEqualTo(first);
        engine.forgetKeys();
        assertThat(accept("a", request)).isEqualTo(first);
        retract("b", request).problem(400, "seen.from");
    }

    @Test
    void oneThatIsRefusedAsTooFarAheadLeavesItsKeyFree() {
        engine.refusesCovering = true;
        retract("a", "{'accounts': [1, 2]}").problem(400, "Narrow it");
        engine.refusesCovering = false;

        assertThat(retract("a", "{'accounts': [1]}").status()).isEqualTo(202);
    }

    @Test
    void thosePendingWithSeenAreLimitedUntilSomeAreApplied() {
        publish(0, "1,2,0");
        RetractionRows none = new RetractionRows();
        Rows many = new Rows(LinkRows.WIDTH);
        for (int serial = 1; serial < PendingRanges.MOST; serial++) {
            many.addCopy(none.toRows(0, serial, none.summary(Seen.of(5, 6, null), "")), 0);
        }
        engine.submit(Submission.covering("many", 1, many, new byte[0]));
        String request = "{'seen': {'from': 5, 'to': 6}}";
        JsonNode last = accept("last", request);

        retract("further", request).problem(429, "20000 pending");
        assertThat(accept("last", request)).isEqualTo(last);
        accept("by name", "{'accounts': [1]}");
        node.watermark(2 * MINUTE).text();
        retract("further", request).problem(429, "20000 pending");
        IntStream.rangeClosed(3, 5)
                .forEach(window -> node.watermark(window * MINUTE).text());
        accept("further", request);
    }

    @ParameterizedTest
    @CsvSource({"2000, 20000, 0", "1400, 20000, 1", "2000, 9000, 1", "0, 0, 2"})
    void theStatusWarnsBeforeARebuildLacksRoom(long memoryBytes, long diskBytes, int warnings) {
        engine.reserves = new ClusterStatus.Reserves(
                List.of(new Room(Resource.MEMORY, 0, 62, 100), new Room(Resource.DISK, 0, 62, 100)),
                null,
                0,
                List.of(),
                new Spare(memoryBytes, diskBytes, List.of(new Spare.Total(LabelQueries.ACCOUNTS.name(), 800))));

        assertThat(node.get("/v1/status").json().get("budgets").findValues("warning"))
                .filteredOn(warning -> warning.toString().contains("A large retraction"))
                .hasSize(warnings);
        assertThat(node.get("/metrics").response().body().lines())
                .filteredOn(line -> line.matches("windlass_cluster_work_without_room.* 1.0"))
                .hasSize(warnings);
    }

    @Test
    void aRetractionFollowsItsDenialThoughTheClientHasLeft() throws Exception {
        publish(0, "1,hub,0");
        CountDownLatch submitted = new CountDownLatch(2);
        CompletableFuture<Void> left = new CompletableFuture<>();
        engine.beforeSubmit = () -> {
            left.join();
            submitted.countDown();
        };
        String body = "{\"accounts\": [\"hub\"], \"deny\": true}";
        try (Socket client = new Socket(
                InetAddress.getLoopbackAddress(),
                node.request("/").build().uri().getPort())) {
            client.getOutputStream()
                    .write(("POST /v1/retractions HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: a\r\nContent-Length: "
                                    + body.length() + "\r\n\r\n" + body)
                            .getBytes(StandardCharsets.UTF_8));
            while (denied().isEmpty() && client.getInputStream().available() == 0) {
                Thread.onSpinWait();
            }
        }
        left.complete(null);

        assertThat(denied()).containsExactly("hub");
        assertThat(submitted.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void anotherNodeMakesTheRetractionThatOneOwesUnlessItsAccountIsAllowedAgain(boolean isAllowed, int made)
            throws InterruptedException {
        publish(0, "1,hub,0");
        String request = "{'accounts': ['hub', 7, 'hub'], 'deny': true, 'reason': 'junk'}";
        engine.beforeSubmit = () -> {
            throw EngineException.unavailable("This node is cut off");
        };
        retract("a", request).problem(503, "cut off");
        engine.beforeSubmit = () -> {};
        if (isAllowed) {
            node.post("/v1/deny-list/remove", "{\"accounts\": [7]}").text();
        }

        OwedRetractions owed = components.services().owedRetractions();
        components.denyThenRetract().takeOver(owed.all());

        assertThat(node.get("/v1/retractions").json().get("retractions")).hasSize(made);
        assertThat(owed.all()).isEmpty();
        accept("a", request);
        assertThat(node.get("/v1/retractions").json().get("retractions")).hasSize(1);
        assertThat(owed.all()).isEmpty();
    }

    @Test
    void aRefusedRetractionDeniesNothing() {
        publish(0, "1,hub,0");
        String request = "{'accounts': ['hub'], 'deny': true}";
        accept("used", "{'accounts': [1]}");

        retract("used", request).problem(422, "another request");
        retract("for-0", request).problem(422, "another request");
        retract("a", "{'accounts': ['hub'], 'links': [{'src': 1, 'dst': 2}], 'deny': true}")
                .problem(400, "only with accounts");
        retract("a", "{'accounts': ['hub'], 'deny': 'no'}").problem(400, "true or false");
        engine.refusesCovering = true;
        retract("a", request).problem(400, "Narrow it");

        assertThat(denied()).isEmpty();
    }

    @Test
    void aRepeatDeniesNothingThatHasBeenAllowedSince() {
        publish(0, "1,hub,0");
        String request = "{'accounts': ['hub'], 'deny': true}";
        JsonNode first = accept("a", request);
        node.post("/v1/deny-list/remove", "{\"accounts\": [\"hub\"]}").text();

        assertThat(accept("a", request)).isEqualTo(first);
        assertThat(denied()).isEmpty();

        node.watermark(5 * MINUTE).text();
        assertThat(node.get("/v1/accounts/1").json().get("size").asInt()).isOne();
        engine.forgetKeys();
        assertThat(accept("a", request)).isEqualTo(first);
        assertThat(denied()).isEmpty();
    }

    @Test
    void denyUnderTheKeyOfARequestWithoutItIsAnotherRequest() {
        publish(0, "1,hub,0");
        String request = "{'accounts': ['hub'], 'deny': true}";
        JsonNode first = accept("a", "{'accounts': ['hub']}");

        retract("a", request).problem(422, "another request");
        node.watermark(5 * MINUTE).text();
        engine.forgetKeys();
        retract("a", request).problem(422, "another request");

        assertThat(accept("a", "{'accounts': ['hub'], 'deny': false}")).isEqualTo(first);
        assertThat(denied()).isEmpty();
    }

    @Test
    void aKeyThatIsOwedItsRetractionDeniesNoOtherAccounts() {
        publish(0, "1,hub,0");
        String request = "{'accounts': ['hub'], 'deny': true}";
        engine.beforeSubmit = () -> {
            throw EngineException.unavailable("This node is cut off");
        };
        retract("a", request).problem(503, "cut off");
        engine.beforeSubmit = () -> {};

        retract("a", "{'accounts': ['other'], 'deny': true}").problem(422, "another request");

        accept("a", request);
        assertThat(denied()).containsExactly("hub");
    }

    @Test
    void aCallThatIsOvertakenAfterItsFirstLookAtTheKeyDeniesNothing() {
        publish(0, "1,hub,0");
        accept("a", "{'accounts': ['hub'], 'deny': true}");
        node.post("/v1/deny-list/remove", "{\"accounts\": [\"hub\"]}").text();
        DenyThenRetract calls = components.denyThenRetract();

        assertThatThrownBy(() -> calls.carryOut(new OwedRetractions.Owed(1, "a", List.of("other"), "")))
                .hasMessageContaining("another request");
        assertThatCode(() -> calls.carryOut(new OwedRetractions.Owed(2, "a", List.of("hub"), "")))
                .doesNotThrowAnyException();

        assertThat(denied()).isEmpty();
        assertThat(components.services().owedRetractions().all()).isEmpty();
    }

    @Test
    void aKeyTellsItsRetraction() {
        node.get("/v1/keys/a/retraction").problem(404, "No retraction");
        publish(0, "1,hub,0");
        JsonNode first = accept("a", "{'accounts': ['hub']}");

        assertThat(node.get("/v1/keys/a/retraction").json()).isEqualTo(first);
        assertThat(node.get("/v1/keys/%20a%20/retraction").json()).isEqualTo(first);
        node.watermark(5 * MINUTE).text();
        JsonNode applied =
                node.get("/v1/retractions/" + first.get("id").asString()).json();
        assertThat(node.get("/v1/keys/a/retraction").json()).isEqualTo(applied);
        engine.forgetKeys();
        assertThat(node.get("/v1/keys/a/retraction").json()).isEqualTo(applied);
        node.get("/v1/keys/b/retraction").problem(404, "No retraction");
    }

    private List<String> denied() {
        return components.services().denyList().entries().accounts();
    }

    private JsonNode accept(String key, String json) {
        Caller.Answer answer = retract(key, json);
        assertThat(answer.status()).as(answer.response().body()).isEqualTo(202);
        return Caller.parse(answer.response().body());
    }

    private Caller.Answer retract(String key, String json) {
        return node.send(node.request("/v1/retractions")
                .header("Idempotency-Key", key)
                .POST(BodyPublishers.ofString(json.replace('\'', '"'))));
    }
}
