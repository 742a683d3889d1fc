package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.server.text.Excerpts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;

/** Hands each request to the first route that fits it, and turns every failure into a {@link Problem}. */
final class Router extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final int RETRY_AFTER_SECONDS = 1;

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private final List<Route> routes;
    private final SiteGuard sites;
    private final Guard guard;
    private final MemoryAccount memory;
    private final CallThreads threads;

    Router(List<Route> routes, SiteGuard sites, Guard guard, MemoryAccount memory, CallThreads threads) {
        this.memory = memory;
        this.threads = threads;
        this.routes = routes;
        this.sites = sites;
        this.guard = guard;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        // An endpoint that waits for a window is not idle. Reads and writes that stall still time out.
        request.addIdleTimeoutListener(_ -> false);
        orFail(request, response, callback, () -> dispatch(request, response, callback));
        return true;
    }

    private void orFail(Request request, Response response, Callback callback, Work work) {
        try {
            work.run();
        } catch (Problem problem) {
            refuse(problem, request, response, callback);
        } catch (IOException | UncheckedIOException | JacksonIOException | InterruptedException e) {
            callback.failed(new EofException(e));
        } catch (RuntimeException e) {
            LOG.error("Could not answer {} {}", request.getMethod(), Excerpts.quote(path(request)), e);
            refuse(
                    new Problem(HttpStatus.INTERNAL_SERVER_ERROR_500, "Internal error: " + e),
                    request,
                    response,
                    callback);
        }
    }

    /** Answers a request that Jetty itself refused, before any route saw it. */
    static boolean refuseMalformed(Request request, Response response, Callback callback) {
        String detail = "The request is not valid HTTP: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
        // Jetty answers a request line that it cannot make out with a 505, although the mistake is the client's.
        int status = HttpStatus.isClientError(response.getStatus()) ? response.getStatus() : HttpStatus.BAD_REQUEST_400;
        send(new Problem(status, detail), response, callback);
        return true;
    }

    static String routeOf(Request request) {
        return request.getAttribute(Route.class.getName()) instanceof Route route
                ? route.method() + " " + route.pattern()
                : "none";
    }

    private void dispatch(Request request, Response response, Callback callback)
            throws IOException, InterruptedException {
        List<String> path = Route.segments(path(request));
        Optional<Route> found = routes.stream()
                .filter(candidate -> candidate.methods().contains(request.getMethod()) && candidate.matches(path))
                .findFirst();
        Guard.Visit visit = admit(request, found);
        Route route = found.orElseThrow();
        Work answer = () -> {
            answer(route, path, visit, request, response);
            callback.succeeded();
        };
        if (route.lane().onlyWaits()) {
            Thread.startVirtualThread(() -> orFail(request, response, callback, answer));
        } else {
            answer.run();
        }
    }

    private Guard.Visit admit(Request request, Optional<Route> found) throws IOException, InterruptedException {
        try {
            LimitedConnector.refuseIfSurplus(request);
            sites.check(request);
            Route route = found.orElseThrow(() -> noRoute(request));
            request.setAttribute(Route.class.getName(), route);
            return guard.admit(arrival(request, route));
        } catch (Problem problem) {
            if (problem.isTemporary()) {
                found.ifPresent(route -> route.lane().noteTurnedAway());
            }
            throw problem;
        }
    }

    private void answer(Route route, List<String> path, Guard.Visit visit, Request request, Response response)
            throws IOException, InterruptedException {
        String key = Objects.requireNonNullElse(request.getHeaders().get("Idempotency-Key"), "");
        try (Lane.Pass pass = route.lane().enter(key, threads);
                CallRoom room = new CallRoom(memory, route.lane(), pass::noteDelay)) {
            room.holdOnly(0);
            addCommonHeaders(response);
            Call call = new Call(request, route.argument(path), room, visit);
            call.requireOnlyWhatIsTakenBy(route);
            new Reply(response, visit).sendAnswer(route.endpoint(), call);
        } catch (IOException | InterruptedException | RuntimeException e) {
            visit.onFailure(e instanceof Problem problem ? problem.status() : null);
            throw e;
        }
    }

    private static Guard.Arrival arrival(Request request, Route route) {
        return new Guard.Arrival(
                route.access(),
                Request.getRemoteAddr(request),
                request.getMethod(),
                request.getHttpURI().getPathQuery(),
                request.getHeaders().get(HttpHeader.AUTHORIZATION),
                request.getHeaders().get("Idempotency-Key"));
    }

    private Problem noRoute(Request request) {
        String allowed = allowedMethods(request);
        String path = Excerpts.quote(path(request));
        return allowed.isEmpty()
                ? new Problem(HttpStatus.NOT_FOUND_404, "There is no call at " + path)
                : new Problem(HttpStatus.METHOD_NOT_ALLOWED_405, path + " takes only " + allowed);
    }

    private String allowedMethods(Request request) {
        List<String> path = Route.segments(path(request));
        return String.join(
                ", ",
                routes.stream()
                        .filter(route -> route.matches(path))
                        .flatMap(route -> route.methods().stream())
                        .distinct()
                        .toList());
    }

    private void refuse(Problem problem, Request request, Response response, Callback callback) {
        if (response.isCommitted()) {
            callback.failed(new EofException(problem));
            return;
        }
        response.reset();
        switch (problem.status()) {
            case HttpStatus.UNAUTHORIZED_401 -> response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
            case HttpStatus.METHOD_NOT_ALLOWED_405 ->
                response.getHeaders().put(HttpHeader.ALLOW, allowedMethods(request));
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
        if (LimitedConnector.shouldClose(response.getRequest())) {
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
    }

    /** Returns the path as it was sent. Decoding it before splitting it would break ids that hold a slash. */
    private static String path(Request request) {
        return Objects.requireNonNullElse(request.getHttpURI().getPath(), "");
    }
}
