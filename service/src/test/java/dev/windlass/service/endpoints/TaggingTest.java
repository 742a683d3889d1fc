package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.MemoryMetadata;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaggingTest extends ServedInMemory {
    @Test
    void aTagComesFirstCountsOnceItsAccountExistsAndLeavesEarlierWindowsAlone() {
        assertThat(change("fraud/add", "a", "[1, \"card:9\", 77]").text()).isEqualTo("{\"window\":0}\n");
        publish(0, "1,2,0\n3,card:9,0");
        assertThat(change("fraud/remove", "b", "[1]").text()).isEqualTo("{\"window\":1}\n");
        publish(1, "2,3," + MINUTE + "\n77,3," + MINUTE);

        assertThat(node.get("/v1/accounts/2?window=0").text())
                .isEqualTo(
                        "{\"window\":0,\"as_of\":60000,\"account\":\"2\",\"label\":\"1\",\"size\":2,\"tags\":{\"fraud\":1}}\n");
        assertThat(node.post("/v1/lookup", "{\"accounts\": [1, 5]}")
                        .json()
                        .get("results")
                        .findValues("tags"))
                .hasToString("[{\"fraud\":2}, {}]");
        assertThat(node.get("/v1/components?by=tag:fraud").json().get("components"))
                .hasToString("[{\"label\":\"1\",\"size\":5,\"growth\":3,\"tags\":{\"fraud\":2}}]");
        assertThat(node.get("/v1/components?by=tag:fraud&max_size=4").json().get("components"))
                .isEmpty();
        assertThat(node.get("/v1/components?by=tag:unused").json().get("components"))
                .isEmpty();
        assertThat(node.get("/v1/tags").json().get("tags")).hasToString("[\"fraud\"]");
        var first = node.get("/v1/components/2/members?tag=fraud&limit=1").json();
        var second = node.get("/v1/components/2/members?tag=fraud&cursor="
                        + first.get("next").asString())
                .json();
        assertThat(first.get("members") + " " + second.get("members") + " " + second.get("next"))
                .isEqualTo("[\"77\"] [\"card:9\"] null");
    }

    @Test
    void anAccountWithATimeHasItsTagFromThenAndHoldsBackNoOtherChange() {
        publish(0, "1,1,0\n2,2,0\n3,3,0\n4,4,0\n5,5,0");
        String dated = "[1, 2, 3, 6], \"times\": [%d, \"1970-01-01T00:03:30Z\", %d, %d]"
                .formatted(4 * MINUTE, 21 * MINUTE, 20 * MINUTE);

        assertThat(change("fraud/add?until=" + 21 * MINUTE, "a", dated).text())
                .isEqualTo("{\"window\":1,\"future\":[2]}\n");
        assertThat(change("fraud/add", "b", "[4]").text()).isEqualTo("{\"window\":1}\n");
        assertThat(change("fraud/add", "c", "[5], \"times\": [0]").text()).isEqualTo("{\"window\":1,\"future\":[]}\n");
        change("fraud/remove", "d", "[4], \"times\": [%d]".formatted(2 * MINUTE))
                .text();
        publish(4, "");

        assertThat(IntStream.of(0, 1, 2, 3, 4)
                        .mapToObj(window -> IntStream.rangeClosed(1, 5)
                                .filter(id -> !node.get("/v1/accounts/" + id + "?window=" + window)
                                        .json()
                                        .get("tags")
                                        .isEmpty())
                                .boxed()
                                .toList())
                        .toList()
                        .toString())
                .isEqualTo("[[], [4, 5], [5], [2, 5], [1, 2, 5]]");
        assertThat(change("fraud/add", "a", dated).text()).isEqualTo("{\"window\":1,\"future\":[2]}\n");
        change("fraud/add", "a", "[1, 2, 3], \"times\": [1, 2, 3]").problem(422, "another request");
        change("fraud/add", "e", "[1, 2], \"times\": [1]").problem(400, "one time for each");
        change("fraud/add", "e", "[1], \"times\": [\"soon\"]").problem(400, "soon");
    }

    @Test
    void aChangeIsNoLink() {
        change("fraud/add", "a", "[1, 2, 3]").text();
        publish(0, "1,2,0");
        node.watermark(2 * MINUTE).text();

        assertThat(node.get("/v1/windows/0").json().get("links").asLong()).isOne();
        assertThat(node.get("/v1/windows/1").json().get("links").asLong()).isZero();
        assertThat(node.get("/v1/windows/0/links").text().lines()).hasSize(2);
        assertThat(node.get("/v1/windows/0/busiest").json().get("accounts")).hasSize(2);
        node.get("/v1/accounts/3").problem(404, "names the account");
    }

    @Test
    void aRepeatedKeyKeepsItsWindowAndUndoesNothing() {
        change("fraud/add", "a", "[1]").text();
        change("fraud/remove", "b", "[1]").text();
        publish(0, "1,2,0");

        assertThat(change("fraud/add", "a", "[1]").json().get("window").asLong())
                .isZero();
        change("fraud/remove", "a", "[1]").problem(422, "another request");
        change("mule/add", "a", "[1]").problem(422, "another request");
        change("fraud/add", "a", "[2]").problem(422, "another request");
        publish(1, "1,2," + MINUTE);
        assertThat(node.get("/v1/accounts/1").json().get("tags")).isEmpty();
    }

    @Test
    void aKeyIsRefusedForAnotherKindOfRequest() {
        Map<String, Function<String, Caller.Answer>> kinds = Map.of(
                "links", key -> node.csv(key, "1,2,0"),
                "none", key -> node.csv(key, ""),
                "tags", key -> change("fraud/add", key, "[1]"),
                "nobody", key -> change("fraud/add", key, "[]"),
                "retraction",
                        key -> node.send(node.request("/v1/retractions")
                                .header("Idempotency-Key", key)
                                .POST(BodyPublishers.ofString("{\"accounts\": [1]}"))));

        kinds.forEach((kind, first) -> kinds.forEach((otherKind, second) -> {
            String key = kind + "-" + otherKind;
            assertThat(first.apply(key).status()).as(key).isIn(200, 202);
            if (!kind.equals(otherKind)) {
                second.apply(key).problem(422, "another request");
            }
            assertThat(first.apply(key).status()).as(key).isIn(200, 202);
        }));
    }

    @Test
    void aChangeKeepsItsTurnApartFromThoseOfLinks() {
        node.send(node.request("/v1/tags/fraud/add")
                        .headers("Idempotency-Key", "a", "Windlass-Turn", "2", "Windlass-Memo", "here")
                        .POST(BodyPublishers.ofString("{\"accounts\": [1]}")))
                .text();

        assertThat(node.get("/v1/keys/a?of=tags").json()).hasToString("{\"number\":2,\"memo\":\"here\"}");
        assertThat(node.get("/v1/keys/a").json().get("number").asLong()).isZero();
        node.get("/v1/keys/a?of=rings").problem(400, "links or tags");
    }

    @Test
    void aTagPastTheLimitIsRefusedAlsoWhenOnlyTheStateKnowsTheOthers() throws IOException {
        IntStream.range(0, TagRows.MAX_TAGS)
                .forEach(tag -> change("t" + tag + "/add", "k" + tag, "[1]").text());
        change("more/add", "a", "[1]").problem(413, "64 tags");
        publish(0, "1,2,0");

        // A restored cluster has the state, and its voters know no name.
        MemoryEngine restored = engine;
        metadata = new MemoryMetadata();
        serve(ComponentsJob.CONTRACTION).attach(restored);

        change("more/add", "a", "[1]").problem(413, "64 tags");
        change("t63/add", "b", "[2]").text();
        assertThat(node.get("/v1/accounts/2").json().get("tags")).hasSize(TagRows.MAX_TAGS);
    }

    @Test
    void aChangeWhoseKeyIsRefusedUsesUpNoName() {
        publish(0, "1,2,0");
        IntStream.range(1, TagRows.MAX_TAGS)
                .forEach(tag -> change("t" + tag + "/add", "k" + tag, "[1]").text());
        change("slip/add", "k1", "[1]").problem(422, "another request");
        change("slip/add", "for-0", "[1]").problem(422, "another request");

        change("last/add", "a", "[1]").text();
    }

    @Test
    void mistakesAreRefused() throws IOException {
        publish(0, "1,2,0");
        change("a%20b/add", "a", "[1]").problem(400, "a tag's name");
        change("fraud/add", "a", "[\"\"]").problem(400, "empty");
        change(
                        "fraud/add",
                        "a",
                        IntStream.rangeClosed(0, 100_000)
                                .mapToObj(Integer::toString)
                                .collect(Collectors.joining(",", "[", "]")))
                .problem(413, "100000");
        node.get("/v1/components?by=tag:").problem(400, "a tag's name");
        node.get("/v1/components/1/members?tag=fraud&cursor=0_x").problem(400, "cursor");
        serve(ComponentsJob.PROPAGATION).attach(engine);
        change("fraud/add", "a", "[1]").problem(501, "no tags");
    }

    @Test
    void aReadBeforeATimeNeverShowsALaterLink() {
        publish(0, "1,2,0");
        publish(1, "2,3," + MINUTE);

        for (long time : new long[] {MINUTE, 2 * MINUTE - 1}) {
            assertThat(node.get("/v1/accounts/1?before=" + time)
                            .json()
                            .get("size")
                            .asLong())
                    .isEqualTo(2);
            assertThat(node.get("/v1/accounts/3?before=" + time)
                            .problem(404, "window 0")
                            .get("as_of")
                            .asLong())
                    .isEqualTo(MINUTE);
        }
        assertThat(node.post("/v1/lookup?before=1970-01-01T00:02:00Z", "{\"accounts\": [1]}")
                        .json()
                        .get("as_of")
                        .asLong())
                .isEqualTo(2 * MINUTE);
        node.get("/v1/accounts/1?before=" + (MINUTE - 1)).problem(404, "not published");
        node.get("/v1/accounts/1?before=" + 3 * MINUTE).problem(404, "not published");
        node.get("/v1/labels?before=60000&at=0").problem(400, "'before'");
    }

    private Caller.Answer change(String target, String key, String accounts) {
        return node.send(node.request("/v1/tags/" + target)
                .header("Idempotency-Key", key)
                .POST(BodyPublishers.ofString("{\"accounts\": " + accounts + "}")));
    }
}
