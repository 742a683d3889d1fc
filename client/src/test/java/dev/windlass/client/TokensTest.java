package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TokensTest {
    @AutoClose
    private FakeNode node;

    @AutoClose
    private WindlassClient client;

    /** The reply to the first revocation is lost, and the second finds no token. */
    @BeforeEach
    void start() throws IOException {
        node = new FakeNode();
        AtomicBoolean isRetry = new AtomicBoolean();
        node.serve("/v1/tokens/", exchange -> {
            if (!isRetry.getAndSet(true)) {
                throw new IOException("The server drops the connection");
            }
            FakeNode.answer(exchange, 404, "{\"detail\": \"No such token\"}");
        });
        node.reply(200, "{\"tokens\": [{\"name\": \"ann\", \"roles\": [\"read\"], \"created_at\": 1}]}");
        client = new WindlassClient(node.url());
    }

    @Test
    void aRevocationWhoseFirstReplyIsLostSucceeds() {
        assertThat(client.tokens().revoke("ann")).isEqualTo(Duration.ofSeconds(30));
    }

    @Test
    void aWrongNameIsA404ThoughTheFirstReplyIsLost() {
        assertThatThrownBy(() -> client.tokens().revoke("anne"))
                .isInstanceOfSatisfying(
                        WindlassException.class, e -> assertThat(e.status()).isEqualTo(404));
    }
}
