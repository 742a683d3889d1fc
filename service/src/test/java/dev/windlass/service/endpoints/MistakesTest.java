package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request of which some part would be passed over means something else than it would do, and is refused. */
@Timeout(30)
class MistakesTest extends ServedInMemory {
    @BeforeEach
    void publishTwoWindows() {
        publish(0, "2,3,0");
        publish(1, "1,3,60000");
        node.post("/v1/watchlists/case/add", "{\"accounts\": [1, 2]}").text();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/accounts/3?windw=0                | 'windw'
            /v1/accounts/3?Window=0               | 'Window'
            /v1/accounts/3?window=0&a=1&b         | 'a', 'b'
            /v1/accounts/3?limit=1                | it takes 'at', 'before', 'window'
            /v1/accounts/3?=0                     | ''
            /v1/deny-list?window=0                | it takes none
            /v1/accounts/3?window=0&%77indow=1    | more than once
            /v1/windows/1/links?window=0&window=0 | more than once
            /v1/windows/1?window=0                | window 1
            /v1/windows/1/links?window=0          | window 1
            /v1/windows/1/merges?window=0         | window 1
            /v1/windows/1/busiest?window=0        | window 1
            /v1/events?window=-1                  | 0 or more
            /v1/watchlists/case/events?window=-1  | 0 or more
            """)
    void aQueryIsUnderstoodWholeOrRefused(String target, String cause) {
        node.get(target).problem(400, cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/windows/0?", "/v1/windows/0?&window=0&", "/v1/windows/latest?%77indow=0"})
    void aQueryMayBeSpelledInManyWays(String target) {
        assertThat(node.get(target).json().get("window").asInt()).isZero();
    }

    @Test
    void noEventComesBeforeTheFirstWindow() {
        node.send(node.request("/v1/events").header("Last-Event-ID", "-2")).problem(400, "Last-Event-ID");
    }

    @Test
    void linksWithAnUnknownParameterAreNotTaken() {
        node.send(node.request("/v1/links?dry_run=true")
                        .header("Content-Type", "text/csv")
                        .POST(BodyPublishers.ofString("8,9,120000")))
                .problem(400, "'dry_run'");

        node.watermark(3 * MINUTE).text();
        assertThat(node.get("/v1/windows/2").json().get("links").asInt()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST   | /v1/lookup                  | {"accounts": [3], "window": 0}            | 'window'
            POST   | /v1/lookup                  | {"acounts": [3]}                          | 'acounts'
            POST   | /v1/watermark               | {"time": 180000, "unit": "s"}             | 'unit'
            POST   | /v1/deny-list/add           | {"accounts": [3], "ttl": "1h"}            | 'ttl'
            POST   | /v1/watchlists/case/remove  | {"accounts": [1], "accounts": [2]}        | Duplicate
            POST   | /v1/nodes/replace           | {"id": 0, "address": "a:1", "force": 1}   | 'force'
            POST   | /v1/nodes/cancel            | {"id": 3}                                 | 'id'
            DELETE | /v1/watchlists/case         | {"accounts": [1]}                         | 'accounts'
            GET    | /v1/accounts/3              | {"window": 0}                             | no body
            """)
    void aBodyIsUnderstoodWholeOrRefused(String method, String path, String body, String cause) {
        node.send(node.request(path).method(method, BodyPublishers.ofString(body)))
                .problem(400, cause);

        assertThat(engine.latestWindow()).hasValue(1);
        assertThat(node.get("/v1/deny-list").json().get("accounts")).isEmpty();
        assertThat(node.get("/v1/watchlists/case").json().get("accounts")).hasSize(2);
    }

    @Test
    void anEmptyObjectIsAsGoodAsNoBody() {
        node.send(node.request("/v1/watchlists/case").method("DELETE", BodyPublishers.ofString("{}")))
                .text();
    }
}
