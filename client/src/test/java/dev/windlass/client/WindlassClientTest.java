package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("own-cores")
class WindlassClientTest {
    private static final Batch BATCH =
            Batch.of("k1", List.of(new Link("1", "caf\u00e9", 5, "card"), new Link("3", "4", 6)));
    private static final String VERDICT = """
            {"accepted": 1, "rejected": [{"index": 1, "reason": "late"}], "new_field": 0}""";
    private static final ClientOptions QUICK =
            ClientOptions.defaults().withAttemptTimeout(Duration.ofSeconds(2)).withAutomaticHolds(false);

    @AutoClose
    private FakeNode first;

    @AutoClose
    private FakeNode second;

    @AutoClose
    private WindlassClient client;

    @BeforeEach
    void start() throws IOException {
        first = new FakeNode();
        second = new FakeNode();
        client = new WindlassClient(List.of(first.url(), second.url()), QUICK);
    }

    @Test
    void everyRetryHasTheSameKeyAndBody() {
        first.askAgain(503, 0).breakAfter("{\"accep").reply(200, VERDICT);
        second.hangAfter("{\"accep");

        assertThat(client.send(BATCH)).isEqualTo(new Verdict(1, List.of(new Verdict.Rejection(1, "late", null))));

        assertThat(Stream.concat(first.requests.stream(), second.requests.stream()))
                .hasSizeGreaterThanOrEqualTo(4)
                .allSatisfy(request -> {
                    assertThat(request.key()).isEqualTo("k1");
                    assertThat(request.body()).isEqualTo("""
                            {"src":"1","dst":"caf\\u00E9","time":5,"kind":"card"}
                            {"src":"3","dst":"4","time":6}""");
                });
    }

    @Test
    void aChangeCountsTheAttemptsThatNoNodeHasAnswered() {
        first.askAgain(503, 0).askAgain(504, 0).hang().reply(200, "{}");
        first.healthy = true;

        try (WindlassClient alone = new WindlassClient(List.of(first.url()), QUICK)) {
            alone.watchlist("w").delete();
            alone.watchlist("w").delete();
        }

        List<String> attempts =
                first.requests.stream().map(FakeNode.Request::attempt).toList();
        String id = attempts.getFirst().replace("/1", "");
        assertThat(attempts).startsWith(id + "/1", id + "/1", id + "/2", id + "/3");
        assertThat(attempts.getLast()).endsWith("/1").doesNotStartWith(id);
    }

    @Test
    void aPausedNodeIsPassedOverAfterOneTimeOut() {
        first.hang();
        second.reply(200, VERDICT);

        for (int call = 0; call < 5; call++) {
            assertThat(client.send(BATCH).accepted()).isOne();
        }

        assertThat(first.requests).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void aNodeThatHasStoppedIsLeftLongBeforeTheTimeOut() {
        first.hang();
        second.reply(200, VERDICT);
        ClientOptions endless = QUICK.withAttemptTimeout(Duration.ofHours(1));
        first.serve("/v1/windows", _ -> LockSupport.park());
        second.serve("/v1/windows", exchange -> FakeNode.answer(exchange, 200, "{\"window\": 7}"));

        try (WindlassClient sender = new WindlassClient(List.of(first.url(), second.url()), endless);
                WindlassClient reader = new WindlassClient(List.of(first.url(), second.url()), endless)) {
            assertThat(sender.send(BATCH).accepted()).isOne();
            assertThat(reader.latest().summary().window()).isEqualTo(7);
        }
        assertThat(second.requests.getFirst().key()).isEqualTo("k1");
    }

    @Test
    void aNodeThatAnswersButKeepsABatchIsLeftToo() {
        first.hang();
        first.healthy = true;
        second.reply(200, VERDICT);

        try (WindlassClient sender =
                new WindlassClient(List.of(first.url(), second.url()), QUICK.withAttemptTimeout(Duration.ofHours(1)))) {
            assertThat(sender.send(BATCH).accepted()).isOne();
        }
    }

    @Test
    void aSilentNodeIsUsedAgainOnceItsHealthAnswers() throws InterruptedException {
        first.hang().reply(200, VERDICT);
        second.reply(200, VERDICT);
        client.send(BATCH);

        first.healthy = true;
        long start = System.nanoTime();
        while (first.requests.size() < 2) {
            client.send(BATCH);
            Thread.sleep(20);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(20));
    }

    /** With a time-out that doubled, the fifth attempt would begin 8 of them after the fourth. */
    @Test
    void aBatchIsGivenTheSameTimeInEveryAttempt() {
        Duration timeout = Duration.ofMillis(500);
        first.hang().hang().hang().hang().reply(200, VERDICT);
        try (WindlassClient single = new WindlassClient(List.of(first.url()), QUICK.withAttemptTimeout(timeout))) {
            single.send(BATCH);
        }

        assertThat(Duration.ofNanos(
                        first.requests.get(4).nanos() - first.requests.get(3).nanos()))
                .isLessThan(timeout.multipliedBy(6));
    }

    @Test
    void aBatchMayTakeLongerThanTheTimeOutWhileItKeepsGoingOut() {
        first.serve("/v1/links", exchange -> {
            while (exchange.getRequestBody().readNBytes(1 << 20).length > 0) {
                LockSupport.parkNanos(50_000_000);
            }
            FakeNode.answer(exchange, 200, VERDICT);
        });
        ClientOptions oneAttempt = QUICK.withPatience(Duration.ZERO);
        try (WindlassClient single = new WindlassClient(List.of(first.url()), oneAttempt)) {
            assertThat(single.send(Batch.ofCsv("large", new byte[60 << 20])).accepted())
                    .isOne();
        }
    }

    @Test
    void aNodeThatHasLeftTheClusterIsForgotten() {
        first.reply(200, statusWith(first, second)).reply(200, VERDICT);
        second.reply(200, statusWith(first));
        client.status();
        client.status();

        for (int call = 0; call < 4; call++) {
            client.send(BATCH);
        }

        assertThat(second.requests).hasSize(1);
    }

    @Test
    void aCallThatGivesUpNamesTheRefusalAndNotTheDeadNode() {
        first.reply(429, "{\"detail\": \"short of memory\"}").breakAfter("{");
        ClientOptions hasty = QUICK.withPatience(Duration.ofSeconds(2));
        try (WindlassClient single = new WindlassClient(List.of(first.url()), hasty)) {
            assertThatThrownBy(() -> single.send(BATCH))
                    .hasMessageStartingWith("The cluster is refusing: short of memory")
                    .isInstanceOfSatisfying(
                            WindlassException.class,
                            e -> assertThat(e.refusal()).contains("short of memory"));
        }
    }

    @Test
    void overloadIsWaitedOutBeforeAnyNodeIsAsked() {
        first.askAgain(429, 1);
        second.reply(200, VERDICT);

        client.send(BATCH);

        assertThat(Duration.ofNanos(second.requests.getFirst().nanos()
                        - first.requests.getFirst().nanos()))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void aRefusalOfABatchThatHoldsAWindowPausesNoOther() {
        first.askAgain(429, 50).reply(200, VERDICT);
        ClientOptions options =
                ClientOptions.defaults().withPatience(Duration.ZERO).withAutomaticHolds(false);
        try (WindlassClient ofOneNode = new WindlassClient(List.of(first.url()), options)) {
            assertThatThrownBy(() -> ofOneNode.send(BATCH.holding(9_000))).isInstanceOf(WindlassException.class);

            ofOneNode.send(BATCH.holding(1_000));
        }

        assertThat(Duration.ofNanos(first.requests.getLast().nanos()
                        - first.requests.getFirst().nanos()))
                .isLessThan(Duration.ofSeconds(25));
    }

    @Test
    void aLookupThatAllNodesRefuseWaitsForNoPauseAndMakesNoOtherCallWait() {
        String found = "{\"window\": 7, \"as_of\": 8, \"results\": []}";
        first.askAgain(503, 5_000).reply(200, found).reply(200, VERDICT);
        second.askAgain(503, 5_000).reply(200, VERDICT);

        assertThat(client.lookup(List.of()).window()).isEqualTo(7);
        client.send(BATCH);
    }

    @Test
    void aNodeIsLeftAloneForAsLongAsItAsks() {
        first.askAgain(503, 50);
        second.reply(200, VERDICT);

        client.send(BATCH);
        client.send(BATCH);

        assertThat(first.requests).hasSize(1);
    }

    @Test
    void aRefusalIsThrownWithItsDetailAndNotRetried() {
        first.reply(422, "{\"detail\": \"The key was used for another body\"}");

        assertThatThrownBy(() -> client.send(BATCH))
                .hasMessage("The key was used for another body")
                .isInstanceOfSatisfying(
                        WindlassException.class, e -> assertThat(e.status()).isEqualTo(422));
        assertThat(second.requests).isEmpty();
    }

    @Test
    void aRefusedRetryDoesNotClaimThatAnUnansweredAttemptAddedNothing() {
        first.reply(503, "{\"detail\": \"still trying to log the request\"}");
        second.reply(401, "{\"detail\": \"The token is revoked\"}");

        assertThatThrownBy(() -> client.send(BATCH))
                .hasMessageContainingAll("may be stored", "The token is revoked")
                .isInstanceOfSatisfying(
                        WindlassException.class, e -> assertThat(e.status()).isEqualTo(WindlassException.NO_ANSWER));
    }

    @Test
    void patienceRunsOut() {
        first.reply(503, "{\"detail\": \"no quorum\"}");
        try (WindlassClient hasty =
                new WindlassClient(List.of(first.url()), QUICK.withPatience(Duration.ofMillis(100)))) {
            assertThatThrownBy(() -> hasty.send(BATCH))
                    .isInstanceOfSatisfying(
                            WindlassException.class, e -> assertThat(e.status()).isZero())
                    .hasMessageContaining(first.url().toString());
        }
    }

    @Test
    void failsOverToANodeThatItLearntFromTheStatus() {
        first.reply(200, statusWith(first, second)).hang();
        second.reply(200, VERDICT);
        try (WindlassClient learner = new WindlassClient(List.of(first.url()), QUICK)) {
            learner.status();

            assertThat(learner.send(BATCH).accepted()).isOne();
        }
    }

    @Test
    void behindAProxyItKeepsToTheProxy() {
        first.reply(200, statusWith(second)).reply(200, VERDICT);
        try (WindlassClient learner = new WindlassClient(first.url())) {
            learner.status();
            learner.send(BATCH);
            learner.send(BATCH);

            assertThat(second.requests).isEmpty();
        }
    }

    @Test
    void anIdWithANulStaysOutOfThePath() {
        first.reply(200, "{\"window\": 7}")
                .reply(200, "{\"label\": \"1\", \"size\": 2, \"merges\": [], \"more\": false, \"earliest\": true}");
        second.reply(200, "{\"label\": \"1\", \"size\": 2, \"members\": [\"1\"], \"next\": null}");
        WindowReader window = client.latest();

        assertThat(window.members("a\0b", 5, null).size()).isEqualTo(2);
        assertThat(window.history("a\0b", 5).size()).isEqualTo(2);

        assertThat(second.requests.getLast().target())
                .isEqualTo("/v1/components/members?account=a%00b&limit=5&window=7");
        assertThat(first.requests.getLast().target())
                .isEqualTo("/v1/components/history?account=a%00b&limit=5&window=7");
    }

    @Test
    void readsNameTheirWindowAndEscapeIds() {
        first.reply(200, "{\"window\": 7}").reply(200, "account,label\n\"a,b\",1\n");
        second.reply(200, "{\"label\": \"1\", \"size\": 2, \"members\": [\"1\"], \"next\": null}");

        WindowReader window = client.latest();

        assertThat(window.members("../a b&#", 5, null).members()).containsExactly("1");
        assertThat(second.requests.getFirst().target())
                .isEqualTo("/v1/components/members?account=%2E%2E%2Fa%20b%26%23&limit=5&window=7");
        try (Stream<WindowReader.Label> labels = window.labels()) {
            assertThat(labels).containsExactly(new WindowReader.Label("a,b", "1"));
        }
    }

    @Test
    void aCutOrStalledExportNeverLooksWhole() {
        first.reply(200, "{\"window\": 7}").hangAfter("account,label\n1,1\n");
        second.breakAfter("account,label\n1,1\n");
        WindowReader window = client.latest();

        for (int export = 0; export < 2; export++) {
            assertThatThrownBy(() -> {
                        try (Stream<WindowReader.Label> labels = window.labels()) {
                            labels.forEach(_ -> {});
                        }
                    })
                    .isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void anExportMayTakeLongerThanTheTimeOutWhileItKeepsComing() {
        List<String> lines = Stream.concat(Stream.of("account,label\n"), Collections.nCopies(30, "1,1\n").stream())
                .toList();
        first.reply(200, "{\"window\": 7}");
        second.trickle(lines, QUICK.attemptTimeout().dividedBy(20));

        try (Stream<WindowReader.Label> labels = client.latest().labels()) {
            assertThat(labels).hasSize(30);
        }
    }

    @Test
    void anExportWaitsWhileItsNodeAnswersOtherCalls() {
        first.reply(200, "{\"window\": 7}");
        second.healthy = true;
        second.trickle(List.of("account,label\n1,1\n"), QUICK.attemptTimeout().plusSeconds(1));

        try (Stream<WindowReader.Label> labels = client.latest().labels()) {
            assertThat(labels).hasSize(1);
        }
    }

    @Test
    void aBodyThatArrivedTooSlowlyIsSentAgain() {
        first.askAgain(408, 0);
        second.reply(200, VERDICT);

        assertThat(client.send(BATCH).accepted()).isOne();
    }

    private static String statusWith(FakeNode... nodes) {
        List<String> entries = Stream.of(nodes)
                .map(node -> "{\"url\": \"" + node.url() + "\"}")
                .toList();
        return "{\"window_ms\": 1000, \"nodes\": " + entries + "}";
    }
}
