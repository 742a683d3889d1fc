package dev.windlass.engine.wire;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.schema.Encoding;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Notices and calls between nodes. Either may be lost. Those from a node to itself skip the network and the codec. */
public final class Rpc {
    /** A node's network thread answers within this time, unless something is wrong. A reader then tries elsewhere. */
    public static final long LATE_MILLIS = 40;

    /** How often a node that seems unreachable is pinged. */
    public static final long PING_MILLIS = 250;

    /** How often a waiting call asks whether it is still wanted. */
    private static final long POLL_MILLIS = 100;

    /**
     * A transfer that is still waiting for its bytes to get through after this long has its connection checked by
     * {@link BulkLines}.
     */
    private static final long LINE_DOUBT_MILLIS = 2_500;

    private final int self;

    private final Fibers fibers;
    private final Network network;
    private final int largeMessageBytes;
    private final Map<Class<?>, Route> routes = new ConcurrentHashMap<>();
    private final Map<Long, OpenCall> openCalls = new ConcurrentHashMap<>();
    private final Map<Integer, Long> pongTimes = new HashMap<>();
    private final Reachability reachability;
    private final BulkLines bulkLines;
    private final Callers callers;
    private IntConsumer pulseWatcher = _ -> {};
    private IntConsumer crashWatcher = _ -> {};
    private long nextCall;

    private record OpenCall(int node, Consumer<Record> onArrival, CompletableFuture<Record> answer) {}

    /**
     * {@code firstCall} is the number of the first call. It is random, so that an answer meant for an earlier process on this node
     * matches no call.
     */
    public Rpc(int self, Fibers fibers, Network network, long firstCall, int largeMessageBytes) {
        this.largeMessageBytes = largeMessageBytes;
        this.self = self;
        this.fibers = fibers;
        this.network = network;
        this.nextCall = firstCall;
        this.reachability = new Reachability(fibers);
        this.callers = new Callers(fibers);
        this.bulkLines = new BulkLines(this, fibers, network);
        Envelope.expect(Envelope.Refusal.class);
        // Pings are answered on the network's thread, so that busy fibers do not make this process look dead.
        serveNoticesAside(Reachability.Ping.class, (sender, _) -> tell(sender, new Reachability.Pong()));
        addRoute(new Route(Transit.Chaser.class, Transit.Back.class, Runnable::run, (sender, envelope) -> {
            Long call = ((Transit.Chaser) envelope.body()).call();
            reply(
                    sender,
                    envelope,
                    new Transit.Back(call != null && callers.remind(sender, call)),
                    /* mayWait= */ false);
        }));
        serveAside(BulkLines.Check.class, bulkLines::answer);
        serveNotices(Reachability.Pong.class, (sender, _) -> {
            pongTimes.put(sender, fibers.now());
            reachability.heardFrom(sender);
            pulseWatcher.accept(sender);
        });
    }

    /** Sets who is told, on a fiber, of each answer to a {@link #ping}. */
    public void onPulse(IntConsumer watcher) {
        pulseWatcher = watcher;
    }

    /** Sets who is told, on a fiber, of each node that {@linkplain Network#watchCrashes seems to have crashed}. */
    public void onCrash(IntConsumer watcher) {
        crashWatcher = watcher;
    }

    /** Starts receiving. All handlers must be in place. */
    public void listen() {
        network.watchCrashes(node -> fibers.spawn(() -> noteCrash(node)));
        network.listen((sender, frame) -> receive(sender, Envelope.decode(frame)));
    }

    /** Handles each notice of a class, with its sender, on a fiber of its own. */
    public <N extends Record & Message> void serveNotices(Class<N> type, BiConsumer<Integer, N> handler) {
        serveNotices(type, fibers::spawn, handler);
    }

    /** Like {@link #serveNotices}, for a handler that never waits and so needs no fiber. */
    public <N extends Record & Message> void serveNoticesAtOnce(Class<N> type, BiConsumer<Integer, N> handler) {
        serveNotices(type, fibers::runInTurn, handler);
    }

    /**
     * Like {@link #serveNotices}, for a handler that is thread-safe and returns quickly. It runs on the network's
     * thread.
     */
    public <N extends Record & Message> void serveNoticesAside(Class<N> type, BiConsumer<Integer, N> handler) {
        serveNotices(type, Runnable::run, handler);
    }

    private <N extends Record & Message> void serveNotices(
            Class<N> type, Consumer<Runnable> runner, BiConsumer<Integer, N> handler) {
        addRoute(new Route(
                type,
                Request.Done.class,
                runner,
                (sender, envelope) -> handler.accept(sender, type.cast(envelope.body()))));
    }

    /** Answers each request of a class on a fiber of its own. An {@link EngineException} goes back to the caller. */
    public <R extends Record, Q extends Record & Request<R>> void serve(Class<Q> type, Function<Q, R> handler) {
        serve(type, /* mayWait= */ true, handler);
    }

    /** Like {@link #serve}, for a handler that never waits and so needs no fiber. */
    public <R extends Record, Q extends Record & Request<R>> void serveAtOnce(Class<Q> type, Function<Q, R> handler) {
        serve(type, /* mayWait= */ false, handler);
    }

    /** Like {@link #serve}, for a thread-safe handler. It runs on the network's thread, and its future never fails. */
    public <R extends Record, Q extends Record & Request<R>> void serveAside(
            Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        addRoute(new Route(type, answerClassOf(type), Runnable::run, (sender, envelope) -> {
            var _ = handler.apply(type.cast(envelope.body()))
                    .thenAccept(answer -> reply(sender, envelope, answer, /* mayWait= */ false));
        }));
    }

    /**
     * Like {@link #serve}, for large requests. The gate is asked on the network's thread, before the request waits for
     * a fiber.
     */
    public <R extends Record, Q extends Record & Request<R>> void serveThrough(
            Gate<Q> gate, Class<Q> type, BiFunction<Q, Reservation, R> handler) {
        addRoute(new Route(type, answerClassOf(type), Runnable::run, (sender, envelope) -> {
            Q request = type.cast(envelope.body());
            Reservation reservation;
            try {
                reservation = gate.enter(request);
            } catch (EngineException refusal) {
                refuse(sender, envelope, refusal);
                return;
            }
            callers.noteArrival(sender, envelope.call());
            fibers.spawn(() -> {
                try (reservation) {
                    callers.serve(
                            sender,
                            envelope.call(),
                            () -> answer(
                                    sender, envelope, () -> handler.apply(request, reservation), /* mayWait= */ true));
                }
            });
        }));
    }

    private <R extends Record, Q extends Record & Request<R>> void serve(
            Class<Q> type, boolean mayWait, Function<Q, R> handler) {
        addRoute(new Route(
                type,
                answerClassOf(type),
                mayWait ? fibers::spawn : fibers::runInTurn,
                (sender, envelope) ->
                        answer(sender, envelope, () -> handler.apply(type.cast(envelope.body())), mayWait)));
    }

    private void answer(int sender, Envelope request, Supplier<Record> handler, boolean mayWait) {
        try {
            reply(sender, request, handler.get(), mayWait);
        } catch (EngineException e) {
            refuse(sender, request, e);
        }
    }

    private void refuse(int sender, Envelope request, EngineException cause) {
        var refusal = new Envelope.Refusal(cause.reason(), String.valueOf(cause.getMessage()));
        reply(sender, request, refusal, /* mayWait= */ false);
    }

    private void reply(int sender, Envelope request, Record body, boolean mayWait) {
        if (request.kind() == Envelope.Kind.REQUEST) {
            send(sender, ((Message) request.body()).lane(), request.answer(body), mayWait);
        }
    }

    private static Class<?> answerClassOf(Class<?> requestClass) {
        return (Class<?>) ((ParameterizedType) requestClass.getGenericInterfaces()[0]).getActualTypeArguments()[0];
    }

    /** Sends a notice, or a request that is to get no answer. Any thread may call this. */
    public <N extends Record & Message> void tell(int node, N notice) {
        send(node, notice.lane(), new Envelope(Envelope.Kind.NOTICE, 0, notice), /* mayWait= */ false);
    }

    /**
     * Sends a request once, and waits for the answer for as long as {@code stillWanted} holds.
     *
     * @throws EngineException if the handler threw one, or no answer came
     */
    public <R extends Record, Q extends Record & Request<R>> R call(
            int node, Q request, long timeoutMillis, BooleanSupplier stillWanted) {
        return call(node, nextCall++, request, timeoutMillis, stillWanted, _ -> {});
    }

    /**
     * Like {@link #call}, for a request or an answer of any size. In the bulk lane their time
     * {@linkplain Transit on the line} does not count, as long as the node answers pings and the line is not
     * {@linkplain BulkLines lost}. {@code onArrival} sees the answer before the caller's fiber gets to run, on any
     * thread, and may drop it by throwing an {@link EngineException}.
     */
    public <R extends Record, Q extends Record & Request<R>> R transfer(
            int node, Q request, long timeoutMillis, BooleanSupplier stillWanted, Consumer<R> onArrival) {
        long number = nextCall++;
        if (node == self && request.outlastsTimeOut()) {
            BooleanSupplier reminding = () -> {
                var _ = callers.remind(self, number);
                return stillWanted.getAsBoolean();
            };
            return call(node, number, request, Fibers.FOREVER, reminding, onArrival);
        }
        if (node == self || request.lane() != Network.Lane.BULK) {
            return call(node, number, request, timeoutMillis, stillWanted, onArrival);
        }
        long start = fibers.now();
        Map<CompletableFuture<Record>, Long> chases = new HashMap<>();
        Transit transit =
                new Transit(fibers, timeoutMillis, () -> pongTimes.getOrDefault(node, Long.MIN_VALUE), back -> {
                    long call = chases.computeIfAbsent(back, _ -> nextCall++);
                    if (fibers.now() - start >= LINE_DOUBT_MILLIS) {
                        bulkLines.watch(self, node);
                    }
                    openCalls.put(call, new OpenCall(node, _ -> {}, back));
                    Envelope chaser = new Envelope(
                            Envelope.Kind.REQUEST, call, new Transit.Chaser(request.outlastsTimeOut() ? number : null));
                    send(node, Network.Lane.BULK, chaser, /* mayWait= */ false);
                });
        try {
            return call(
                    node,
                    number,
                    request,
                    Fibers.FOREVER,
                    () -> stillWanted.getAsBoolean() && !transit.isOverdue() && !isLineLost(node),
                    onArrival);
        } finally {
            chases.values().forEach(openCalls::remove);
        }
    }

    @SuppressWarnings("unchecked") // The answer was decoded as, or produced by a handler of, the request's R.
    private <R extends Record, Q extends Record & Request<R>> R call(
            int node, long call, Q request, long timeoutMillis, BooleanSupplier stillWanted, Consumer<R> onArrival) {
        long start = fibers.now();
        CompletableFuture<Record> answer = new CompletableFuture<>();
        openCalls.put(call, new OpenCall(node, body -> onArrival.accept((R) body), answer));
        try {
            send(node, request.lane(), new Envelope(Envelope.Kind.REQUEST, call, request), /* mayWait= */ true);
            while (!fibers.awaitDone(answer, Math.min(POLL_MILLIS, request.doubtAfterMillis()))) {
                long waited = fibers.now() - start;
                if (waited >= request.doubtAfterMillis()) {
                    doubt(node);
                }
                if (waited >= timeoutMillis || !stillWanted.getAsBoolean()) {
                    throw noAnswerFrom(node);
                }
            }
            return (R) fibers.await(answer);
        } finally {
            openCalls.remove(call);
        }
    }

    /**
     * Sends small requests side by side, each once, and returns the nodes that have not answered in time. Those are
     * then pinged until they answer.
     */
    public <Q extends Record & Request<Request.Done>> List<Integer> callEach(
            Map<Integer, Q> requests, long timeoutMillis) {
        Map<Long, OpenCall> calls = new LinkedHashMap<>();
        try {
            requests.forEach((node, request) -> {
                long call = nextCall++;
                OpenCall open = new OpenCall(node, _ -> {}, new CompletableFuture<>());
                calls.put(call, open);
                openCalls.put(call, open);
                send(node, request.lane(), new Envelope(Envelope.Kind.REQUEST, call, request), /* mayWait= */ false);
            });
            fibers.awaitDone(
                    CompletableFuture.allOf(
                            calls.values().stream().map(OpenCall::answer).toArray(CompletableFuture<?>[]::new)),
                    timeoutMillis);
        } finally {
            calls.keySet().forEach(openCalls::remove);
        }
        List<Integer> silent = calls.values().stream()
                .filter(call -> !call.answer().isDone())
                .map(OpenCall::node)
                .toList();
        silent.forEach(node -> reachability.doubt(node, () -> ping(node)));
        return silent;
    }

    /** Asks a node for a sign of life. That also makes the connections to and from it, if they are not there yet. */
    public void ping(int node) {
        tell(node, new Reachability.Ping());
    }

    public boolean hasAnsweredPingSince(int node, long time) {
        return pongTimes.getOrDefault(node, Long.MIN_VALUE) >= time;
    }

    /** Pings a node until it answers, so that it is soon {@linkplain #isLate late} if it does not. */
    public void doubt(int node) {
        if (node != self) {
            reachability.doubt(node, () -> ping(node));
        }
    }

    /** Returns the nodes that this one has needed, and has been unable to reach for over a second. */
    public int[] unreachableNodes() {
        return IntStream.concat(
                        Arrays.stream(reachability.unreachableNodes()),
                        bulkLines.lost().stream().mapToInt(Integer::intValue))
                .distinct()
                .sorted()
                .toArray();
    }

    /** Tells whether a node has left a call, and then a ping, unanswered for a moment. Any thread may call this. */
    public boolean isLate(int node) {
        return reachability.isLate(node) || isLineLost(node);
    }

    /** Returns the nodes that have left a call, and then a ping, unanswered for a moment. Any thread may call this. */
    public IntStream lateNodes() {
        return reachability.lateNodes();
    }

    /** Tells whether a node has left a call, and then two seconds of pings, unanswered, or its bulk lane is lost. */
    public boolean isSilent(int node) {
        return reachability.isSilent(node) || isLineLost(node);
    }

    private boolean isLineLost(int node) {
        return bulkLines.lost().contains(node);
    }

    /** Stops pinging nodes that are gone for good. */
    public void stopDoubting(Set<Integer> gone) {
        gone.forEach(reachability::heardFrom);
    }

    /** Fails the calls that wait for some nodes, so that their callers go elsewhere at once. */
    public void endCallsTo(IntPredicate nodes) {
        for (OpenCall open : openCalls.values()) {
            if (open.node() != self && nodes.test(open.node())) {
                open.answer().completeExceptionally(noAnswerFrom(open.node()));
            }
        }
    }

    private void noteCrash(int node) {
        endCallsTo(other -> other == node);
        crashWatcher.accept(node);
    }

    private EngineException noAnswerFrom(int node) {
        return EngineException.unavailable("Node " + node + " did not answer node " + self);
    }

    /**
     * Sends a message. If the caller {@code mayWait}, a large frame is encoded on a compute thread while other fibers
     * run.
     */
    private void send(int node, Network.Lane lane, Envelope envelope, boolean mayWait) {
        // The engine bounds the size of its own messages, but a job decides how large its answers are. An answer is
        // therefore encoded even for this node itself, so that one that is too large fails wherever the partition is.
        if (node == self && envelope.kind() != Envelope.Kind.ANSWER) {
            receive(self, envelope);
            return;
        }
        Encoding frame = envelope.measure();
        if (envelope.kind() == Envelope.Kind.ANSWER && frame.size() > Network.MAX_FRAME_BYTES) {
            throw EngineException.jobFailed("Node " + self + " has an answer of " + frame.size()
                    + " bytes, and the limit is " + (Network.MAX_FRAME_BYTES >> 20) + " MiB");
        }
        if (node == self) {
            receive(self, envelope);
            return;
        }
        if (envelope.body() instanceof Message message && message.isLight()) {
            network.sendLightly(node, frame.toBytes(0));
            return;
        }
        boolean aside = mayWait && frame.size() >= largeMessageBytes;
        network.send(node, lane, aside ? fibers.compute(() -> frame.toBytes(0)) : frame.toBytes(0));
    }

    /**
     * Dispatches a message. One of a type that this release does not know is ignored, but a request is refused, so that its caller
     * need not wait for a time-out.
     */
    private void receive(int sender, Envelope envelope) {
        Route route = routes.get(envelope.body().getClass());
        if (envelope.kind() == Envelope.Kind.ANSWER) {
            endCall(envelope);
        } else if (route != null) {
            route.runner().accept(() -> route.handler().accept(sender, envelope));
        } else if (envelope.kind() == Envelope.Kind.REQUEST) {
            var refusal = new Envelope.Refusal(
                    EngineException.Reason.UNAVAILABLE,
                    "Node " + self + " runs a release that does not know this request");
            send(sender, Network.Lane.CONTROL, envelope.answer(refusal), /* mayWait= */ false);
        }
    }

    private void endCall(Envelope envelope) {
        OpenCall open = openCalls.get(envelope.call());
        if (open != null
                && envelope.body() instanceof Envelope.Refusal(EngineException.Reason reason, String message)) {
            open.answer().completeExceptionally(new EngineException(reason, message));
        } else if (open != null && envelope.body() instanceof Envelope.Unknown) {
            open.answer()
                    .completeExceptionally(EngineException.unavailable(
                            "Node " + self + " runs a release that cannot read the answer of node " + open.node()));
        } else if (open != null) {
            try {
                open.onArrival().accept(envelope.body());
                open.answer().complete(envelope.body());
            } catch (EngineException refusal) {
                open.answer().completeExceptionally(refusal);
            }
        }
    }

    private void addRoute(Route route) {
        Envelope.expect(route.messageClass());
        Envelope.expect(route.answerClass());
        if (routes.putIfAbsent(route.messageClass(), route) != null) {
            throw new IllegalStateException("Two handlers claim " + route.messageClass());
        }
    }

    private record Route(
            Class<?> messageClass,
            Class<?> answerClass,
            Consumer<Runnable> runner,
            BiConsumer<Integer, Envelope> handler) {}
}
