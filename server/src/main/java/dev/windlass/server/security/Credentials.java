package dev.windlass.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.cluster.MemberTrust;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.server.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The folder that holds a cluster's authority, its first tokens, and a folder to copy to each host. */
public record Credentials(Path root) {
    public static final int DEFAULT_DAYS = 825;

    public static final String AUTHORITY = "ca.pem";
    public static final String IDENTITY = "node.pem";
    static final String FIRST_TOKENS = "first-tokens.json";
    static final FileAttribute<Set<PosixFilePermission>> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private static final String HOSTS = "nodes";

    public Path authorityFile() {
        return root.resolve(AUTHORITY);
    }

    public Path folderOf(String host) {
        return root.resolve(HOSTS, host);
    }

    /**
     * Gives each host a new key and certificate. The authority and the first tokens are made only the first time.
     *
     * @param sharedNames further names by which clients call any node, or null to keep those of the earlier certificates
     */
    public void issue(List<String> hosts, @Nullable List<String> sharedNames, Duration lifetime) throws IOException {
        issue(hosts, sharedNames, lifetime, List.of());
    }

    /** Also replaces the first tokens of some roles. */
    public void issue(List<String> hosts, @Nullable List<String> sharedNames, Duration lifetime, List<Role> replaced)
            throws IOException {
        issue(hosts, sharedNames, lifetime, replaced, /* replacesAuthority= */ false);
    }

    /**
     * Also replaces the authority and all first tokens. Unlike credentials from an empty folder, these name the tokens that they replace.
     * So a restore of an earlier backup knows that its original may have used them.
     */
    void replaceAll(List<String> hosts, @Nullable List<String> sharedNames, Duration lifetime) throws IOException {
        if (earlierTokens().isEmpty()) {
            throw new IOException(
                    root + " has no credentials to replace. Name the folder that the cluster's came from");
        }
        issue(hosts, sharedNames, lifetime, List.of(Role.values()), /* replacesAuthority= */ true);
    }

    private void issue(
            List<String> hosts,
            @Nullable List<String> sharedNames,
            Duration lifetime,
            List<Role> replaced,
            boolean replacesAuthority)
            throws IOException {
        hosts.forEach(Addresses::checkHost);
        Map<String, List<String>> furtherNames = new LinkedHashMap<>();
        if (sharedNames != null) {
            sharedNames.forEach(Addresses::checkHost);
        }
        for (String host : hosts) {
            furtherNames.put(host, sharedNames == null ? sharedNamesOf(host) : sharedNames);
        }
        Files.createDirectories(root, OWNER_ONLY);
        boolean empty = DurableFiles.list(root).isEmpty();
        if (!empty && Files.notExists(authorityFile()) && Files.notExists(keyFile())) {
            throw new IOException(root + " holds other files. Credentials need a folder of their own");
        }
        // Files get their mode only after they are written, so until then the folders must hide them.
        Files.setPosixFilePermissions(root, OWNER_ONLY.value());
        try {
            List<Role> withNewSecret = Files.notExists(keyFile()) ? List.of(Role.values()) : replaced;
            if (replacesAuthority) {
                writeSecret(keyFile(), Authority.create().secretPem());
            }
            Authority authority = authority();
            byte[] firstTokens = firstTokens(withNewSecret).toJson();
            DurableFiles.replace(authorityFile(), authority.publicPem().getBytes(UTF_8));
            for (String host : hosts) {
                List<String> names = Stream.of(
                                List.of(host),
                                MemberTrust.LOOPBACK_NAMES,
                                Objects.requireNonNull(furtherNames.get(host)))
                        .flatMap(List::stream)
                        .distinct()
                        .toList();
                Path folder = Files.createDirectories(folderOf(host), OWNER_ONLY);
                DurableFiles.replace(folder.resolve(AUTHORITY), Files.readAllBytes(authorityFile()));
                DurableFiles.replace(folder.resolve(FIRST_TOKENS), firstTokens);
                writeSecret(folder.resolve(IDENTITY), authority.issue(names, lifetime));
            }
        } catch (GeneralSecurityException e) {
            throw new IOException("Cannot make a certificate: " + e.getMessage(), e);
        }
    }

    /** Returns the further names on a host's certificate. For a host that has none yet, they are those on the newest certificate. */
    private List<String> sharedNamesOf(String host) throws IOException {
        Path hosts = root.resolve(HOSTS);
        Optional<Path> model = (Files.exists(hosts) ? DurableFiles.list(hosts) : List.<Path>of())
                .stream()
                        .map(folder -> folder.resolve(IDENTITY))
                        .filter(Files::exists)
                        .max(Comparator.comparing((Path file) -> file.startsWith(folderOf(host)))
                                .thenComparingLong(file -> file.toFile().lastModified()));
        if (model.isEmpty()) {
            return List.of();
        }
        try {
            return MemberTrust.sharedNames(NodeTls.certificateIn(model.orElseThrow()));
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + ". So its names cannot be kept: give them with --http-host, or '' for none", e);
        }
    }

    private Authority authority() throws IOException, GeneralSecurityException {
        Path file = keyFile();
        if (Files.notExists(file)) {
            if (Files.exists(authorityFile())) {
                throw new IOException(file + " is missing. Put it back, or use an empty folder for a new authority");
            }
            writeSecret(file, Authority.create().secretPem());
        }
        return Authority.parse(Files.readString(file));
    }

    /** Returns the roles whose tokens' files have been handed on or deleted. */
    public List<Role> rolesWithoutFile() {
        return Stream.of(Role.values())
                .filter(role -> Files.notExists(secretFile(role)))
                .toList();
    }

    private List<TokenList> earlierTokens() throws IOException {
        List<TokenList> earlier = new ArrayList<>();
        Path hosts = root.resolve(HOSTS);
        // Look in the hosts' folders too, since credentials made by 0.5.0 have the tokens' hashes only there.
        List<Path> folders = new ArrayList<>(Files.exists(hosts) ? DurableFiles.list(hosts) : List.of());
        folders.addFirst(root);
        for (Path folder : folders) {
            if (Files.exists(folder.resolve(FIRST_TOKENS))) {
                earlier.add(TokenList.read(folder.resolve(FIRST_TOKENS)));
            }
        }
        return earlier;
    }

    private TokenList firstTokens(List<Role> withNewSecret) throws IOException {
        List<TokenList> earlier = earlierTokens();
        List<Token> tokens = new ArrayList<>();
        for (Role role : Role.values()) {
            if (withNewSecret.contains(role)) {
                writeSecret(secretFile(role), Secrets.create() + "\n");
            }
            tokens.add(firstToken(role, earlier));
        }
        TokenList first = earlier.stream().reduce(TokenList.of(tokens), TokenList::replacing);
        DurableFiles.replace(root.resolve(FIRST_TOKENS), first.toJson());
        return first;
    }

    private Token firstToken(Role role, List<TokenList> earlier) throws IOException {
        Path file = secretFile(role);
        String name = "first-" + role;
        String remedy = ". Put it back, or give --replace-token " + role;
        if (Files.notExists(file)) {
            return earlier.stream()
                    .flatMap(list -> list.named(name).stream())
                    .filter(token ->
                            earlier.stream().noneMatch(list -> list.adopted().contains(token.sha256())))
                    .findFirst()
                    .orElseThrow(() -> new IOException(file + " is missing" + remedy));
        }
        String secret = Files.readString(file).strip();
        if (!Secrets.isWellFormed(secret)) {
            throw new IOException(file + " does not hold a token" + remedy);
        }
        List<Role> roles = role == Role.ADMIN ? List.of(Role.values()) : List.of(role);
        return new Token(name, roles, Files.getLastModifiedTime(file).toMillis(), Secrets.hash(secret));
    }

    private Path keyFile() {
        return root.resolve("ca-key.pem");
    }

    private Path secretFile(Role role) {
        return root.resolve(role + ".token");
    }

    private static void writeSecret(Path file, String text) throws IOException {
        DurableFiles.replace(file, text.getBytes(UTF_8));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }
}
