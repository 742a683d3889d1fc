package dev.windlass.server.http;

import dev.windlass.engine.EngineException;
import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;

/** One request and its response. It turns every failure into a {@link Problem}, or into a broken connection. */
record Exchange(Request request, Response response, Callback callback, RouteTable routes) {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
    static final int RETRY_AFTER_SECONDS = 1;

    interface Work {
        void run() throws IOException, InterruptedException;
    }

    private record OwnHeaders(Supplier<Map<String, String>> all) {}

    /** Answers a request that Jetty itself refused, before any route saw it. */
    static boolean refuseMalformed(Request request, Response response, Callback callback) {
        if (response.getStatus() == HttpStatus.SERVICE_UNAVAILABLE_503) {
            send(new Problem(response.getStatus(), MeteredConnection.NO_ROOM), response, callback);
            return true;
        }
        String detail = "The request is not valid HTTP: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
        // Jetty answers a request line that it cannot make out with a 505, although the mistake is the client's.
        int status = HttpStatus.isClientError(response.getStatus()) ? response.getStatus() : HttpStatus.BAD_REQUEST_400;
        send(new Problem(status, detail), response, callback);
        return true;
    }

    String path() {
        return Objects.requireNonNullElse(request.getHttpURI().getPath(), "");
    }

    /** Has the reply carry some headers, even if it turns out to be a refusal. */
    void alwaysSend(Supplier<Map<String, String>> headers) {
        request.setAttribute(OwnHeaders.class.getName(), new OwnHeaders(headers));
    }

    Reply newReply(Guard.Visit visit) {
        addCommonHeaders(response);
        return new Reply(response, visit);
    }

    void orFail(Work work) {
        orFail(Guard.Visit.UNWATCHED, work);
    }

    /**
     * Runs the work, and turns a failure into an error reply. The guard's {@code visit} is told of it before the
     * client is.
     */
    void orFail(Guard.Visit visit, Work work) {
        try {
            work.run();
        } catch (Problem problem) {
            visit.onFailure(problem.status());
            refuse(problem);
        } catch (EngineException refusal) {
            Problem problem = Problem.of(refusal);
            visit.onFailure(problem.status());
            refuse(problem);
        } catch (IOException | UncheckedIOException | JacksonIOException | InterruptedException e) {
            visit.onFailure(null);
            callback.failed(new EofException(e));
        } catch (RuntimeException | Error e) {
            // Fail the request here. Jetty does not see what is thrown on our threads, and would leave the client
            // waiting for ever.
            visit.onFailure(null);
            LOG.error("Could not answer {} {}", request.getMethod(), Excerpts.quote(path()), e);
            refuse(new Problem(HttpStatus.INTERNAL_SERVER_ERROR_500, "Internal error: " + e));
        }
    }

    private void refuse(Problem problem) {
        if (response.isCommitted()) {
            callback.failed(new EofException(problem));
            return;
        }
        response.reset();
        switch (problem.status()) {
            case HttpStatus.UNAUTHORIZED_401 -> response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
            case HttpStatus.METHOD_NOT_ALLOWED_405 ->
                response.getHeaders().put(HttpHeader.ALLOW, routes.allowedMethods(path()));
            default -> {}
        }
        if (problem.isClosing()) {
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
        // Most clients send their whole body before they read. If the rest were not discarded, they would see a reset
        // connection in place of the refusal. Discarding holds no thread and no memory.
        Runnable discardBody = () -> Content.Source.consumeAll(request, Callback.from(callback::succeeded));
        send(problem, response, Callback.from(discardBody, callback::failed));
    }

    private static void send(Problem problem, Response response, Callback callback) {
        response.setStatus(problem.status());
        addCommonHeaders(response);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, Problem.MEDIA_TYPE);
        if (problem.isTemporary()) {
            response.getHeaders().put(HttpHeader.RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        response.write(true, ByteBuffer.wrap(problem.toJson()), callback);
    }

    private static void addCommonHeaders(Response response) {
        response.getHeaders().put(HttpHeader.CACHE_CONTROL, "no-store").put("X-Content-Type-Options", "nosniff");
        if (response.getRequest().getAttribute(OwnHeaders.class.getName()) instanceof OwnHeaders own) {
            own.all().get().forEach(response.getHeaders()::put);
        }
        if (LimitedConnector.shouldClose(response.getRequest())
                || Presence.hasSpoiledConnection(response.getRequest())) {
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
    }
}
