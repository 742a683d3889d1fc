package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndMarkTest extends ServedInMemory {
    @ParameterizedTest
    @ValueSource(strings = {"/v1/labels", "/v1/labels?format=parquet", "/v1/windows/0/links", "/v1/windows/0/merges"})
    void anExportEndsWithTheMarkOnlyIfAskedTo(String target) {
        publish(0, "1,1,0");

        String plain = node.send(node.request(target), BodyHandlers.ofString(ISO_8859_1))
                .body();
        var marked = node.send(
                node.request(target).header("Windlass-End-Mark", "the-end"), BodyHandlers.ofString(ISO_8859_1));

        assertThat(plain).isNotEmpty().doesNotContain("the-end");
        assertThat(marked.body()).isEqualTo(plain + "the-end\n");
        assertThat(marked.headers().allValues("Vary")).contains("Windlass-End-Mark");
    }

    @Test
    void anExportThatFailsOrHasABadMarkGetsAProblemAndNoMark() {
        publish(0, "1,1,0");

        node.send(node.request("/v1/labels").header("Windlass-End-Mark", "a,b")).problem(400, "Windlass-End-Mark");
        node.send(node.request("/v1/labels?window=9").header("Windlass-End-Mark", "end"))
                .problem(404, "not published");
    }
}
