package dev.windlass.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** One part of a window's labels. Part I is first asked of node I, which holds it if there is one for each node. */
public record LabelExport(long window, int part, int parts) {
    private static final int BUFFER_CHARS = 1 << 16;

    /** Reduces the part's {@code account,label} rows to a value. A broken download starts afresh on another node. */
    public <T> T read(Nodes nodes, Function<Stream<String>, T> reducer) throws InterruptedException {
        return readBytes(
                nodes,
                rows -> reducer.apply(new BufferedReader(new InputStreamReader(rows, UTF_8), BUFFER_CHARS).lines()));
    }

    /** The same, from the bytes after the header. */
    public <T> T readBytes(Nodes nodes, BodyReader<T> reducer) throws InterruptedException {
        String path = "/v1/labels?window=" + window + "&part=" + part + "&of=" + parts;
        return nodes.untilAnswered(path, part, node -> {
            HttpResponse<InputStream> response = nodes.send(
                    HttpRequest.newBuilder(node.resolve(path)).timeout(nodes.patience()), BodyHandlers.ofInputStream());
            // Before JDK 26 a request's time-out ends with the reply's headers, and a body may stall too.
            CompletableFuture<Boolean> finished = new CompletableFuture<>();
            var _ = finished.orTimeout(nodes.patience().toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> abandon(response.body()));
            try (InputStream body = response.body()) {
                String header = BodyReader.line(body);
                Nodes.requireOk(response, header);
                String named = response.headers().firstValue("Windlass-Window").orElse("none");
                if (!header.equals("account,label") || !named.equals(Long.toString(window))) {
                    throw new RequestFailure(path + " gave window " + named + " under the header " + header);
                }
                return reducer.read(body);
            } catch (UncheckedIOException e) {
                throw new IOException("the export was cut", e);
            } finally {
                finished.complete(true);
            }
        });
    }

    private static boolean abandon(InputStream body) {
        try {
            body.close();
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
