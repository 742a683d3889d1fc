package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/**
 * Hands each request to the first route that fits it.
 *
 * <p>It is called on the thread that watches the connections, which must never block. So it gives each request a thread.
 */
final class Router extends Handler.Abstract.NonBlocking {
    private final RouteTable routes;
    private final SiteGuard sites;
    private final Guard guard;
    private final MemoryAccount memory;
    private final CallThreads threads;

    Router(RouteTable routes, SiteGuard sites, Guard guard, MemoryAccount memory, CallThreads threads) {
        this.routes = routes;
        this.sites = sites;
        this.guard = guard;
        this.memory = memory;
        this.threads = threads;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        // Ignore the idle time-out, since an endpoint may be waiting for a window. Reads and writes that stall still
        // time out.
        request.addIdleTimeoutListener(_ -> false);
        Exchange exchange = new Exchange(request, response, callback, routes);
        exchange.orFail(() -> dispatch(exchange));
        return true;
    }

    /**
     * Answers a request that Jetty itself refused. If there was no memory for its headers, its sender is expected
     * to retry.
     */
    boolean refuseUnparsed(Request request, Response response, Callback callback) {
        if (response.getStatus() == HttpStatus.SERVICE_UNAVAILABLE_503) {
            HeaderSkimmer headers = MeteredConnection.headersOf(request);
            routes.find(request.getMethod(), new Exchange(request, response, callback, routes).path())
                    .ifPresent(match -> noteTurnedAway(
                            arrival(request, match.route(), headers.authorization(), headers.idempotencyKey()),
                            match,
                            headers.writer()));
        }
        return Exchange.refuseMalformed(request, response, callback);
    }

    static String routeOf(Request request) {
        return request.getAttribute(Route.class.getName()) instanceof String name ? name : "none";
    }

    private void dispatch(Exchange exchange) throws IOException, InterruptedException {
        Request request = exchange.request();
        Optional<RouteTable.Match> found = routes.find(request.getMethod(), exchange.path());
        exchange.alwaysSend(() -> headersFor(request, found));
        boolean isLifeSign = found.filter(match -> match.route().lane().equals(Lane.ofLifeSigns()))
                .isPresent();
        try {
            if (!isLifeSign) {
                LimitedConnector.refuseIfSurplus(request);
            }
            sites.check(request);
        } catch (Problem problem) {
            found.ifPresent(match -> noteTurnedAway(request, match, problem));
            throw problem;
        }
        RouteTable.Match match = found.orElseThrow(() -> routes.refusalOf(exchange.path()));
        request.setAttribute(Route.class.getName(), match.name());
        if (isLifeSign) {
            answerAtOnce(exchange, match);
            return;
        }
        Guard.Arrival arrival = arrival(request, match.route());
        exchange.request().getContext().execute(() -> exchange.orFail(() -> answerOnThread(exchange, match, arrival)));
    }

    private Map<String, String> headersFor(Request request, Optional<RouteTable.Match> found) {
        if (!guard.knows(request.getHeaders().get(HttpHeader.AUTHORIZATION))) {
            return Map.of();
        }
        return found.map(match -> match.route().replyHeaders().get()).orElseGet(routes::headersOfRefusals);
    }

    private void answerAtOnce(Exchange exchange, RouteTable.Match match) throws IOException, InterruptedException {
        try (CallRoom room = new CallRoom(memory, match.route().lane(), Optional.empty())) {
            Call call = Call.of(exchange, match, room, Guard.Visit.UNWATCHED);
            exchange.newReply(Guard.Visit.UNWATCHED)
                    .sendWithoutWaiting(match.route().endpoint(), call, exchange.callback());
        }
    }

    private Guard.Visit admit(Request request, RouteTable.Match match, Guard.Arrival arrival)
            throws InterruptedException {
        try {
            return guard.admit(arrival);
        } catch (Problem problem) {
            noteTurnedAway(request, match, problem);
            throw problem;
        }
    }

    private void noteTurnedAway(Request request, RouteTable.Match match, Problem problem) {
        if (problem.isTemporary()) {
            noteTurnedAway(arrival(request, match.route()), match, writerHeaderOf(request));
        }
    }

    private void noteTurnedAway(Guard.Arrival arrival, RouteTable.Match match, @Nullable String writerHeader) {
        // Identify the sender only if its token is known to be valid, since windows wait for it for as long as it
        // retries.
        Runnable note = () -> match.route()
                .lane()
                .noteTurnedAway(
                        guard.admitsAtOnce(arrival) ? Sender.of(match, arrival, writerHeader, -1) : Sender.UNKNOWN);
        if (guard.isStranger(arrival)) {
            guard.ifTokenIsNew(arrival, note);
        } else {
            note.run();
        }
    }

    private void answerOnThread(Exchange exchange, RouteTable.Match match, Guard.Arrival arrival)
            throws InterruptedException {
        Route route = match.route();
        Sender sender = Sender.of(
                match,
                arrival,
                writerHeaderOf(exchange.request()),
                exchange.request().getLength());
        Guard.Visit visit = admit(exchange.request(), match, arrival);
        Runnable answer = () -> exchange.orFail(visit, () -> {
            try (Lane.Pass pass = route.lane().enter(sender, threads);
                    CallRoom room = new CallRoom(memory, route.lane(), Optional.of(pass))) {
                room.holdOnly(0);
                Call call = Call.of(exchange, match, room, visit);
                if (route.access() == Access.PUBLIC) {
                    // Do not wait for a public reply to be read, or anybody could hold a thread and a place in the lane
                    // by not reading.
                    exchange.newReply(visit).sendWithoutWaiting(route.endpoint(), call, exchange.callback());
                    return;
                }
                exchange.newReply(visit).sendAnswer(route.endpoint(), call);
            }
            exchange.callback().succeeded();
        });
        if (route.lane().onlyWaits()) {
            Thread.startVirtualThread(answer);
        } else {
            answer.run();
        }
    }

    private static @Nullable String writerHeaderOf(Request request) {
        return request.getHeaders().get(Sender.WRITER_HEADER);
    }

    private static Guard.Arrival arrival(Request request, Route route) {
        HttpFields headers = request.getHeaders();
        return arrival(request, route, headers.get(HttpHeader.AUTHORIZATION), headers.get("Idempotency-Key"));
    }

    private static Guard.Arrival arrival(
            Request request, Route route, @Nullable String authorization, @Nullable String idempotencyKey) {
        return new Guard.Arrival(
                route.access(),
                Request.getRemoteAddr(request),
                request.getMethod(),
                request.getHttpURI().getPathQuery(),
                authorization,
                idempotencyKey);
    }
}
