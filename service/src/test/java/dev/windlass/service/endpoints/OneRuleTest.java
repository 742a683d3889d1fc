package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.input.IdRule;
import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a file refuses as no link is no link over HTTP either. */
class OneRuleTest extends ServedInMemory {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "null",
                "card:None",
                "-",
                "#N/A",
                "card:",
                "\u00a0",
                "\ufeffnull\t",
                "card:\u200b",
                "ip:0.0.0.0",
                "device:00000000-0000-0000-0000-000000000000",
                "__debezium_unavailable_value"
            })
    void aPlaceholderJoinsNoAccounts(String id) {
        JsonNode csv =
                node.csv("csv", "0,-1,5\nann,%1$s,5\n%1$s,bob,5".formatted(id)).json();
        JsonNode json = send("{\"src\": \"cy\", \"dst\": \"%s\", \"time\": 5}".formatted(id));
        node.watermark(MINUTE).text();

        assertThat(verdicts(csv)).containsExactly("1 invalid", "2 invalid");
        assertThat(csv.at("/rejected/1/detail").asString()).contains("src " + Excerpts.quote(id), "--allow-id");
        assertThat(verdicts(json)).containsExactly("0 invalid");
        assertThat(node.get("/v1/windows/0/links").rowsUnder("src,dst,time,kind"))
                .containsExactly("0,-1,5,");
    }

    @ParameterizedTest
    @CsvSource({
        "201.0, reformatted",
        "card:4.11111E+15, reformatted",
        "email:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855, hash of an empty",
        "card:\u200b1, invisible"
    })
    void aNewClusterRefusesWhatFilesRefuseAndAnOlderOneTakesIt(String id, String problem) throws IOException {
        String body = "1e10,12e345,5\nann,%s,5".formatted(id);
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(engine);
        JsonNode refused = node.csv("new", body).json();

        assertThat(verdicts(refused)).containsExactly("1 invalid");
        assertThat(refused.at("/rejected/0/detail").asString()).contains(problem, "--allow-id");
        backend.attach(IdRule.NO_PLACEHOLDERS);
        assertThat(verdicts(node.csv("old", body).json())).isEmpty();
        assertThat(node.csv("new", body).json()).isEqualTo(refused);
        backend.attach(new IdRule(false, true, new TreeSet<>(List.of(id))));
        assertThat(verdicts(node.csv("allowed", body).json())).isEmpty();
    }

    @Test
    void aKeyKeepsItsVerdictWhileTheRuleChanges() throws IOException {
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(engine);
        node.post("/v1/deny-list/add", "{\"accounts\": [\"junk\"]}").text();
        String body = "NA,ann,5\nNA,null,5\njunk,null,5\nann,bob,5";
        List<IdRule> rules =
                List.of(IdRule.NO_PLACEHOLDERS, new IdRule(false, false, new TreeSet<>(List.of("NA"))), IdRule.LITERAL);
        List<JsonNode> first = rules.stream()
                .map(rule -> {
                    backend.attach(rule);
                    return node.csv("key-" + rules.indexOf(rule), body).json();
                })
                .toList();

        assertThat(first)
                .map(OneRuleTest::verdicts)
                .containsExactly(
                        List.of("0 invalid", "1 invalid", "2 denied"),
                        List.of("1 invalid", "2 denied"),
                        List.of("2 denied"));
        for (IdRule rule : rules) {
            backend.attach(rule);
            for (int key = 0; key < first.size(); key++) {
                assertThat(node.csv("key-" + key, body).json()).isEqualTo(first.get(key));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"__deleted\": \"true\"",
                "\"_fivetran_deleted\": true",
                "\"_change_type\": \"update_preimage\"",
                "\"METADATA$ACTION\": \"DELETE\"",
                "\"__$operation\": 1",
                "\"header__change_oper\": \"B\"",
                "\"mz_diff\": -1",
                "\"_sign\": -1",
                "\"ChangeEventHeader\": {\"changeType\": \"GAP_DELETE\"}",
                "\"payload\": {\"op\": \"d\"}",
                "\"_ab_cdc_deleted_at\": \"2024-03-15T10:00:00Z\"",
                "\"metadata\": {\"operation\": \"delete\"}"
            })
    void aDeletionAddsNoLink(String mark) {
        JsonNode reply = send("""
                {"src": 1, "dst": 2, "time": 5, "kind": "delete", "__deleted": false, "deleted_at": null, "meta": {"op": "c"}}
                {%s, "src": 2, "dst": 3, "time": 5}""".formatted(mark));

        assertThat(verdicts(reply)).containsExactly("1 invalid");
        assertThat(reply.at("/rejected/0/detail").asString()).contains("a deletion");
    }

    private JsonNode send(String lines) {
        return node.links("json", "application/x-ndjson", lines.getBytes(UTF_8)).json();
    }

    private static List<String> verdicts(JsonNode reply) {
        return reply.get("rejected")
                .valueStream()
                .map(link -> link.get("index") + " " + link.get("reason").asString())
                .toList();
    }
}
