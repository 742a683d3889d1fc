package dev.windlass.engine.wire;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Network;
import java.lang.reflect.ParameterizedType;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Notices and calls between nodes. Either may be lost. Those from a node to itself skip the network and the codec. */
public final class Rpc {
    /** How often a waiting call asks whether it is still wanted. */
    private static final long POLL_MILLIS = 100;

    /** A call that takes longer raises doubt about the link. */
    private static final long SLOW_MILLIS = 400;

    private final int self;
    private final Fibers fibers;
    private final Network network;
    private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<Record>> openCalls = new ConcurrentHashMap<>();
    private final Reachability reachability;
    private long nextCall;

    /** {@code firstCall} is random, so that an answer to an earlier process on this node matches no call. */
    public Rpc(int self, Fibers fibers, Network network, long firstCall) {
        this.self = self;
        this.fibers = fibers;
        this.network = network;
        this.nextCall = firstCall;
        this.reachability = new Reachability(fibers);
        serveNotices(Reachability.Ping.class, (sender, _) -> tell(sender, new Reachability.Pong()));
        serveNotices(Reachability.Pong.class, (sender, _) -> reachability.heardFrom(sender));
    }

    /** Starts receiving. All handlers must be in place. */
    public void listen() {
        network.listen((sender, frame) ->
                Envelope.decode(frame, this::bodyClass).ifPresent(envelope -> receive(sender, envelope)));
    }

    /** Handles each notice of a class, with its sender, on a fiber of its own. */
    public <N extends Record & Message> void serveNotices(Class<N> type, BiConsumer<Integer, N> handler) {
        addRoute(new Route(
                type,
                Request.Done.class,
                fibers::spawn,
                (sender, envelope) -> handler.accept(sender, type.cast(envelope.body()))));
    }

    /** Answers each request of a class on a fiber of its own. An {@link EngineException} goes back to the caller. */
    public <R extends Record, Q extends Record & Request<R>> void serve(Class<Q> type, Function<Q, R> handler) {
        serve(type, fibers::spawn, handler);
    }

    /** Like {@link #serve}, for a handler that never waits and so needs no fiber. */
    public <R extends Record, Q extends Record & Request<R>> void serveAtOnce(Class<Q> type, Function<Q, R> handler) {
        serve(type, fibers::runInTurn, handler);
    }

    private <R extends Record, Q extends Record & Request<R>> void serve(
            Class<Q> type, Consumer<Runnable> runner, Function<Q, R> handler) {
        Class<?> answerClass =
                (Class<?>) ((ParameterizedType) type.getGenericInterfaces()[0]).getActualTypeArguments()[0];
        addRoute(new Route(type, answerClass, runner, (sender, envelope) -> {
            Q request = type.cast(envelope.body());
            Consumer<Envelope> reply = outcome -> {
                if (envelope.kind() == Envelope.Kind.REQUEST) {
                    send(sender, request.lane(), outcome);
                }
            };
            try {
                reply.accept(
                        new Envelope(Envelope.Kind.ANSWER, envelope.type(), envelope.call(), handler.apply(request)));
            } catch (EngineException e) {
                var refusal = new Envelope.Refusal(e.reason(), String.valueOf(e.getMessage()));
                reply.accept(new Envelope(Envelope.Kind.REFUSAL, envelope.type(), envelope.call(), refusal));
            }
        }));
    }

    /** Sends a notice, or a request that is to get no answer. */
    public <N extends Record & Message> void tell(int node, N notice) {
        send(node, notice.lane(), new Envelope(Envelope.Kind.NOTICE, Envelope.typeOf(notice.getClass()), 0, notice));
    }

    /**
     * Sends a request once, and waits for the answer for as long as {@code stillWanted} holds.
     *
     * @throws EngineException if the handler threw one, or no answer came
     */
    @SuppressWarnings("unchecked") // The answer was decoded as, or produced by a handler of, the request's R.
    public <R extends Record, Q extends Record & Request<R>> R call(
            int node, Q request, long timeoutMillis, BooleanSupplier stillWanted) {
        long call = nextCall++;
        long start = fibers.now();
        CompletableFuture<Record> answer = new CompletableFuture<>();
        openCalls.put(call, answer);
        try {
            send(
                    node,
                    request.lane(),
                    new Envelope(Envelope.Kind.REQUEST, Envelope.typeOf(request.getClass()), call, request));
            while (!fibers.awaitDone(answer, POLL_MILLIS)) {
                long waited = fibers.now() - start;
                if (waited >= SLOW_MILLIS && node != self) {
                    reachability.doubt(node, () -> tell(node, new Reachability.Ping()));
                }
                if (waited >= timeoutMillis || !stillWanted.getAsBoolean()) {
                    throw EngineException.unavailable("Node " + node + " did not answer node " + self);
                }
            }
            return (R) fibers.await(answer);
        } finally {
            openCalls.remove(call);
        }
    }

    /** Has the connections to and from a node made, if they are not there yet. */
    public void greet(int node) {
        tell(node, new Reachability.Ping());
    }

    /** Returns the nodes that this one has needed, and has been unable to reach for some seconds. */
    public int[] unreachableNodes() {
        return reachability.unreachableNodes();
    }

    /** Tells whether a node has left a call, and then two seconds of pings, unanswered. */
    public boolean isSilent(int node) {
        return reachability.isSilent(node);
    }

    /** Stops asking after nodes that are gone for good. */
    public void stopDoubting(Set<Integer> gone) {
        gone.forEach(reachability::heardFrom);
    }

    private void send(int node, Network.Lane lane, Envelope envelope) {
        if (node == self) {
            receive(self, envelope);
            return;
        }
        byte[] frame = envelope.encode();
        // The engine bounds all of its own messages, but only a job decides how large its answers are.
        if (envelope.kind() == Envelope.Kind.ANSWER && frame.length > Network.MAX_FRAME_BYTES) {
            throw EngineException.jobFailed("Node " + self + " has an answer of " + frame.length
                    + " bytes, and the limit is " + (Network.MAX_FRAME_BYTES >> 20) + " MiB");
        }
        network.send(node, lane, frame);
    }

    private void receive(int sender, Envelope envelope) {
        if (envelope.kind() == Envelope.Kind.NOTICE || envelope.kind() == Envelope.Kind.REQUEST) {
            Route route = Objects.requireNonNull(routes.get(envelope.type()));
            route.runner().accept(() -> route.handler().accept(sender, envelope));
            return;
        }
        CompletableFuture<Record> answer = openCalls.get(envelope.call());
        if (answer != null
                && envelope.body() instanceof Envelope.Refusal(EngineException.Reason reason, String message)) {
            answer.completeExceptionally(new EngineException(reason, message));
        } else if (answer != null) {
            answer.complete(envelope.body());
        }
    }

    private Optional<Class<?>> bodyClass(Envelope.Kind kind, int type) {
        return Optional.ofNullable(routes.get(type)).map(route -> switch (kind) {
            case NOTICE, REQUEST -> route.messageClass();
            case ANSWER -> route.answerClass();
            case REFUSAL -> Envelope.Refusal.class;
        });
    }

    private void addRoute(Route route) {
        if (routes.putIfAbsent(Envelope.typeOf(route.messageClass()), route) != null) {
            throw new IllegalStateException("Two handlers claim the type of " + route.messageClass());
        }
    }

    private record Route(
            Class<?> messageClass,
            Class<?> answerClass,
            Consumer<Runnable> runner,
            BiConsumer<Integer, Envelope> handler) {}
}
