package dev.windlass.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.server.http.User;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationsTest {
    private final Token first = new Token("first-admin", List.of(Role.ADMIN), 0, Secrets.hash(Secrets.create()));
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

    @Test
    void aNodeThatStartsLaterDoesNotBringTheTokenBackNorDoesTheNextBackupForgetIt() throws InterruptedException {
        revocations.restore(new User("ann", true), revoked);
        register.update(list -> list.adopting(TokenList.of(List.of(first))));

        assertThat(register.read().tokens()).isEmpty();
        assertThat(revocations.save()).isEqualTo(revoked);
    }
}
