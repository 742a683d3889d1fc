package dev.windlass.server.security;

import static dev.windlass.server.security.KnownTokensTest.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.fixtures.Caller;
import dev.windlass.server.http.Access;
import dev.windlass.server.http.Guard.Arrival;
import dev.windlass.server.http.Guard.Visit;
import dev.windlass.server.security.AuditLog.Kind;
import dev.windlass.server.stored.BothClocks;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class AuditTest {
    private static final int FILE_BYTES = 10_000;
    private static final int FILES = 8;
    private static final Duration LIFETIME = Duration.ofDays(1_000);

    private final String secret = Secrets.create();
    private final String otherSecret = Secrets.create();
    private final Map<Kind, AuditLog> logs = new EnumMap<>(Kind.class);
    private final List<String> losses = new ArrayList<>();
    private final AuditOptions options = new AuditOptions();
    private Instant now = Instant.now();
    private Path audit;
    private TokenGuard guard;

    @BeforeEach
    void start(@TempDir Path directory) throws InterruptedException {
        TokenRegister register = new TokenRegister(new FlakyMetadata());
        long expiry = now.plus(LIFETIME).toEpochMilli();
        register.update(list -> list.with(new Token("ann", List.of(Role.values()), 0, expiry, Secrets.hash(secret))));
        register.update(list -> list.with(new Token("bob", List.of(Role.READ), 0, null, Secrets.hash(otherSecret))));
        audit = directory.resolve("audit");
        options.bytes = FILES * FILE_BYTES;
        for (Kind kind : Kind.values()) {
            logs.put(
                    kind, new AuditLog(audit, kind, options, () -> now, (log, cause) -> losses.add(log + " " + cause)));
        }
        guard = new TokenGuard(
                new KnownTokens(register, new BothClocks(() -> 0, () -> Instant.EPOCH)), logs::get, () -> now);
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
    void readsThatShareAWriteAreAllRecordedBeforeTheFirstReplyOrAllRefused() throws IOException, InterruptedException {
        Files.createFile(audit);
        List<Visit> refused = List.of(admit(Access.READ, "/1"), admit(Access.READ, "/2"));
        refused.forEach(Visit::prepareSending);
        assertRefused(503, refused.getFirst()::beforeSending);
        Files.delete(audit);
        assertRefused(503, refused.getLast()::beforeSending);

        List<Visit> answered = List.of(admit(Access.READ, "/3"), admit(Access.READ, "/4"));
        answered.forEach(Visit::prepareSending);
        for (Visit visit : answered) {
            visit.beforeSending();
            assertThat(Files.readAllLines(audit.resolve("read.jsonl")))
                    .map(line -> Caller.parse(line).get("target").asString())
                    .containsExactly("/3", "/4");
        }
    }

    @Test
    void unlessASizeIsGivenTheLastDaysReadsMayTakeATenthOfTheDisk() throws InterruptedException {
        AuditLog log = logs.get(Kind.READ);
        Random random = new Random(1);
        while (!log.isFull()) {
            admit(Access.READ, "/" + new BigInteger(8_000, random)).beforeSending();
            log.tidy();
        }

        options.noteDiskSize(100 * options.bytes);
        log.tidy();
        assertThat(log.fill()).isBetween(0.1, 0.15);

        options.setSize(options.bytes);
        log.tidy();
        assertThat(log.isFull()).isTrue();
    }

    @Test
    void onlyATokenThatMaySendLinksIsWaitedFor() {
        assertThat(isStrangerToIngest(secret)).isFalse();
        assertThat(isStrangerToIngest(Secrets.create())).as("an unknown token").isTrue();
        assertThat(isStrangerToIngest(otherSecret))
                .as("a token that may only read")
                .isTrue();

        now = now.plus(LIFETIME).plusSeconds(1);

        assertThat(isStrangerToIngest(secret)).as("an expired token").isTrue();
    }

    @Test
    void aChangeOfTagsIsRefusedToAReaderAndRecordedAsInput() throws IOException, InterruptedException {
        var byReader =
                new Arrival(Access.INGEST_OR_ADMIN, "here", "POST", "/v1/tags/a/add", "Bearer " + otherSecret, null);
        assertThatThrownBy(() -> guard.admit(byReader)).hasMessageContaining("the role ingest or admin");

        admit(Access.INGEST_OR_ADMIN, "/v1/tags/fraud/add").beforeSending();

        assertThat(Files.readString(audit.resolve("ingest.jsonl"))).contains("/v1/tags/fraud/add");
    }

    private boolean isStrangerToIngest(String token) {
        return guard.isStranger(new Arrival(Access.INGEST, "here", "POST", "/v1/links", "Bearer " + token, "k"));
    }

    @Test
    void countsTakeThePlaceOfReadsOnceTheirMinuteIsOver() throws IOException, InterruptedException {
        options.reads = AuditOptions.Reads.COUNTS;
        now = Instant.parse("2026-03-05T14:30:59Z");
        admit(Access.READ, "/v1/accounts/ann").beforeSending();
        Visit pipelined = admit(Access.READ, "");
        pipelined.onLookups(40, () -> "ann".getBytes(UTF_8));
        pipelined.prepareSending();
        pipelined.beforeSending();
        admit(Access.INGEST, "/v1/links").beforeSending();
        tidy();
        assertThat(linesOf("read")).isEmpty();

        now = now.plusSeconds(1);
        admit(Access.READ, "/v1/accounts/unseen").onFailure(404);
        tidy();
        assertThat(linesOf("read")).hasSize(1);
        logs.get(Kind.READ).finish();

        assertThat(linesOf("read"))
                .map(JsonNode::toString)
                .containsExactly(
                        "{\"format\":1,\"time\":\"2026-03-05T14:30:00Z\",\"token\":\"ann\",\"reads\":41}",
                        "{\"format\":1,\"time\":\"2026-03-05T14:31:00Z\",\"token\":\"ann\",\"reads\":1}");
        assertThat(linesOf("ingest")).hasSize(1);
    }

    @Test
    void aReadThatAStoppingNodeAnswersIsCountedFirst() throws IOException, InterruptedException {
        options.reads = AuditOptions.Reads.COUNTS;
        logs.get(Kind.READ).finish();

        admit(Access.READ, "/v1/accounts/ann").beforeSending();

        assertThat(linesOf("read")).map(line -> line.get("reads").asInt()).containsExactly(1);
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

        tidy();

        assertThat(Stream.of(audit.toFile().listFiles((_, name) -> name.startsWith("refused")))
                        .mapToLong(File::length)
                        .sum())
                .isLessThanOrEqualTo(FILES * FILE_BYTES);
        assertThat(losses).containsOnly("refused size");
        assertThat(audit.resolve("read.jsonl")).content().contains("/v1/accounts/7");
    }

    @Test
    void withoutALogReadsAndWatchlistsStopAndOtherChangesAreCounted() throws IOException, InterruptedException {
        Files.createFile(audit);

        assertRefused(503, admit(Access.READ, "/v1/labels")::beforeSending);
        assertRefused(503, () -> admit(Access.OWN_LISTS, "/v1/watchlists/a/add"));
        admit(Access.INGEST, "/v1/links").beforeSending();
        admit(Access.ADMIN, "/v1/tokens/bob/revoke").beforeSending();
        assertThat(losses).containsExactly("ingest unwritten", "admin unwritten", "admin unwritten");

        Files.delete(audit);
        admit(Access.ADMIN, "/v1/clock").beforeSending();
        assertThat(linesOf("admin"))
                .extracting(line -> line.path("lost_before").asInt(0))
                .containsExactly(2, 0);
    }

    @Test
    void noFloodPushesOutAChangeAndAFullLogRefusesWatchlists() throws IOException, InterruptedException {
        Random random = new Random(1);
        List<String> bodies = new ArrayList<>();
        while (!logs.get(Kind.ADMIN).isFull()) {
            bodies.add(random.longs(500).boxed().toList().toString());
            for (int call = 0; call <= 8; call++) {
                Visit visit = admit(call == 0 ? Access.OWN_LISTS : Access.INGEST, "/");
                visit.onJsonBody(bodies.getLast().getBytes(UTF_8));
                visit.beforeSending();
            }
            tidy();
        }

        assertRefused(503, () -> admit(Access.OWN_LISTS, "/v1/watchlists/a/add"));
        admit(Access.ADMIN, "/v1/tokens/bob/revoke").beforeSending();
        assertThat(losses).containsOnly("ingest size");
        assertThat(linesOf("admin").stream()
                        .filter(line -> line.has("body") && !line.get("status").isNull())
                        .map(line -> line.get("body").asString()))
                .containsExactlyElementsOf(bodies);
    }

    @Test
    void aTokenCannotPushItsEarlierReadOutOfTheLogWithinADay() throws IOException, InterruptedException {
        admit(Access.READ, "/v1/accounts/7").beforeSending();
        Random random = new Random(1);

        assertRefused(503, () -> {
            for (int call = 0; call < 200; call++) {
                admit(Access.READ, "/v1/lookup?" + random.longs(150).boxed().toList())
                        .beforeSending();
                tidy();
            }
        });

        assertThat(linesOf("read").getFirst().get("target").asString()).isEqualTo("/v1/accounts/7");
        assertThat(losses).isEmpty();
        guard.admit(new Arrival(Access.READ, "here", "GET", "/v1/accounts/8", "Bearer " + otherSecret, null));
        admit(Access.ADMIN, "/v1/tokens/bob/revoke");

        now = now.plus(Duration.ofDays(2));
        tidy();
        assertThat(losses).containsOnly("read size");
        assertThat(logs.get(Kind.READ).isFull()).isFalse();
    }

    @Test
    void aLogOfReadsShowsThatItFillsBeforeItRefusesAndKeepsEachLineForAWholeDay() throws InterruptedException {
        AuditLog log = logs.get(Kind.READ);
        Random random = new Random(1);
        List<Double> fills = new ArrayList<>();
        while (!log.isFull()) {
            fills.add(log.fill());
            admit(Access.READ, "/v1/lookup?" + random.longs(150).boxed().toList())
                    .beforeSending();
            tidy();
        }
        assertThat(fills).anyMatch(fill -> fill > 0.8);
        Instant written = now;
        Stream.of(audit.toFile().listFiles()).forEach(file -> file.setLastModified(written.toEpochMilli()));

        now = written.plus(Duration.ofDays(1)).minusSeconds(1);
        tidy();
        assertThat(losses).isEmpty();
        assertThat(log.isFull()).isTrue();

        now = now.plusSeconds(2);
        tidy();
        assertThat(losses).containsOnly("read size");
        assertThat(log.fill()).isEqualTo(1.0 / FILES);
    }

    @Test
    void aTokenThatHasFilledTheLogStopsNoOther() throws InterruptedException {
        Random random = new Random(1);
        while (!logs.get(Kind.ADMIN).isFull()) {
            admit(Access.OWN_LISTS, "/")
                    .onJsonBody(random.longs(500).boxed().toList().toString().getBytes(UTF_8));
            tidy();
        }
        assertRefused(503, () -> admit(Access.OWN_LISTS, "/v1/watchlists/a/add"));

        guard.admit(
                new Arrival(Access.OWN_LISTS, "here", "POST", "/v1/watchlists/b/add", "Bearer " + otherSecret, null));

        assertThat(audit.resolve("admin.jsonl")).content().contains("/v1/watchlists/b/add");
    }

    @Test
    void filesGoByAgeAlsoThoseOfEarlierReleases() throws IOException, InterruptedException {
        admit(Access.ADMIN, "/v1/clock").beforeSending();
        Path earlier = Files.writeString(audit.resolve("admin.1.jsonl"), "{}\n");
        Files.setLastModifiedTime(earlier, FileTime.from(now.minus(Duration.ofDays(10))));

        for (int[] daysAndLines : new int[][] {{389, 3}, {2, 2}, {10, 0}}) {
            now = now.plus(Duration.ofDays(daysAndLines[0]));
            tidy();
            assertThat(linesOf("admin")).hasSize(daysAndLines[1]);
        }
        assertThat(losses).isEmpty();
    }

    @Test
    void aChangeIsWrittenWholeAfterItsFileWasMovedOrCut() throws IOException, InterruptedException {
        admit(Access.ADMIN, "/v1/clock");
        Files.move(audit.resolve("admin.jsonl"), audit.resolve("shipped"));
        Files.writeString(audit.resolve("admin.jsonl"), "{\"cut");

        admit(Access.ADMIN, "/v1/job/cancel");

        assertThat(Caller.parse(Files.readAllLines(audit.resolve("admin.jsonl")).get(1))
                        .get("target")
                        .asString())
                .isEqualTo("/v1/job/cancel");
    }

    @Test
    void theFirstReadAfterItsFileWentToAnotherDiskIsRecorded() throws IOException, InterruptedException {
        for (int account = 0; account < 3; account++) {
            admit(Access.READ, "/v1/accounts/" + account).beforeSending();

            assertThat(audit.resolve("read.jsonl")).content().contains("/v1/accounts/" + account);
            Files.delete(audit.resolve("read.jsonl"));
        }
    }

    @Test
    void aTokenIsRefusedFromItsExpiryOnAndSoIsItsStream() throws InterruptedException {
        Arrival events = new Arrival(Access.ANY_ROLE, "here", "GET", "/v1/events", "Bearer " + secret, null);
        now = now.plus(LIFETIME).minusMillis(1);
        Visit stream = guard.admit(events);
        Visit batch = admit(Access.INGEST, "/v1/links");
        stream.beforeSending();

        now = now.plusMillis(1);

        assertRefused(401, stream::beforeSending);
        batch.beforeSending();
        assertThatThrownBy(() -> guard.admit(events)).hasMessageContaining("ann expired at");
        assertThat(audit.resolve("refused.jsonl")).content().contains("\"token\":\"ann\"");
    }

    @Test
    void aLookupByPostEndsWithItsToken() throws InterruptedException {
        Visit lookup = admit(Access.READ, "/v1/lookup");
        lookup.beforeSending();

        now = now.plus(LIFETIME);

        assertRefused(401, lookup::beforeSending);
    }

    @Test
    void whatAChangeNamesIsRecordedBeforeItHasAnyEffect() throws IOException, InterruptedException {
        String body = "{\"accounts\":[\"card:2\"]}";

        admit(Access.ADMIN, "/v1/deny-list/remove").onJsonBody(body.getBytes(UTF_8));

        assertThat(linesOf("admin").getLast().path("body").asString("")).isEqualTo(body);
    }

    private void tidy() {
        logs.values().forEach(AuditLog::tidy);
    }

    /** Returns the lines of all of a log's files, whose names are in the order of time. */
    private List<JsonNode> linesOf(String log) throws IOException {
        List<JsonNode> lines = new ArrayList<>();
        for (File file : Stream.of(audit.toFile().listFiles((_, name) -> name.startsWith(log)))
                .sorted()
                .toList()) {
            try (InputStream raw = new FileInputStream(file);
                    InputStream in = AuditFiles.isCompressed(file) ? new GZIPInputStream(raw) : raw) {
                new String(in.readAllBytes(), UTF_8).lines().map(Caller::parse).forEach(lines::add);
            }
        }
        return lines;
    }

    private Visit admit(Access access, String target) throws InterruptedException {
        return guard.admit(new Arrival(access, "here", "POST", target, "bearer " + secret, null));
    }
}
