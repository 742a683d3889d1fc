package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No text reaches a node as another. */
class CallTextTest {
    private static final String SMILE = "\uD83D\uDE00";

    @ParameterizedTest
    @ValueSource(strings = {"a<", "a<b", "a>b", "><", "<<>"})
    void halfASurrogatePairNamesNoOtherAccount(String pattern) {
        String id = pattern.replace('<', SMILE.charAt(0)).replace('>', SMILE.charAt(1));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Call.get("/v1/path").with("from", id))
                .withMessageContaining("surrogate");
        byte[] body = AccountList.post("/v1/lookup", List.of(id)).body();
        assertThat(Json.MAPPER.readValue(body, AccountList.class).accounts()).containsExactly(id);
    }

    @Test
    void aWholePairIsEscaped() {
        assertThat(Call.escape(SMILE + "?")).isEqualTo("%F0%9F%98%80%3F");
    }

    @Test
    void aKeyThatAHeaderCannotHoldIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Call.post("/v1/retractions").withHeader("Idempotency-Key", "cl\u00e9"))
                .withMessageContaining("ASCII");
    }
}
