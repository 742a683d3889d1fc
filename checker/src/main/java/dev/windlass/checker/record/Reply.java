package dev.windlass.checker.record;

import dev.windlass.checker.history.Call;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A response whose headers have arrived. */
record Reply(int node, long startUs, HttpResponse<InputStream> response, Duration idleLimit) {
    /** The reply breaks the interface. */
    static final class MalformedException extends RuntimeException {
        MalformedException(String problem) {
            super(problem);
        }
    }

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedException(problem);
        }
    }

    int status() {
        return response.statusCode();
    }

    String header(String name) {
        return response.headers().firstValue(name).orElse("");
    }

    /** The call, as ending now. */
    Call call() {
        return new Call(node, startUs, Clock.nowUs());
    }

    /** The body of a 200. */
    JsonNode json() throws IOException {
        return JsonMapper.shared().readTree(content().readAllBytes());
    }

    /** The body of a 202. */
    JsonNode accepted() throws IOException {
        if (status() != 202) {
            throw new MalformedException("status " + status() + ": " + problem());
        }
        return JsonMapper.shared().readTree(body().readAllBytes());
    }

    /** The body of a 200, as a stream. */
    InputStream content() throws IOException {
        if (status() != 200) {
            throw new MalformedException("status " + status() + ": " + problem());
        }
        return body();
    }

    /** The body of an error. */
    JsonNode problem() throws IOException {
        require(
                header("Content-Type").startsWith("application/problem+json"),
                "status " + status() + " is not application/problem+json");
        JsonNode problem = JsonMapper.shared().readTree(body().readAllBytes());
        require(!problem.path("detail").asString("").isBlank(), "status " + status() + " has no detail");
        return problem;
    }

    /** The HTTP client's time-out ends with the headers, so a node paused in mid-body needs one of ours. */
    private InputStream body() {
        return new FilterInputStream(response.body()) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                var done = new CompletableFuture<Boolean>();
                var _ = done.completeOnTimeout(false, idleLimit.toMillis(), TimeUnit.MILLISECONDS)
                        .thenAccept(inTime -> {
                            if (!inTime) {
                                IOUtils.closeQuietly(in);
                            }
                        });
                try {
                    return in.read(bytes, offset, length);
                } finally {
                    done.complete(true);
                }
            }
        };
    }
}
