package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class PastLookupsTest extends ServedInMemory {
    @Test
    void eachQueryReadsItsOwnWindowOrHasItsOwnStatus() {
        publish(3, "1,2," + 3 * MINUTE);
        node.post("/v1/tags/fraud/add", "{\"accounts\": [3]}").text();
        publish(6, "2,3," + 6 * MINUTE);

        assertThat(ask("""
                {"account": 1, "before": 420000}, {"account": "3", "before": 419999}, {"account": 1, "before": 480000},
                {"before": "1970-01-01T00:04:00Z", "account": 2}, {"account": 1, "before": 60000}, {"account": 1, "before": -5}""").json()).isEqualTo(Caller.parse("""
                {"results": [{"window": 6, "as_of": 420000, "account": "1", "label": "1", "size": 3, "tags": {"fraud": 1}},
                 {"window": 5, "as_of": 360000, "account": "3", "label": null, "size": 0, "tags": {}},
                 {"account": "1", "status": 404},
                 {"window": 3, "as_of": 240000, "account": "2", "label": "1", "size": 2, "tags": {}},
                 {"account": "1", "status": 410}, {"account": "1", "status": 404}]}"""));
    }

    @Test
    void windowsThatAreReadTogetherGiveWhatEachGivesAlone() {
        Random random = new Random(1);
        for (int window = 0; window < 5; window++) {
            long start = window * MINUTE;
            if (window > 0) {
                node.post(
                                "/v1/tags/t" + window % 2 + (window == 3 ? "/remove" : "/add"),
                                "{\"accounts\": "
                                        + random.ints(60, 0, 200).boxed().toList() + "}")
                        .text();
            }
            publish(
                    window,
                    IntStream.range(0, 60)
                            .mapToObj(_ -> random.nextInt(200) + ",x" + random.nextInt(100) + "," + start)
                            .collect(Collectors.joining("\n")));
        }
        List<String> ids = IntStream.range(0, 300)
                .mapToObj(id -> id < 200 ? "\"" + id + "\"" : "\"x" + (id - 200) + "\"")
                .toList();

        JsonNode together = ask(IntStream.range(0, 5 * ids.size())
                        .mapToObj(query ->
                                "{\"account\":" + ids.get(query / 5) + ",\"before\":" + (1 + query % 5) * MINUTE + "}")
                        .collect(Collectors.joining(",")))
                .json()
                .get("results");

        for (int window = 0; window < 5; window++) {
            JsonNode alone = node.post("/v1/lookup?window=" + window, "{\"accounts\": " + ids + "}")
                    .json()
                    .get("results");
            for (int id = 0; id < ids.size(); id++) {
                ObjectNode result = (ObjectNode) together.get(5 * id + window);
                assertThat(result.remove("window").asInt()).isEqualTo(window);
                assertThat(result.without("as_of")).isEqualTo(alone.get(id));
            }
        }
    }

    @Test
    void theLargestCallIsAnsweredInOrderAndALargerOneIsRefused() {
        publish(0, "0,1,0");
        publish(1, "1,2," + MINUTE);

        JsonNode results = ask(queries(100_000)).json().get("results");

        assertThat(results.valueStream()
                        .map(result -> result.get("account").asString() + ":" + result.get("size"))
                        .toList())
                .isEqualTo(IntStream.range(0, 100_000)
                        .mapToObj(query -> query % 3 + ":" + (query % 2 == 1 ? 3 : query % 3 == 2 ? 0 : 2))
                        .toList());
        ask(queries(100_001)).problem(413, "100000 queries");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                       | needs the field queries
            {"queries": 7}                                           | must be an array
            {"queries": [], "window": 0}                             | window
            {"queries": [7]}                                         | queries[0] must be an object
            {"queries": [{"account": 7}]}                            | account and before
            {"queries": [{"account": 7, "at": 0}]}                   | queries[0] has no field
            {"queries": [{"account": "", "before": 0}]}              | queries[0].account
            {"queries": [{"account": 7, "before": "noon"}]}          | noon
            {"queries": [{"account": 7, "before": 0, "before": 1}]}  | Duplicate
            """)
    void mistakesAreNamedInShortAndInLongBodies(String body, String cause) {
        node.post("/v1/lookup-each", body).problem(400, cause);
        node.post("/v1/lookup-each", " ".repeat(20_000) + body).problem(400, cause);
    }

    private static String queries(int count) {
        return IntStream.range(0, count)
                .mapToObj(query -> "{\"account\":" + query % 3 + ",\"before\":" + (1 + query % 2) * MINUTE + "}")
                .collect(Collectors.joining(","));
    }

    private Caller.Answer ask(String queries) {
        return node.post("/v1/lookup-each", "{\"queries\": [" + queries + "]}");
    }
}
