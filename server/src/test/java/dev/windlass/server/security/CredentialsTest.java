package dev.windlass.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.MemberTrust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    private static final Duration DAY = Duration.ofDays(1);

    @TempDir
    private Path directory;

    @Test
    void aSecondRunKeepsTheAuthorityAndTheTokens() throws IOException {
        Credentials credentials = issue("ours", "a", DAY);
        String token =
                Files.readString(credentials.root().resolve("read.token")).strip();
        credentials.issue(List.of("10.0.0.2"), List.of("balancer.test"), DAY);

        Path added = credentials.folderOf("10.0.0.2");
        for (String file : List.of(Credentials.AUTHORITY, Credentials.FIRST_TOKENS)) {
            assertThat(added.resolve(file))
                    .hasSameBinaryContentAs(credentials.folderOf("a").resolve(file));
        }
        assertThat(added.resolve(Credentials.FIRST_TOKENS))
                .content()
                .contains(Secrets.hash(token))
                .doesNotContain(token);
        assertThat(MemberTrust.hostNames(
                        new NodeSecurity(added, "10.0.0.2").tls().certificate()))
                .containsExactly("10.0.0.2", "localhost", "127.0.0.1", "balancer.test");
        for (Path secret :
                List.of(added.resolve(Credentials.IDENTITY), credentials.root().resolve("ca-key.pem"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void aRenewalAndANewHostKeepTheSharedNamesUntilOthersAreGiven() throws IOException {
        Credentials credentials = new Credentials(directory.resolve("ours"));
        credentials.issue(List.of("a"), List.of("balancer.test", "10.0.0.9"), DAY);

        credentials.issue(List.of("b", "a"), null, DAY);

        assertThat(namesOf(credentials, "a"))
                .containsExactly("a", "localhost", "127.0.0.1", "balancer.test", "10.0.0.9");
        assertThat(namesOf(credentials, "b"))
                .containsExactly("b", "localhost", "127.0.0.1", "balancer.test", "10.0.0.9");
        credentials.issue(List.of("a"), List.of(), DAY);
        assertThat(namesOf(credentials, "a")).containsExactly("a", "localhost", "127.0.0.1");
    }

    private static List<String> namesOf(Credentials credentials, String host) throws IOException {
        return MemberTrust.hostNames(
                new NodeSecurity(credentials.folderOf(host), host).tls().certificate());
    }

    @Test
    void aFolderFromBeforeTheLatestReplacementOfAFirstTokenDoesNotUndoIt() throws IOException {
        Credentials credentials = issue("ours", "a", DAY);
        Path secret = credentials.root().resolve("admin.token");
        TokenList original = firstTokensOf(credentials, "a");
        credentials.issue(List.of("b"), List.of(), DAY, List.of(Role.ADMIN));
        TokenList neverStarted = firstTokensOf(credentials, "b");
        credentials.issue(List.of("b"), List.of(), DAY, List.of(Role.ADMIN));
        TokenList latest = firstTokensOf(issue("ours", "a", DAY), "a");

        TokenList cluster =
                TokenList.of(List.of()).adopting(original).adopting(latest).adopting(neverStarted);

        assertThat(cluster.named("first-admin").orElseThrow().sha256())
                .isEqualTo(Secrets.hash(Files.readString(secret).strip()));
    }

    @Test
    void aTokenWhoseFileWasHandedOnStaysAsItIs() throws IOException {
        Credentials credentials = issue("ours", "a", DAY);
        credentials.issue(List.of("b"), List.of(), DAY, List.of(Role.INGEST));
        Files.delete(credentials.root().resolve("ingest.token"));
        Files.deleteIfExists(credentials.root().resolve(Credentials.FIRST_TOKENS));

        assertThat(firstTokensOf(issue("ours", "c", DAY), "c"))
                .isEqualTo(firstTokensOf(credentials, "b"))
                .isNotEqualTo(firstTokensOf(credentials, "a"));
    }

    @Test
    void theTokensStayIfTheAuthoritysCertificateWasHandedOn() throws IOException {
        Credentials credentials = issue("ours", "a", DAY);
        TokenList original = firstTokensOf(credentials, "a");
        Path handedOn = Files.move(credentials.authorityFile(), directory.resolve(Credentials.AUTHORITY));

        assertThat(firstTokensOf(issue("ours", "a", DAY), "a")).isEqualTo(original);
        assertThat(credentials.authorityFile()).hasSameBinaryContentAs(handedOn);
    }

    @Test
    void aRestoreKnowsCredentialsThatReplacedThoseOfItsBackup() throws IOException, InterruptedException {
        Credentials credentials = issue("ours", "a", DAY);
        TokenList before = firstTokensOf(credentials, "a");
        String authority = Files.readString(credentials.authorityFile());
        List<String> inBackup = before.tokens().stream().map(Token::sha256).toList();

        credentials.replaceAll(List.of("a"), null, DAY);

        TokenList after = firstTokensOf(credentials, "a");
        assertThat(credentials.authorityFile()).content().isNotEqualTo(authority);
        assertThat(new NodeSecurity(credentials.folderOf("a"), "a").tls()).isNotNull();
        assertThat(TokenList.of(List.of()).adopting(before).adopting(after).revokedFirst())
                .isEqualTo(inBackup);
        TokenRegister restored = new TokenRegister(new FlakyMetadata());
        restored.update(list -> list.adopting(after));
        assertThatThrownBy(() -> new Revocations(restored.metadata()).requireOtherCredentials(inBackup, List.of()))
                .hasMessageContaining("has the credentials");
        assertThatIOException()
                .isThrownBy(() -> new Credentials(directory.resolve("none")).replaceAll(List.of("a"), null, DAY))
                .withMessageContaining("no credentials to replace");
    }

    @Test
    void aNodeRefusesACertificateThatItsPeersWouldRefuse() throws IOException {
        Path folder = issue("ours", "a", DAY).folderOf("a");
        assertUnusable(folder, "b", "this node is b");
        assertUnusable(issue("old", "a", Duration.ofHours(-1)).folderOf("a"), "a", "NotAfter");

        Path identity = folder.resolve(Credentials.IDENTITY);
        Path foreign = issue("theirs", "a", DAY).folderOf("a").resolve(Credentials.IDENTITY);
        Files.copy(foreign, identity, StandardCopyOption.REPLACE_EXISTING);
        assertUnusable(folder, "a", "is not a key with a valid certificate");

        Files.writeString(identity, "");
        assertUnusable(folder, "a", "is not a key with a valid certificate");
    }

    @Test
    void doesNotQuietlyReplaceAnAuthorityWhoseKeyWasPutAway() throws IOException {
        Files.delete(issue("ours", "a", DAY).root().resolve("ca-key.pem"));

        assertThatIOException().isThrownBy(() -> issue("ours", "b", DAY)).withMessageContaining("is missing");
    }

    @Test
    void aHostIsNoPath() {
        assertThatIllegalArgumentException().isThrownBy(() -> issue("ours", "../a", DAY));
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void leavesAFolderWithOtherFilesAlone() throws IOException {
        Files.createFile(directory.resolve("notes.txt"));

        assertThatIOException().isThrownBy(() -> issue(".", "a", DAY)).withMessageContaining("other files");
    }

    private static TokenList firstTokensOf(Credentials credentials, String host) throws IOException {
        return TokenList.read(credentials.folderOf(host).resolve(Credentials.FIRST_TOKENS));
    }

    private Credentials issue(String name, String host, Duration lifetime) throws IOException {
        Credentials credentials = new Credentials(directory.resolve(name));
        credentials.issue(List.of(host), List.of(), lifetime);
        return credentials;
    }

    private static void assertUnusable(Path folder, String host, String cause) {
        assertThatIOException().isThrownBy(() -> new NodeSecurity(folder, host)).withMessageContaining(cause);
    }
}
