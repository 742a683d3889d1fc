package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backfill of sparse history publishes more windows at once than are kept, so the latest one can go while it is being read. */
class OvertakenReadsTest extends ServedInMemory {
    @BeforeEach
    void leapAtTheNextRead() {
        publish(0, "1,2,0\n2,3,5");
        engine.beforeOpen = () -> {
            engine.beforeOpen = () -> {};
            engine.advanceWatermark(100 * MINUTE);
        };
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/removals",
                "/v1/retractions",
                "/v1/windows/latest",
                "/v1/windows/latest/merges",
                "/v1/accounts/1",
                "/v1/accounts/1/links",
                "/v1/accounts/1/near",
                "/v1/components",
                "/v1/components/1/members",
                "/v1/path?from=1&to=3",
                "/v1/labels"
            })
    void aReadThatNamesNoWindowIsToldToAskAgain(String target) {
        node.get(target).problem(503, "overtaken");

        assertThat(node.get(target).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"links", "busiest"})
    void soIsOneOfTheLatestWindowsRawLinks(String part) {
        engine.beforeInput = engine.beforeOpen;
        engine.beforeKept = engine.beforeOpen;

        node.get("/v1/windows/latest/" + part).problem(503, "overtaken");

        assertThat(node.get("/v1/windows/latest/" + part).status()).isEqualTo(200);
    }

    @Test
    void aWindowThatWasNamedIsGone() {
        node.get("/v1/path?from=1&to=3&window=0").problem(410, "no longer kept");
        node.get("/v1/windows/0/links").problem(410, "have expired");
    }
}
