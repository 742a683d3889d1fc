package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeaderSkimmerTest {
    @ParameterizedTest
    @ValueSource(strings = {"\r\n", "\n"})
    void findsTheFirstTokenAndKeyWhereverTheHeadersAreCut(String newline) {
        String key = "é".repeat(128);
        String headers = String.join(
                newline,
                "x: " + "Authorization: inside".repeat(30),
                "Proxy-Authorization: other",
                "AUTHORIZATION:\tBearer first ",
                "Authorization: Bearer second",
                "idempotency-key:" + key,
                newline);
        byte[] request = (headers + "a,body,1\n\n").getBytes(ISO_8859_1);

        for (int cut = 0; cut < headers.length(); cut++) {
            HeaderSkimmer skimmer = new HeaderSkimmer();
            assertThat(skimmer.skim(ByteBuffer.wrap(request, 0, cut))).isEqualTo(cut);
            assertThat(skimmer.hasEnded()).isFalse();
            assertThat(skimmer.skim(ByteBuffer.wrap(request).position(cut))).isEqualTo(headers.length() - cut);

            assertThat(skimmer.hasEnded()).isTrue();
            assertThat(skimmer.fields()).isEqualTo(5);
            assertThat(skimmer.bytes()).isEqualTo(headers.length());
            assertThat(skimmer.authorization()).isEqualTo("Bearer first");
            assertThat(skimmer.idempotencyKey()).isEqualTo(key);
        }
    }
}
