package dev.windlass.service.endpoints;

import static dev.windlass.fixtures.Caller.parse;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.fixtures.Caller;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class SearchesTest extends ServedInMemory {
    private void publishHousehold() {
        node.post("/v1/tags/fraud/add", "{\"accounts\": [\"bob\"]}").text();
        publish(0, "ann,d/9,1000,device\nbob,d/9,2000,device\nann,shop,3000\ncy,shop,4000\ndi,shop,5000,merchant");
    }

    @Test
    void anAccountsSurroundingsHaveOnlyTheFieldsThatSaySomething() {
        publishHousehold();
        publish(1, "ann,later,60000,device");

        assertThat(node.get("/v1/accounts/ann/near?max_degree=2&window=0").json())
                .isEqualTo(parse("""
                {"window": 0, "account": "ann", "complete": true, "tags": {"fraud": [0, 0, 1]}, "accounts": [
                 {"account": "ann", "hops": 0},
                 {"account": "d/9", "hops": 1, "via": {"src": "ann", "dst": "d/9", "kind": "device", "time": 1000}},
                 {"account": "shop", "hops": 1, "busy": true, "via": {"src": "ann", "dst": "shop", "kind": "", "time": 3000}},
                 {"account": "bob", "hops": 2, "tags": ["fraud"], "via": {"src": "d/9", "dst": "bob", "kind": "device", "time": 2000}}]}"""));
        assertThat(accountsOf("/v1/near?account=shop&kind=&kind=merchant")).isEqualTo("shop ann cy di");
        assertThat(accountsOf("/v1/near?account=shop&kind=")).isEqualTo("shop ann cy");
        assertThat(accountsOf("/v1/near?account=d/9&hops=2&kind=device")).isEqualTo("d/9 ann bob later");
        assertThat(node.get("/v1/accounts/bob/near?hops=3&limit=1").json()).isEqualTo(parse("""
                {"window": 1, "account": "bob", "complete": false, "tags": {"fraud": [1, 0, 0, 0]},
                 "accounts": [{"account": "bob", "hops": 0, "tags": ["fraud"]}]}"""));
        assertThat(node.get("/v1/accounts/later/near?before=60000")
                        .problem(404, "'later'")
                        .get("window")
                        .asLong())
                .isZero();
    }

    @Test
    void aShortestPathIsAboutTheLinksThatAreFollowed() {
        publishHousehold();

        assertThat(node.get("/v1/path?from=shop&to=bob&shortest=true&max_degree=2")
                        .json())
                .isEqualTo(parse("""
                        {"window": 0, "connected": true, "earliest": false, "links": [
                         {"src": "shop", "dst": "ann", "time": 3000, "kind": ""},
                         {"src": "ann", "dst": "d/9", "time": 1000, "kind": "device"},
                         {"src": "d/9", "dst": "bob", "time": 2000, "kind": "device"}]}"""));
        assertThat(node.get("/v1/path?from=cy&to=bob&shortest=true&max_degree=2")
                        .json())
                .isEqualTo(parse("{\"window\": 0, \"connected\": false, \"earliest\": false, \"links\": []}"));
        assertThat(node.get("/v1/path?from=cy&to=ed&shortest=true").json().get("unseen"))
                .isEqualTo(parse("[\"ed\"]"));
        assertThat(node.get("/v1/path?from=cy&to=bob&shortest=false")
                        .json()
                        .get("earliest")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void aPreviewListsThePiecesAndChangesNothing() {
        publishHousehold();
        publish(1, "bob,di,60000");
        String body = "{\"accounts\": [\"d/9\", \"nobody\"], \"links\": [{\"src\": \"shop\", \"dst\": \"cy\"}]}";

        assertThat(node.post("/v1/retractions/preview?window=0", body).json()).isEqualTo(parse("""
                {"window": 0, "links": 3, "complete": true, "rest": 0,
                 "pieces": [{"label": "ann", "size": 3}, {"label": "bob", "size": 1}, {"label": "cy", "size": 1}]}"""));
        assertThat(node.post("/v1/retractions/preview", body).json().findValuesAsString("size"))
                .containsExactly("4", "1");
        assertThat(node.get("/v1/retractions").json().get("retractions")).isEmpty();
        node.post("/v1/retractions/preview", "{\"seen\": {\"to\": 5}}").problem(400, "neither seen nor deny");
        node.post("/v1/retractions/preview", "{\"accounts\": [1], \"deny\": true}")
                .problem(400, "neither seen nor deny");
    }

    @Test
    void eachQueryReadsItsOwnWindowOrHasItsOwnStatus() {
        publish(3, "1,2," + 3 * MINUTE);
        node.post("/v1/tags/fraud/add", "{\"accounts\": [2]}").text();
        publish(6, "2,3," + 6 * MINUTE);

        assertThat(ask("""
                {"account": 1, "before": 420000}, {"account": "3", "before": 419999}, {"account": 1, "before": 480000},
                {"before": "1970-01-01T00:04:00Z", "account": 2}, {"account": 1, "before": 60000}, {"account": 1, "before": -5}""", "").json()).isEqualTo(parse("""
                {"results": [{"window": 6, "as_of": 420000, "account": "1", "reached": 3, "complete": true, "tags": {"fraud": [0, 1, 0]}},
                 {"window": 5, "as_of": 360000, "account": "3", "reached": 0, "complete": true, "tags": {}},
                 {"account": "1", "status": 404},
                 {"window": 3, "as_of": 240000, "account": "2", "reached": 2, "complete": true, "tags": {}},
                 {"account": "1", "status": 410}, {"account": "1", "status": 404}]}"""));
    }

    @Test
    void aWindowThatExpiresDuringTheCallCostsOnlyItsOwnQueries() {
        publish(0, "1,2,0");
        publish(3, "2,3," + 3 * MINUTE);
        engine.beforeOpen = () -> {
            engine.beforeOpen = () -> {};
            publish(5, "3,4," + 5 * MINUTE);
        };

        JsonNode results = ask("{\"account\": 1, \"before\": 60000}, {\"account\": 1, \"before\": 240000}", "")
                .json()
                .get("results");

        assertThat(results.get(0).get("status").asInt()).isEqualTo(410);
        assertThat(results.get(1).get("reached").asInt()).isEqualTo(3);
    }

    @Test
    void theLargestCallIsAnsweredInOrderAndALargerOneIsRefused() {
        publish(0, "0,1,0");
        publish(1, "1,2," + MINUTE);

        assertThat(ask(queries(10_000), "").json().findValuesAsString("reached"))
                .isEqualTo(IntStream.range(0, 10_000)
                        .mapToObj(query -> query % 2 == 1 ? "3" : query % 3 == 2 ? "0" : "2")
                        .toList());
        ask(queries(10_001), ", \"limit\": 1").problem(413, "10000 queries");
        ask(queries(1_001), ", \"limit\": 10000").problem(413, "1000 queries");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                        | needs the field queries
            {"queries": [], "kind": "card"}           | no field 'kind'
            {"queries": [], "kinds": "card"}          | kinds must be an array
            {"queries": [], "kinds": [7]}             | kinds[0] must be a string
            {"queries": [], "hops": 101}              | hops must be a whole number from 0 to 100
            {"queries": [], "hops": 1, "hops": 2}     | Duplicate
            {"queries": [], "max_degree": 1.5}        | max_degree must be
            {"queries": [], "limit": 99999999999}     | limit must be
            {"queries": [{"account": 7}]}             | account and before
            """)
    void mistakesInABodyAreNamed(String body, String cause) {
        node.post("/v1/near-each", body).problem(400, cause);
    }

    @Test
    void mistakesInAQueryAreNamed() throws IOException {
        publish(0, "1,2,0");

        node.get("/v1/accounts/1/near?hops=101").problem(400, "hops");
        node.get("/v1/accounts/1/near?hops=1&hops=2").problem(400, "more than once");
        node.get("/v1/accounts/1/near?limit=0").problem(400, "limit");
        node.get("/v1/accounts/1/near?kind=" + "k".repeat(65)).problem(400, "64 bytes");
        node.get("/v1/accounts/1/near?kind...=card").problem(400, "'kind...'");
        node.get("/v1/path?from=1&to=2&kind=card").problem(400, "shortest=true");
        node.get("/v1/path?from=1&to=2&shortest=yes").problem(400, "true or false");
        serve(ComponentsJob.PROPAGATION).attach(engine);
        node.get("/v1/accounts/1/near").problem(501, "only labels");
    }

    private String accountsOf(String target) {
        return String.join(" ", node.get(target).json().get("accounts").findValuesAsString("account"));
    }

    private static String queries(int count) {
        return IntStream.range(0, count)
                .mapToObj(query -> "{\"account\":" + query % 3 + ",\"before\":" + (1 + query % 2) * MINUTE + "}")
                .collect(joining(","));
    }

    private Caller.Answer ask(String queries, String furtherFields) {
        return node.post("/v1/near-each", "{\"queries\": [" + queries + "]" + furtherFields + "}");
    }
}
