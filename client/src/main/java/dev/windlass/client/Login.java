package dev.windlass.client;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The token with which a client signs in to a secured cluster, and the certificates that it trusts.
 *
 * @param token the bearer token, for a cluster that needs one
 * @param tls whom to trust, if not the JVM's defaults: see {@link Trust}
 */
public record Login(@Nullable String token, @Nullable SSLContext tls) {
    public static final Login NONE = new Login(null, null);

    public Login {
        // Check the token's characters here. The JDK would refuse a bad one too, but in a message that quotes the
        // secret.
        if (token != null && !token.matches("[!-~]+")) {
            throw new IllegalArgumentException("A token is one word of ASCII, and this one is not");
        }
    }

    /** Takes the token from {@code WINDLASS_TOKEN}, and trusts the PEM file named in {@code WINDLASS_CA}. Both are optional. */
    public static Login fromEnvironment() {
        String token = System.getenv().getOrDefault("WINDLASS_TOKEN", "").strip();
        String authority = System.getenv().getOrDefault("WINDLASS_CA", "");
        return new Login(token.isEmpty() ? null : token, authority.isEmpty() ? null : Trust.in(Path.of(authority)));
    }

    /** Returns a login with every role, for the cluster that {@code windlass cluster} runs in a directory. */
    public static Login toLocalCluster(Path directory) throws IOException {
        Path credentials = directory.resolve("credentials");
        return Files.exists(credentials)
                ? new Login(
                        Files.readString(credentials.resolve("admin.token")).strip(),
                        Trust.in(credentials.resolve("ca.pem")))
                : NONE;
    }

    /** Begins an HTTP client that trusts the cluster. */
    public HttpClient.Builder httpClient() {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        return tls == null ? builder : builder.sslContext(tls);
    }

    /** Finishes a request, with the token. */
    public HttpRequest authorized(HttpRequest.Builder request) {
        return (token == null ? request : request.setHeader("Authorization", "Bearer " + token)).build();
    }

    /** Leaves out the token. */
    @Override
    public String toString() {
        return "Login";
    }
}
