package dev.windlass.server.security;

import static dev.windlass.server.security.KnownTokensTest.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.http.Access;
import dev.windlass.server.http.Guard.Arrival;
import dev.windlass.server.http.Guard.Visit;
import dev.windlass.server.support.Caller;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class AuditTest {
    private static final int FILE_BYTES = 10_000;

    private final String secret = Secrets.create();
    private Path audit;
    private TokenGuard guard;

    @BeforeEach
    void start(@TempDir Path directory) throws InterruptedException {
        TokenRegister register = new TokenRegister(new FlakyMetadata());
        register.update(list -> list.with(new Token("ann", List.of(Role.values()), 0, Secrets.hash(secret))));
        audit = directory.resolve("audit");
        guard = new TokenGuard(new KnownTokens(register, () -> 0), new AuditLog(audit, FILE_BYTES));
    }

    @Test
    void aClientsTextStaysTextOnOneLine() throws IOException, InterruptedException {
        String text = "\"}\n{\"token\":\"bob\"}\r\u001b[2J\u009b\u2028=1+1 é";
        Visit visit = admit(Access.READ, "/v1/lookup?" + text);
        visit.onJsonBody(text.getBytes(UTF_8));
        visit.beforeSending();
        visit.beforeSending();

        String line = Files.readString(audit.resolve("read.jsonl"));
        assertThat(line).matches("[ -~]+\n");
        JsonNode record = Caller.parse(line);
        assertThat(record.get("token").asString()).isEqualTo("ann");
        assertThat(record.get("target").asString()).isEqualTo("/v1/lookup?" + text);
        assertThat(record.get("body").asString()).isEqualTo(text);
    }

    @Test
    void aSecretInTheWrongPlaceIsNotRecorded() {
        assertRefused(401, () -> guard.admit(new Arrival(Access.READ, "here", "GET", "/?t=" + secret, secret, secret)));

        assertThat(audit.resolve("refused.jsonl"))
                .content()
                .contains("REDACTED")
                .doesNotContain(secret);
    }

    @Test
    void aSecretInAnotherCaseIsNotRecorded() throws InterruptedException {
        admit(Access.READ, "/v1/accounts/" + secret.toUpperCase(Locale.ROOT)).beforeSending();

        assertThat(audit.resolve("read.jsonl")).content().doesNotContainIgnoringCase(secret);
    }

    @Test
    void aFloodOfRefusalsIsBoundedAndPushesOutNoRead() throws InterruptedException {
        admit(Access.READ, "/v1/accounts/7").beforeSending();
        for (int i = 0; i < 200; i++) {
            assertRefused(
                    401, () -> guard.admit(new Arrival(Access.READ, "here", "GET", "x".repeat(16_000), null, null)));
        }

        assertThat(audit.toFile().listFiles())
                .hasSize(AuditLog.FILES + 1)
                .extracting(File::length)
                .allMatch(bytes -> bytes <= FILE_BYTES);
        assertThat(audit.resolve("read.jsonl")).content().contains("/v1/accounts/7");
    }

    @Test
    void withoutALogOnlyReadsStop() throws IOException, InterruptedException {
        Files.createFile(audit);

        assertRefused(503, admit(Access.READ, "/v1/labels")::beforeSending);
        admit(Access.INGEST, "/v1/links").beforeSending();
        admit(Access.ADMIN, "/v1/tokens/bob/revoke").beforeSending();
    }

    private Visit admit(Access access, String target) throws InterruptedException {
        return guard.admit(new Arrival(access, "here", "POST", target, "bearer " + secret, null));
    }
}
