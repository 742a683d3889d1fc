package dev.windlass.server.http;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call of the interface.
 *
 * @param pattern a path, of which one segment may be a {@code {placeholder}}
 * @param parameters the names that its query may have, which can depend on the path
 * @param takesBody whether its endpoint reads a body
 * @param start see {@link #startedBy}
 */
public record Route(
        String method,
        String pattern,
        Access access,
        Lane lane,
        Endpoint endpoint,
        Function<Call, List<String>> parameters,
        boolean takesBody,
        @Nullable Start start) {
    public static final List<String> WINDOW_PARAMETERS = List.of("window", "at", "before");

    /** The work that needs no thread, and the lane of the requests that get none. */
    public record Start(Lane lane, Function<Call, CompletableFuture<?>> work) {}

    /** Answers a request on a thread of its own, which it may block. It refuses by throwing a {@link Problem}. */
    @FunctionalInterface
    public interface Endpoint {
        void answer(Call call, Reply reply) throws IOException, InterruptedException;
    }

    /** Creates a route that refuses every parameter, and any body. */
    public Route(String method, String pattern, Access access, Lane lane, Endpoint endpoint) {
        this(method, pattern, access, lane, endpoint, _ -> List.of(), false, null);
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
        return new Route(method, pattern, access, lane, endpoint, names, takesBody, start);
    }

    public Route withBody() {
        return new Route(method, pattern, access, lane, endpoint, parameters, true, start);
    }

    public Route answeredBy(Endpoint other) {
        return new Route(method, pattern, access, lane, other, parameters, takesBody, start);
    }

    /**
     * Returns a route whose requests need no thread of their own. {@code work} must not block. Once its future is complete, the
     * endpoint gets the {@linkplain Call#outcome outcome} and writes a short reply, without blocking either. With a body that is not {@linkplain ShortBody short}, or when memory is, the endpoint gets a thread, and the work has not {@linkplain Call#isStarted started}.
     */
    public Route startedBy(Lane threadless, Function<Call, CompletableFuture<?>> work) {
        return new Route(method, pattern, access, lane, endpoint, parameters, takesBody, new Start(threadless, work));
    }
}
