package dev.windlass.server.http;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call of the interface.
 *
 * @param pattern a path, of which one segment may be a {@code {placeholder}}
 * @param parameters the names that its query may have, which can depend on the path
 * @param takesBody whether its endpoint reads a body
 * @param quick see {@link #quickly}
 * @param replyHeaders what every reply has, refusals included, unless the caller lacks a valid token
 */
public record Route(
        String method,
        String pattern,
        Access access,
        Lane lane,
        Endpoint endpoint,
        Function<Call, List<String>> parameters,
        boolean takesBody,
        @Nullable Quick quick,
        Supplier<Map<String, String>> replyHeaders) {
    public static final List<String> WINDOW_PARAMETERS = List.of("window", "at", "before");

    private static final String REPEATABLE = "...";

    /** How a route serves a request without taking a thread. */
    public record Quick(Lane lane, List<String> parameters, int maxBodyBytes, QuickEndpoint endpoint) {}

    /** Answers a request without ever blocking. It refuses by throwing, or failing with, a {@link Problem} or an exception of the engine. */
    @FunctionalInterface
    public interface QuickEndpoint {
        /** Returns null, before it has had any effect, to leave the request to a thread. */
        @Nullable
        CompletableFuture<QuickReply> start(QuickCall call);
    }

    /** Answers a request on a thread of its own, which it may block. It refuses by throwing a {@link Problem}. */
    @FunctionalInterface
    public interface Endpoint {
        void answer(Call call, Reply reply) throws IOException, InterruptedException;
    }

    /** Creates a route that refuses every parameter, and any body. */
    public Route(String method, String pattern, Access access, Lane lane, Endpoint endpoint) {
        this(method, pattern, access, lane, endpoint, _ -> List.of(), false, null, Map::of);
    }

    /** Returns a parameter's name with a suffix which declares that the parameter may be given several times. */
    public static String repeatable(String name) {
        return name + REPEATABLE;
    }

    /** Returns a declared parameter's name, without the suffix that {@link #repeatable} adds. */
    static String nameOf(String parameter) {
        return parameter.endsWith(REPEATABLE)
                ? parameter.substring(0, parameter.length() - REPEATABLE.length())
                : parameter;
    }

    public boolean isRead() {
        return access.changesNothingBy(method);
    }

    public Route taking(String... names) {
        List<String> fixed = List.of(names);
        return taking(_ -> fixed);
    }

    /** Returns a route that takes the parameters that name a window, and these others. */
    public Route takingWindow(String... others) {
        return taking(
                Stream.concat(WINDOW_PARAMETERS.stream(), Stream.of(others)).toArray(String[]::new));
    }

    public Route taking(Function<Call, List<String>> names) {
        return new Route(method, pattern, access, lane, endpoint, names, takesBody, quick, replyHeaders);
    }

    public Route withBody() {
        return new Route(method, pattern, access, lane, endpoint, parameters, true, quick, replyHeaders);
    }

    public Route withReplyHeaders(Supplier<Map<String, String>> headers) {
        return new Route(method, pattern, access, lane, endpoint, parameters, takesBody, quick, headers);
    }

    public Route answeredBy(Endpoint other) {
        return new Route(method, pattern, access, lane, other, parameters, takesBody, quick, replyHeaders);
    }

    /**
     * Returns a route that can also answer without taking a thread (the quick way), for requests that arrive whole
     * and are {@linkplain QuickParser plain}. All others, and those that would have to wait for memory or a token,
     * still go to its endpoint. Both ways must give the same answers.
     *
     * @param names the parameters that a query may have
     */
    public Route quickly(Lane threadless, List<String> names, int maxBodyBytes, QuickEndpoint other) {
        return new Route(
                method,
                pattern,
                access,
                lane,
                endpoint,
                parameters,
                takesBody,
                new Quick(threadless, names, maxBodyBytes, other),
                replyHeaders);
    }

    /** Returns a route that runs {@code first} before each request that it answers without a thread. */
    public Route beforeQuick(Consumer<QuickCall> first) {
        return aroundQuick(then -> call -> {
            first.accept(call);
            return then.start(call);
        });
    }

    public Route aroundQuick(UnaryOperator<QuickEndpoint> wrapper) {
        Quick inner = quick;
        return inner == null
                ? this
                : quickly(inner.lane(), inner.parameters(), inner.maxBodyBytes(), wrapper.apply(inner.endpoint()));
    }
}
