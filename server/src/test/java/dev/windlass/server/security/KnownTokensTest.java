package dev.windlass.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.server.http.Problem;
import dev.windlass.server.stored.BothClocks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KnownTokensTest {
    private static final Token ADMIN = new Token("first-admin", List.of(Role.ADMIN), 0, "a");
    private static final Token READER = new Token("first-read", List.of(Role.READ), 0, "r");
    private static final TokenList FIRST = TokenList.of(List.of(ADMIN, READER));

    private final FlakyMetadata metadata = new FlakyMetadata();
    private final TokenRegister register = new TokenRegister(metadata);
    private long nowNanos;
    private long wallMillis;
    private KnownTokens known;

    @BeforeEach
    void start() throws InterruptedException {
        register.update(list -> list.adopting(FIRST));
        known = new KnownTokens(register, new BothClocks(() -> nowNanos, () -> Instant.ofEpochMilli(wallMillis)));
    }

    @Test
    void aNodeThatIsCutOffBelievesNoTokenPastTheBound() throws InterruptedException {
        metadata.cutOff = true;
        nowNanos += KnownTokens.MAX_AGE.toNanos() - 1;
        assertThat(known.find("r")).contains(READER);

        nowNanos++;
        assertRefused(503, () -> known.find("r"));
        assertRefused(503, () -> known.isStillValid(READER));
        assertRefused(503, known::refresh);

        metadata.cutOff = false;
        known.refresh();
        assertThat(known.find("r")).contains(READER);
    }

    /** The monotonic clock stands still while a machine is suspended. */
    @Test
    void aTokenThatWasRevokedDuringASuspendIsRefusedOnWaking() throws InterruptedException {
        register.update(list -> list.without(READER, 0));
        wallMillis += KnownTokens.MAX_AGE.toMillis();

        assertThat(known.findAtOnce("r")).isEmpty();
        assertRefused(503, () -> known.isStillValid(READER));
        assertThat(known.find("r")).isEmpty();
        assertThat(known.find("a")).contains(ADMIN);
    }

    @Test
    void aPauseWhileTheAnswerIsOnItsWayCountsAsAge() throws InterruptedException {
        metadata.afterRead = () -> nowNanos += KnownTokens.MAX_AGE.toNanos();
        known.refresh();

        assertRefused(503, () -> known.find("r"));
    }

    @Test
    void findsANewTokenButAsksAtMostOnceASecond() throws InterruptedException {
        Token later = new Token("later", List.of(Role.READ), 0, "l");
        register.update(list -> list.with(later));
        nowNanos += KnownTokens.FRESH.toNanos();
        assertThat(known.find("l")).contains(later);

        metadata.cutOff = true;
        assertThat(known.find("unknown")).isEmpty();
    }

    @Test
    void aRestartDoesNotBringBackARevokedFirstToken() throws InterruptedException {
        register.update(list -> list.without(READER, 0));
        register.update(list -> list.adopting(FIRST));

        assertThat(register.read().tokens()).containsExactly(ADMIN);
    }

    @Test
    void aNewFirstTokenReplacesTheLostOneForGood() throws InterruptedException {
        Token replacement = new Token(ADMIN.name(), ADMIN.roles(), 1, "b");
        register.update(list -> list.adopting(TokenList.of(List.of(replacement, READER))));
        register.update(list -> list.adopting(FIRST));

        assertThat(register.read().tokens()).containsExactlyInAnyOrder(replacement, READER);
    }

    @Test
    void aWriteWhoseAnswerIsLostCountsOnce() throws InterruptedException {
        Token later = new Token("later", List.of(Role.READ), 0, "l");
        metadata.loseWriteAnswers = true;
        register.update(list -> list.with(later));

        assertThat(register.read().tokens()).containsExactly(ADMIN, READER, later);
    }

    @Test
    void keepsTheLastAdministratorAndEachNameForOneToken() {
        assertRefused(409, () -> register.update(list -> list.without(ADMIN, 0)));
        assertRefused(409, () -> register.update(list -> list.with(new Token(READER.name(), READER.roles(), 1, "x"))));
    }

    @Test
    void aTokenThatHasExpiredGivesUpItsNameAndIsNoAdministrator() throws InterruptedException {
        register.update(list -> list.with(new Token("temp", List.of(Role.ADMIN), 0, 100L, "t")));
        assertRefused(409, () -> register.update(list -> list.with(new Token("temp", List.of(Role.READ), 99, "x"))));
        assertRefused(409, () -> register.update(list -> list.without(ADMIN, 100)));

        Token successor = new Token("temp", List.of(Role.READ), 100, 200L, "x");
        register.update(list -> list.with(successor));

        assertThat(register.read().tokens()).containsExactly(ADMIN, READER, successor);
    }

    @Test
    void tokensOfFormat1NeverExpire() throws IOException {
        String stored = """
                {"format":1,"tokens":[{"name":"first-admin","roles":["admin"],"created_at":0,"sha256":"a"}],"adopted":["a"]}""";

        assertThat(TokenList.fromJson(stored.getBytes(StandardCharsets.UTF_8), "The list")
                        .tokens())
                .containsExactly(ADMIN);
    }

    @Test
    void refusesANewerFormat() {
        assertThatIOException()
                .isThrownBy(() -> TokenList.fromJson("{\"format\": 3}".getBytes(StandardCharsets.UTF_8), "The list"))
                .withMessageContaining("format 3");
    }

    static void assertRefused(int status, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.status()).isEqualTo(status));
    }
}
