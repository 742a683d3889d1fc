package dev.windlass.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.knownbugs.KnownBug;
import dev.windlass.server.http.User;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationsTest {
    private final Token first = new Token("first-admin", List.of(Role.ADMIN), 0, Secrets.hash(Secrets.create()));
    private final Token other = new Token("first-admin", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
    private final List<String> revoked = List.of(first.sha256());
    private final TokenRegister register = new TokenRegister(new FlakyMetadata());
    private final Revocations revocations = new Revocations(register.metadata());

    @Test
    void aRestoreDoesNotShutOutTheTokenThatRunsIt() throws InterruptedException {
        register.update(list -> list.adopting(TokenList.of(List.of(first))));

        assertThatThrownBy(() -> revocations.requireSpared(new User("first-admin", true), revoked))
                .hasMessageContaining("Create another with the role admin");
    }

    @Test
    void whatARevokedTokenHasMadeBeforeTheRestoreGoesWithIt() throws InterruptedException {
        Token operator = new Token("ann", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
        Token thief = new Token("first-read", List.of(Role.READ), 1, Secrets.hash(Secrets.create()));
        register.update(list ->
                list.adopting(TokenList.of(List.of(first))).with(operator).with(thief));

        revocations.restore(new User("ann", true), revoked);

        assertThat(register.read().tokens()).containsExactly(operator);
        assertThatThrownBy(() -> revocations.requireInForce(new User("ann", true), revoked))
                .hasMessageContaining("hold on every node");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatAReplacedFirstAdminMayHaveMadeGoesIfItHasEverWorkedHere(boolean hasWorked) throws InterruptedException {
        Token read = new Token("first-read", List.of(Role.READ), 0, Secrets.hash(Secrets.create()));
        Token ingest = new Token("first-ingest", List.of(Role.INGEST), 0, Secrets.hash(Secrets.create()));
        Token successor = new Token("first-admin", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
        Token made = new Token("reports", List.of(Role.READ), 2, Secrets.hash(Secrets.create()));
        TokenList leaked = TokenList.of(List.of(read, ingest, first));
        TokenList renewed = TokenList.of(List.of(read, ingest, successor)).replacing(leaked);
        register.update(
                list -> list.adopting(hasWorked ? leaked : renewed).with(made).adopting(renewed));

        revocations.restore(new User("first-admin", true), revoked);

        assertThat(register.read().tokens())
                .isEqualTo(hasWorked ? List.of(read, ingest, successor) : List.of(read, ingest, successor, made));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTokenThatHasNeverWorkedHereTakesNoneAlongWhenTheRestoreIsRepeated(boolean isOnAnotherNode)
            throws InterruptedException {
        Token own = new Token("first-admin", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
        Token operator = new Token("ann", List.of(Role.ADMIN), 2, Secrets.hash(Secrets.create()));
        Token sender = new Token("app", List.of(Role.INGEST), 3, Secrets.hash(Secrets.create()));
        User ann = new User("ann", true);
        register.update(
                list -> list.adopting(TokenList.of(List.of(own))).with(operator).without(own, 2));
        revocations.restore(ann, revoked);
        register.update(list -> list.with(sender).adopting(TokenList.of(List.of(first))));

        if (isOnAnotherNode) {
            assertThatThrownBy(() -> new Revocations(register.metadata()).requireInForce(ann, revoked))
                    .hasMessageContaining("hold on every node");
        } else {
            revocations.restore(ann, revoked);
        }

        assertThat(register.read().tokens()).containsExactly(operator, sender);
        assertThat(revocations.save()).containsExactly(own.sha256(), first.sha256());
    }

    @Test
    void aTokenThatOneRestoreHasSparedGoesWithTheNextIfItsMakerHasWorkedHere() throws InterruptedException {
        Token operator = new Token("ann", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
        Token thief = new Token("eve", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
        register.update(list -> list.adopting(TokenList.of(List.of(first))).with(thief));
        revocations.restore(new User("eve", true), revoked);
        register.update(list -> list.with(operator));

        revocations.restore(new User("ann", true), revoked);

        assertThat(register.read().tokens()).containsExactly(operator);
    }

    @Test
    void aListThatNoRestoreHasAddedToIsStoredAsBefore() throws IOException {
        String stored = "{\"format\":2,\"tokens\":[],\"adopted\":[\"a\"]}";

        TokenList list = TokenList.fromJson(stored.getBytes(UTF_8), "The list");

        assertThat(list.foreign()).isEmpty();
        assertThat(list.toJson()).asString(UTF_8).isEqualTo(stored);
    }

    @Test
    void aReplacedTokenMakesNoOtherUnderItsSuccessorsName() {
        Token successor = new Token("first-admin", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
        Token made = new Token("ann", List.of(Role.ADMIN), 2, Secrets.hash(Secrets.create()));
        TokenList list = TokenList.of(List.of(first)).adopting(TokenList.of(List.of(successor)));

        assertThatThrownBy(() -> list.withOneMadeBy(new User("first-admin", true, first.sha256()), made))
                .hasMessageContaining("revoked");
        assertThat(list.withOneMadeBy(new User("first-admin", true, successor.sha256()), made)
                        .tokens())
                .containsExactly(successor, made);
    }

    @Test
    void theOriginalsCredentialsAreRefusedSinceATokenMayHaveBeenRevokedAfterTheBackup() throws InterruptedException {
        List<String> saved = backUpWith(first);
        register.update(list -> list.adopting(TokenList.of(List.of(first))));

        assertThatThrownBy(() -> revocations.requireOtherCredentials(saved, List.of()))
                .hasMessageContainingAll("has the credentials", "first-admin", "--keep-tokens");
    }

    @Test
    void soAreTheyOnceTheirTokensHaveBeenReplaced() throws InterruptedException {
        List<String> saved = backUpWith(first);
        register.update(list -> list.adopting(TokenList.of(List.of(other)).replacing(TokenList.of(List.of(first)))));

        assertThatThrownBy(() -> revocations.requireOtherCredentials(saved, List.of()))
                .hasMessageContaining("has the credentials");
    }

    @Test
    void newCredentialsAreTakenAlsoWhenTheRestoreIsRepeated() throws InterruptedException {
        List<String> saved = backUpWith(first);
        register.update(list -> list.adopting(TokenList.of(List.of(other))));
        revocations.restore(new User("first-admin", true), revoked);

        assertThatCode(() -> revocations.requireOtherCredentials(saved, revoked))
                .doesNotThrowAnyException();
    }

    @Test
    void aBackupThatListsNoTokensNeedsConsentOnlyInASecuredCluster() throws InterruptedException {
        revocations.requireOtherCredentials(null, List.of());
        register.update(list -> list.adopting(TokenList.of(List.of(other))));

        assertThatThrownBy(() -> revocations.requireOtherCredentials(null, List.of()))
                .hasMessageContaining("0.6.0 or earlier");
    }

    @Test
    @KnownBug(fails = "credentials that the original got later")
    void soAreCredentialsThatTheOriginalGotAfterTheBackup() throws InterruptedException {
        TokenRegister original = new TokenRegister(new FlakyMetadata());
        original.update(list -> list.adopting(TokenList.of(List.of(first))));
        List<String> saved = new Revocations(original.metadata()).firstTokens();
        original.update(list -> list.adopting(TokenList.of(List.of(other))).withoutFirst(List.of(other.sha256())));
        register.update(list -> list.adopting(TokenList.of(List.of(other))));

        assertThat(catchThrowable(() -> revocations.requireOtherCredentials(saved, List.of())))
                .as("the refusal of credentials that the original got later")
                .isNotNull();
    }

    @Test
    void theCredentialsOfAnOriginalsOriginalAreRefusedToo() throws InterruptedException {
        Revocations standby = new Revocations(new FlakyMetadata());
        standby.inherit(backUpWith(first));
        register.update(list -> list.adopting(TokenList.of(List.of(first))));

        assertThatThrownBy(() -> revocations.requireOtherCredentials(standby.firstTokens(), standby.save()))
                .hasMessageContaining("has the credentials");
    }

    @Test
    void anExportIsRefusedByItsOriginsCredentialsAndOtherwiseRevokesOnce() throws InterruptedException {
        Token read = new Token("first-read", List.of(Role.READ), 0, Secrets.hash(Secrets.create()));
        Token operator = new Token("ann", List.of(Role.ADMIN), 1, Secrets.hash(Secrets.create()));
        Token later = new Token("app", List.of(Role.READ), 2, Secrets.hash(Secrets.create()));
        List<String> ofOrigin = List.of(first.sha256(), read.sha256());
        User ann = new User("ann", true);
        register.update(
                list -> list.adopting(TokenList.of(List.of(first, read))).with(operator));

        assertThatThrownBy(() -> revocations.load(ann, ofOrigin, revoked, /* keepsTokens= */ false))
                .hasMessageContainingAll("after the export", "first-read", "--keep-tokens");
        assertThatThrownBy(() -> revocations.load(ann, ofOrigin, revoked, /* keepsTokens= */ true))
                .hasMessageContaining("hold on every node");
        register.update(list -> list.with(later));
        assertThatThrownBy(() -> revocations.load(ann, ofOrigin, revoked, /* keepsTokens= */ true))
                .hasMessageContaining("hold on every node");

        assertThat(register.read().tokens()).containsExactly(read, operator, later);
    }

    @Test
    void anExportGoesIntoAClusterWithNewCredentialsAtOnce() throws InterruptedException {
        register.update(list -> list.adopting(TokenList.of(List.of(other))));

        revocations.load(new User("first-admin", true), revoked, revoked, /* keepsTokens= */ false);

        assertThat(register.read().tokens()).containsExactly(other);
        assertThat(revocations.save()).isEqualTo(revoked);
    }

    private static List<String> backUpWith(Token token) throws InterruptedException {
        TokenRegister original = new TokenRegister(new FlakyMetadata());
        original.update(list -> list.adopting(TokenList.of(List.of(token))));
        return new Revocations(original.metadata()).firstTokens();
    }

    @Test
    void aNodeThatStartsLaterDoesNotBringTheTokenBackNorDoesTheNextBackupForgetIt() throws InterruptedException {
        revocations.restore(new User("ann", true), revoked);
        register.update(list -> list.adopting(TokenList.of(List.of(first))));

        assertThat(register.read().tokens()).isEmpty();
        assertThat(revocations.save()).isEqualTo(revoked);
    }
}
