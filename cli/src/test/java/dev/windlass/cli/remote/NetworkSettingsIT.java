package dev.windlass.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands connect in networks that need more than a plain IPv4 address. A listening socket stands in for their peer. */
@Timeout(120)
@Tag("own-cores")
class NetworkSettingsIT {
    @TempDir
    Path directory;

    @AutoClose
    final ServerSocket peer = new ServerSocket();

    NetworkSettingsIT() throws IOException {}

    @BeforeEach
    void listen() throws IOException {
        peer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        peer.setSoTimeout(100);
    }

    @Test
    void aSourceLogsInWithOAuth() throws Exception {
        String claims =
                "{\"sub\": \"windlass\", \"exp\": %d}".formatted(Instant.now().getEpochSecond() + 3_600);
        Path token = Files.writeString(
                directory.resolve("token"),
                encode("{\"alg\": \"HS256\"}") + "." + encode(claims) + "." + encode("signed"));
        Path config = Files.writeString(directory.resolve("oauth.properties"), """
                security.protocol=SASL_PLAINTEXT
                sasl.mechanism=OAUTHBEARER
                sasl.jaas.config=%1$s.OAuthBearerLoginModule required;
                sasl.login.callback.handler.class=%1$s.OAuthBearerLoginCallbackHandler
                sasl.oauthbearer.token.endpoint.url=%2$s
                """.formatted(
                        "org.apache.kafka.common.security.oauthbearer", token.toUri()));
        String address = "127.0.0.1:" + peer.getLocalPort();

        try (Launch source = start(
                "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + token.toUri(),
                "kafka",
                "links",
                "--brokers",
                address,
                "--url",
                "http://" + address,
                "--config",
                config)) {
            // The test's socket stands in for the token server, which a Kafka client calls before it connects to a
            // broker.
            awaitConnectionFrom(source);
        }
    }

    /** The test's JVM has no IPv6 sockets itself, so it checks which flags the source's JVM was started with. */
    @Test
    void aSourceIsNotConfinedToIpv4() throws Exception {
        String address = "127.0.0.1:" + peer.getLocalPort();

        try (Launch source = start(
                "-XshowSettings:properties", "kafka", "links", "--brokers", address, "--url", "http://" + address)) {
            awaitConnectionFrom(source);

            assertThat(source.stderr()).content().contains("windlass.launcher").doesNotContain("preferIPv4Stack");
        }
    }

    /** By default a JVM caches a failed DNS lookup for 10 s. */
    @Test
    void aNameThatWasMissingIsSoonLookedUpAgain() throws Exception {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");

        try (Launch status =
                start("-Djdk.net.hosts.file=" + hosts, "status", "--url", "http://pod.test:" + peer.getLocalPort())) {
            while (Files.readString(status.stderr()).isEmpty()) {
                Thread.sleep(20);
            }
            Files.writeString(hosts, "127.0.0.1 localhost pod.test\n");
            long added = System.nanoTime();
            awaitConnectionFrom(status);

            assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - added)).isLessThan(6_000);
        }
    }

    private Launch start(String flag, Object... arguments) throws IOException {
        return Launch.startWith(
                Map.of("WINDLASS_JAVA_OPTS", "-Xmx256m " + flag), Launch.LAUNCHER, directory, arguments);
    }

    private void awaitConnectionFrom(Launch command) throws IOException {
        while (true) {
            try (Socket _ = peer.accept()) {
                return;
            } catch (SocketTimeoutException _) {
                assertThat(command.process().isAlive())
                        .as(Files.readString(command.stderr()))
                        .isTrue();
            }
        }
    }

    private static String encode(String text) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
    }
}
