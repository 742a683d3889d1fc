package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one analyst's token may do to the work of another, on a secured node. */
class AccessIT {
    private static final String ACCOUNT_7 = "{\"accounts\": [\"7\"]}";

    @TempDir
    private static Path directory;

    private static RunningCluster cluster;
    private static Caller admin;
    private static Caller ann;
    private static Caller bob;

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.create(directory, 1, "--secure", "--clock", "manual");
        admin = cluster.node(0);
        ann = reader("ann");
        bob = reader("bob");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aWatchlistIsReadByAllAndChangedByItsOwner() {
        ann.post("/v1/watchlists/anns/add", ACCOUNT_7).text();

        delete(bob, "anns").problem(403, "belongs to ann");
        bob.post("/v1/watchlists/anns/remove", ACCOUNT_7).problem(403, "belongs to ann");
        bob.post("/v1/watchlists/anns/add", "{\"accounts\": [8]}").problem(403, "belongs to ann");
        bob.post("/v1/watchlists/anns/owner", "{\"owner\": \"bob\"}").problem(403, "admin");

        assertThat(bob.get("/v1/watchlists/anns").json())
                .isEqualTo(Caller.parse("{\"name\": \"anns\", \"owner\": \"ann\", \"accounts\": [\"7\"]}"));
        assertThat(directory.resolve("data/node-0/audit/refused.jsonl"))
                .content()
                .containsPattern("\"token\":\"bob\".*\"DELETE\".*/anns\",\"status\":403");
        delete(ann, "anns").text();
        assertThat(ownerIn(bob.post("/v1/watchlists/anns/add", ACCOUNT_7))).isEqualTo("bob");
    }

    @Test
    void aTokenExpiresAndWhatItChangedIsRecordedApartFromWhatItRead() {
        var created = admin.post("/v1/tokens/temp?roles=read&ttl=4s", "{}").json();
        Caller temp = admin.as(created.get("token").asString());
        temp.post("/v1/watchlists/temps/add", ACCOUNT_7).text();
        temp.get("/v1/watchlists/temps").text();

        RunningCluster.await("the expiry", () -> temp.get("/v1/status").status() == 401);

        assertThat(System.currentTimeMillis())
                .isGreaterThanOrEqualTo(created.get("expires_at").asLong());
        temp.get("/v1/watchlists").problem(401, "temp expired at");
        assertThat(admin.get("/v1/tokens").text()).contains("\"expires_at\":" + created.get("expires_at"));
        assertThat(directory.resolve("data/node-0/audit/admin.jsonl"))
                .content()
                .contains("/temps/add\",\"status\":200")
                .doesNotContain("GET");
        assertThat(directory.resolve("data/node-0/audit/read.jsonl"))
                .content()
                .contains("/temps")
                .doesNotContain("/temps/add");
        admin.post("/v1/tokens/never?roles=read&ttl=0s", "{}").problem(400, "'ttl'");
    }

    @Test
    void aRetractionIsRecordedWithWhoMadeItAndAllThatItNamed() {
        String body = "{\"accounts\": [" + "1, ".repeat(5_000) + "987654321], \"reason\": \"junk\"}";

        ann.post("/v1/retractions", body).problem(403, "admin");
        assertThat(admin.post("/v1/retractions", body).status()).isEqualTo(202);

        assertThat(directory.resolve("data/node-0/audit/admin.jsonl"))
                .content()
                .containsPattern("\"token\":\"first-admin\".*/v1/retractions\",\"status\":202")
                .containsPattern("\"token\":\"first-admin\".*/v1/retractions.*987654321.*junk");
        assertThat(directory.resolve("data/node-0/audit/refused.jsonl"))
                .content()
                .containsPattern("\"token\":\"ann\".*/v1/retractions\",\"status\":403");
    }

    @Test
    void anAdministratorChangesAnyListAndHandsItOver() {
        ann.post("/v1/watchlists/handed/add", ACCOUNT_7).text();

        assertThat(ownerIn(admin.post("/v1/watchlists/handed/add", "{\"accounts\": [8]}")))
                .isEqualTo("ann");
        admin.post("/v1/watchlists/handed/owner", "{\"owner\": \"no one\"}").problem(400, "a token's name");
        admin.post("/v1/watchlists/missing/owner", "{\"owner\": \"bob\"}").problem(404, "missing");
        admin.post("/v1/watchlists/handed/owner", "{\"owner\": \"bob\"}").text();

        delete(ann, "handed").problem(403, "belongs to bob");
        bob.post("/v1/watchlists/handed/remove", ACCOUNT_7).text();
        delete(admin, "handed").text();
    }

    @Test
    void ownersOutlastARestore(@TempDir Path other) throws IOException {
        ann.post("/v1/watchlists/kept/add", ACCOUNT_7).text();
        cluster.publish(0);
        String description = cluster.get(0, "/v1/backup").text();
        Files.writeString(other.resolve("backup.json"), description);

        try (RunningCluster restored = RunningCluster.create(other, 1, "--for-backup", ".")) {
            restored.ask(0, node -> node.post("/v1/restore?backup=1", description))
                    .text();

            assertThat(ownerIn(restored.get(0, "/v1/watchlists/kept"))).isEqualTo("ann");
        }
    }

    @Test
    void aTokenInAnotherCaseIsRefusedOnAConnectionThatCarriedTheRightOne() {
        String secret = String.valueOf(ann.login().token());
        Caller oneConnection = ann.as(null);

        for (int round = 0; round < 3; round++) {
            status(oneConnection, secret).text();
            status(oneConnection, secret.toUpperCase(Locale.ROOT)).problem(401, "not known");
        }
    }

    private static Answer status(Caller caller, String secret) {
        return caller.send(caller.request("/v1/status").header("Authorization", "Bearer " + secret));
    }

    private static Answer delete(Caller caller, String list) {
        return caller.send(caller.request("/v1/watchlists/" + list).DELETE());
    }

    private static String ownerIn(Answer answer) {
        return answer.json().path("owner").asString();
    }

    private static Caller reader(String name) {
        Answer created = cluster.ask(0, node -> node.post("/v1/tokens/" + name + "?roles=read", ""));
        return admin.as(created.json().get("token").asString());
    }
}
