package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.text.Futures;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
 * <p>It is called on the thread that watches the connections, which must never block. A request that {@linkplain Route#startedBy needs
 * no thread} is started right there, and any other is given one.
 */
final class Router extends Handler.Abstract.NonBlocking {
    private final RouteTable routes;
    private final SiteGuard sites;
    private final Guard guard;
    private final MemoryAccount memory;
    private final CallThreads threads;
    private final Executor auditedReplies;

    /** {@code auditedReplies} sends the replies that have no thread, if their guard may block before it lets them go. */
    Router(
            List<Route> routes,
            SiteGuard sites,
            Guard guard,
            MemoryAccount memory,
            CallThreads threads,
            Executor auditedReplies) {
        this.routes = new RouteTable(routes);
        this.sites = sites;
        this.guard = guard;
        this.memory = memory;
        this.threads = threads;
        this.auditedReplies = auditedReplies;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        // An endpoint that waits for a window is not idle. Reads and writes that stall still time out.
        request.addIdleTimeoutListener(_ -> false);
        Exchange exchange = new Exchange(request, response, callback, routes);
        exchange.orFail(() -> dispatch(exchange));
        return true;
    }

    /** Answers a request that Jetty itself refused. One whose headers found no room is expected back. */
    boolean refuseUnparsed(Request request, Response response, Callback callback) {
        if (response.getStatus() == HttpStatus.SERVICE_UNAVAILABLE_503) {
            HeaderSkimmer headers = MeteredConnection.headersOf(request);
            routes.find(request.getMethod(), new Exchange(request, response, callback, routes).path())
                    .map(RouteTable.Match::route)
                    .ifPresent(route -> noteTurnedAway(
                            arrival(request, route, headers.authorization(), headers.idempotencyKey()), route));
        }
        return Exchange.refuseMalformed(request, response, callback);
    }

    static String routeOf(Request request) {
        return request.getAttribute(Route.class.getName()) instanceof String name ? name : "none";
    }

    private void dispatch(Exchange exchange) throws InterruptedException {
        Request request = exchange.request();
        Optional<RouteTable.Match> found = routes.find(request.getMethod(), exchange.path());
        try {
            LimitedConnector.refuseIfSurplus(request);
            sites.check(request);
        } catch (Problem problem) {
            found.ifPresent(match -> noteTurnedAway(arrival(request, match.route()), match.route(), problem));
            throw problem;
        }
        RouteTable.Match match = found.orElseThrow(() -> routes.refusalOf(exchange.path()));
        request.setAttribute(Route.class.getName(), match.name());
        Guard.Arrival arrival = arrival(request, match.route());
        if (match.route().start() == null || !guard.admitsAtOnce(arrival)) {
            giveThread(exchange, match, arrival);
        } else if (!match.route().takesBody()) {
            startHere(exchange, match, arrival);
        } else if (ShortBody.ifShort(request) instanceof ShortBody body) {
            Exchange gathered = new Exchange(body, exchange.response(), exchange.callback(), routes);
            body.gather(() -> gathered.orFail(() -> {
                // A token may have been revoked while the body came.
                if (body.isQuickToAnswer() && guard.admitsAtOnce(arrival)) {
                    startHere(gathered, match, arrival);
                } else {
                    giveThread(gathered, match, arrival);
                }
            }));
        } else {
            giveThread(exchange, match, arrival);
        }
    }

    private void startHere(Exchange exchange, RouteTable.Match match, Guard.Arrival arrival)
            throws InterruptedException {
        if (!tryWithoutThread(exchange, match, admit(arrival, match.route()))) {
            giveThread(exchange, match, arrival);
        }
    }

    private void giveThread(Exchange exchange, RouteTable.Match match, Guard.Arrival arrival) {
        exchange.request().getContext().execute(() -> exchange.orFail(() -> answerOnThread(exchange, match, arrival)));
    }

    private Guard.Visit admit(Guard.Arrival arrival, Route route) throws InterruptedException {
        try {
            return guard.admit(arrival);
        } catch (Problem problem) {
            noteTurnedAway(arrival, route, problem);
            throw problem;
        }
    }

    private void noteTurnedAway(Guard.Arrival arrival, Route route, Problem problem) {
        if (problem.isTemporary()) {
            noteTurnedAway(arrival, route);
        }
    }

    private void noteTurnedAway(Guard.Arrival arrival, Route route) {
        Runnable note = () -> {
            // Only a sender that is known may hold a window for as long as it retries.
            String key = guard.admitsAtOnce(arrival) ? arrival.idempotencyKey() : null;
            route.lane().noteTurnedAway(Objects.requireNonNullElse(key, ""));
        };
        if (guard.isStranger(arrival)) {
            guard.ifTokenIsNew(arrival, note);
        } else {
            note.run();
        }
    }

    private void answerOnThread(Exchange exchange, RouteTable.Match match, Guard.Arrival arrival)
            throws InterruptedException {
        Route route = match.route();
        Guard.Visit visit = admit(arrival, route);
        Runnable answer = () -> exchange.orFail(visit, () -> {
            try (Lane.Pass pass =
                            route.lane().enter(Objects.requireNonNullElse(arrival.idempotencyKey(), ""), threads);
                    CallRoom room = new CallRoom(memory, route.lane(), Optional.of(pass))) {
                room.holdOnly(0);
                Call call = Call.of(exchange, match, room, visit);
                if (route.access() == Access.PUBLIC) {
                    // Otherwise anybody could hold a thread and a place, by not reading.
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

    /** Tells whether it has taken the request on. It does not if that would mean waiting for memory. */
    private boolean tryWithoutThread(Exchange exchange, RouteTable.Match match, Guard.Visit visit) {
        Route route = match.route();
        CallRoom room = new CallRoom(memory, route.lane(), Optional.empty());
        if (!room.tryHoldWithoutThread(exchange.request() instanceof ShortBody body ? body.values() : 1)) {
            room.close();
            return false;
        }
        CompletableFuture<Call> ended = start(exchange, match, room, visit);
        var _ = ended.whenCompleteAsync(
                (_, _) -> exchange.orFail(visit, () -> {
                    room.close();
                    exchange.newReply(visit)
                            .sendShortAnswer(route.endpoint(), Futures.resultOf(ended), exchange.callback());
                }),
                replier(exchange, visit, ended));
        return true;
    }

    /** Returns the call once its work has ended, well or not. It fails if the call is refused before that. */
    private static CompletableFuture<Call> start(
            Exchange exchange, RouteTable.Match match, CallRoom room, Guard.Visit visit) {
        try {
            Call call = Call.of(exchange, match, room, visit);
            Lane.Pass pass =
                    Objects.requireNonNull(match.route().start()).lane().enterWithoutThread();
            return call.start().handle((_, _) -> {
                pass.close();
                return call;
            });
        } catch (RuntimeException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    /** Sending is most of a lookup's work, so it is not left to the engine's thread on which the answer arrives. */
    private Executor replier(Exchange exchange, Guard.Visit visit, CompletableFuture<Call> ended) {
        if (!visit.equals(Guard.Visit.UNWATCHED)) {
            return auditedReplies;
        }
        return ended.isDone() ? Runnable::run : LimitedConnector.selectorOf(exchange.request());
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
