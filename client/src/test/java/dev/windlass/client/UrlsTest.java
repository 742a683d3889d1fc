package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UrlsTest {
    @Test
    void aNameWithAnUnderscoreIsTakenWithoutTls() {
        assertThatCode(() -> Urls.requireNode(URI.create("http://fraud_windlass_1:7400")))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({
        "https://fraud_windlass_1:7400, underscore",
        "localhost:7400, not a URL",
        "/v1, not a URL",
        "http://a_b:x, not a URL"
    })
    void anyOtherRefusalNamesItsCause(String url, String cause) {
        assertThatThrownBy(() -> Urls.requireNode(URI.create(url))).hasMessageContaining(cause);
    }

    @Test
    void anOrdinaryNameIsLeftToTheHttpClient() throws UnknownHostException {
        assertThat(Urls.of(URI.create("https://node.test/base"), "/v1/accounts/a%2Fb"))
                .hasToString("https://node.test/base/v1/accounts/a%2Fb");
    }
}
