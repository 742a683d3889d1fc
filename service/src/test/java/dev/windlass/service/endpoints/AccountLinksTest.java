package dev.windlass.service.endpoints;

import static dev.windlass.fixtures.Caller.parse;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AccountLinksTest extends ServedInMemory {
    @Test
    void aLinkIsListedOnceAtBothEndsWithItsFirstAndLastSighting() {
        publish(0, "1,a/b,7,card\na/b,1,3,card\n1,a/b,5\n9,9,8");
        publish(1, "1,a/b,60000,card");

        assertThat(node.get("/v1/accounts/1/links?kind=card").json()).isEqualTo(parse("""
                {"window":1,"account":"1","next":null,"complete":true,
                 "links":[{"src":"1","dst":"a/b","kind":"card","time":3,"last_time":60000}]}"""));
        assertThat(node.get("/v1/account-links?account=a/b&at=0").json().get("links"))
                .isEqualTo(parse("""
                        [{"src":"a/b","dst":"1","kind":"","time":5,"last_time":5},
                         {"src":"a/b","dst":"1","kind":"card","time":3,"last_time":7}]"""));
        assertThat(node.get("/v1/accounts/1/links?kind=").json().findValuesAsString("time"))
                .containsExactly("5");
        assertThat(node.get("/v1/accounts/9/links").json().findValuesAsString("dst"))
                .containsExactly("9");
    }

    @Test
    void pagesStayInOneWindow() {
        List<String> neighbours =
                IntStream.rangeClosed(1, 5_500).mapToObj(Integer::toString).toList();
        publish(0, neighbours.stream().map(id -> "hub," + id + ",0").collect(joining("\n")));
        assertThat(node.get("/v1/accounts/hub/links").json().get("links")).hasSize(1_000);
        JsonNode first = node.get("/v1/accounts/hub/links?limit=4500").json();
        publish(1, "hub,later,60000");

        String next =
                "/v1/accounts/hub/links?limit=4500&cursor=" + first.get("next").asString();
        JsonNode second = node.get(next).json();

        List<String> listed = new ArrayList<>(first.findValuesAsString("dst"));
        assertThat(listed).hasSize(4_500);
        listed.addAll(second.findValuesAsString("dst"));
        assertThat(listed.stream().sorted())
                .isEqualTo(neighbours.stream().sorted().toList());
        assertThat(second.get("next").isNull()).isTrue();
        node.get(next + "&window=1").problem(400, "window 0");
        node.get(next + "&kind=card").problem(400, "cursor");
    }

    @Test
    void mistakesAreNamed() throws IOException {
        publish(0, "1,2,0");

        node.get("/v1/accounts/3/links").problem(404, "'3'");
        node.get("/v1/accounts/1/links?limit=0").problem(400, "limit");
        node.get("/v1/accounts/1/links?cursor=0_AAAA").problem(400, "cursor");
        serve(ComponentsJob.PROPAGATION).attach(engine);
        node.get("/v1/accounts/1/links").problem(501, "only labels");
    }
}
