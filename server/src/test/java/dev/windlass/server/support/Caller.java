package dev.windlass.server.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Login;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls one node on loopback, once for each method call. */
public record Caller(int port, Login login) {
    public static final String BINARY = "application/octet-stream";
    public static final String CSV = "text/csv";
    public static final String JSON_LINES = "application/x-ndjson";

    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Map<Login, HttpClient> CLIENTS = new ConcurrentHashMap<>();

    public Caller(int port) {
        this(port, Login.NONE);
    }

    /** Returns a caller with another token, or with none. */
    public Caller as(String token) {
        return new Caller(port, new Login(token, login.tls()));
    }

    public record Answer(HttpResponse<String> response) {
        public int status() {
            return response.statusCode();
        }

        public String header(String name) {
            return response.headers().firstValue(name).orElse(null);
        }

        /** Returns the body of a 200. */
        public String text() {
            assertThat(status()).as(response.body()).isEqualTo(200);
            return response.body();
        }

        public JsonNode json() {
            return parse(text());
        }

        /** Returns the lines of a CSV body, after checking its header. */
        public List<String> rowsUnder(String header) {
            assertThat(text()).startsWith(header + "\n");
            return text().lines().skip(1).toList();
        }

        public JsonNode problem(int expectedStatus, String cause) {
            assertThat(status()).as(response.body()).isEqualTo(expectedStatus);
            assertThat(header("Content-Type")).isEqualTo("application/problem+json");
            assertThat(header("Retry-After") != null).isEqualTo(status() == 429 || status() == 503);
            JsonNode problem = parse(response.body());
            assertThat(problem.get("detail").asString()).contains(cause);
            return problem;
        }
    }

    public static JsonNode parse(String json) {
        return JsonMapper.shared().readTree(json);
    }

    public static String toJson(Object value) {
        return JsonMapper.shared().writeValueAsString(value);
    }

    public static String escape(String id) {
        return URLEncoder.encode(id, UTF_8).replace("+", "%20");
    }

    public static byte[] binary(long... triples) {
        ByteBuffer body = ByteBuffer.allocate(triples.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        body.asLongBuffer().put(triples);
        return body.array();
    }

    public HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(
                        URI.create((login.tls() == null ? "http" : "https") + "://127.0.0.1:" + port + path))
                .timeout(TIMEOUT);
    }

    public Answer get(String path) {
        return send(request(path));
    }

    public Answer post(String path, String json) {
        return send(request(path).header("Content-Type", "application/json").POST(BodyPublishers.ofString(json)));
    }

    public Answer links(String key, String contentType, byte[] body) {
        return send(request("/v1/links")
                .header("Idempotency-Key", key)
                .header("Content-Type", contentType)
                .POST(BodyPublishers.ofByteArray(body)));
    }

    public Answer csv(String key, String body) {
        return links(key, CSV, body.getBytes(UTF_8));
    }

    public Answer records(String key, String csv) {
        return send(request("/v1/records")
                .header("Idempotency-Key", key)
                .header("Content-Type", CSV)
                .POST(BodyPublishers.ofString(csv)));
    }

    public Answer watermark(long time) {
        return post("/v1/watermark", toJson(Map.of("time", time)));
    }

    public Answer lookup(List<?> accounts) {
        return post("/v1/lookup", toJson(Map.of("accounts", accounts)));
    }

    public Answer send(HttpRequest.Builder request) {
        return new Answer(send(request, BodyHandlers.ofString()));
    }

    public <T> HttpResponse<T> send(HttpRequest.Builder request, BodyHandler<T> handler) {
        try {
            return CLIENTS.computeIfAbsent(login, _ -> login.httpClient().build())
                    .send(login.authorized(request), handler);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Opens a connection and sends text on it, one byte for each character. */
    public Socket open(String text) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }

    /** Sends text as it is, ends the sending side, and returns all that comes back. */
    public String raw(String text) throws IOException {
        try (Socket socket = open(text)) {
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
