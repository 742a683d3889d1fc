package dev.windlass.service.endpoints;

import static dev.windlass.fixtures.Caller.parse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RingsTest extends ServedInMemory {
    @BeforeEach
    void joinTwoRings() {
        publish(0, "1,2,0,card\n2,3,1\n\"a,b\",9,2\n20,21,3");
        publish(1, "9,3,60000,device\n30,31,60001\n31,32,60002");
    }

    @Test
    void pagesOfMembersStayInOneWindow() {
        JsonNode page = node.get("/v1/components/a%2Cb/members?limit=2").json();
        publish(2, "1,0,120000");
        node.get("/v1/components/9/members?window=2&cursor=" + page.get("next").asString())
                .problem(400, "window 1");

        List<String> members = new ArrayList<>();
        while (true) {
            assertThat(page.toString()).startsWith("{\"window\":1,\"label\":\"1\",\"size\":5,");
            page.get("members").forEach(member -> members.add(member.stringValue()));
            if (page.get("next").isNull()) {
                break;
            }
            page = node.get("/v1/components/a%2Cb/members?limit=2&cursor="
                            + page.get("next").asString())
                    .json();
        }
        assertThat(members).containsExactlyInAnyOrder("1", "2", "3", "9", "a,b");
        node.get("/v1/components/9/members?cursor=1_!").problem(400, "cursor");
        node.get("/v1/components/404/members").problem(404, "'404'");
    }

    @Test
    void ranksComponents() {
        assertThat(node.get("/v1/components?limit=1").json())
                .isEqualTo(
                        parse("{\"window\":1,\"components\":[{\"label\":\"1\",\"size\":5,\"growth\":2,\"tags\":{}}]}"));
        assertThat(node.get("/v1/components?by=growth&max_size=4").json().findValuesAsString("label"))
                .containsExactly("30");
    }

    @Test
    void explainsWhyAccountsAreLinked() {
        assertThat(node.get("/v1/path?from=2&to=a%2Cb").json()).isEqualTo(parse("""
                {"window":1,"connected":true,"earliest":true,"links":[{"src":"2","dst":"3","time":1,"kind":""},
                 {"src":"9","dst":"3","time":60000,"kind":"device"},{"src":"a,b","dst":"9","time":2,"kind":""}]}"""));
        assertThat(node.get("/v1/path?from=2&to=9&window=0").json())
                .isEqualTo(parse("{\"window\":0,\"connected\":false,\"links\":[],\"earliest\":true}"));
        // Of two parts of like size, either may count as the one that joined.
        String history = """
                {"window":1,"label":"1","size":5,"formed_window":0,"more":true,"earliest":true,"merges":[
                 {"window":1,"label":"%s","size":%d,"link":{"src":"9","dst":"3","time":60000,"kind":"device"}}]}""";
        assertThat(List.of(parse(history.formatted("9", 2)), parse(history.formatted("1", 3))))
                .contains(node.get("/v1/components/2/history?limit=1").json());
    }

    @Test
    void aPathNamesEachEndThatIsUnseenInItsWindow() {
        assertThat(node.get("/v1/path?from=2&to=30&window=0").json()).isEqualTo(parse("""
                {"window":0,"connected":false,"links":[],"earliest":true,"unseen":["30"]}"""));
        assertThat(node.get("/v1/path?from=+1&to=x").json().get("unseen")).isEqualTo(parse("[\" 1\",\"x\"]"));
        assertThat(node.get("/v1/path?from=x&to=x").json().get("unseen")).isEqualTo(parse("[\"x\"]"));
    }

    @Test
    void exportsMerges() {
        assertThat(node.get("/v1/windows/1/merges").rowsUnder("old_label,label,size"))
                .containsExactlyInAnyOrder("9,1,5", "30,30,3", "31,30,3", "32,30,3");
    }

    @Test
    void propagationKeepsOnlyLabels() throws IOException {
        serve(ComponentsJob.PROPAGATION).attach(engine);
        publish(0, "1,2,3");

        node.get("/v1/path?from=1&to=2").problem(501, "propagation");
    }
}
