package dev.windlass.server.http;

import dev.windlass.text.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/**
 * What a client asked. Values are read through parsers, and a parser's {@link IllegalArgumentException} becomes a 400
 * that names the value.
 */
public final class Call {
    /** The values that are read from a JSON body, in arrays that grow. Short ones take more than their text, but are few. */
    private static final int VALUES_PER_JSON_BYTE = 2;

    private static final int SHORT_VALUES_PER_JSON_BYTE = 10;
    private static final int MAX_SHORT_VALUE_BYTES = 3 << 20;

    private final Request request;
    private final Response response;
    private final String encodedArgument;
    private final Map<String, String> parameters;
    private final CallRoom room;
    private final Guard.Visit visit;
    private final boolean isRead;
    private final @Nullable Function<Call, CompletableFuture<?>> work;
    private @Nullable CompletableFuture<?> started;

    private Call(Exchange exchange, RouteTable.Match match, CallRoom room, Guard.Visit visit) {
        this.request = exchange.request();
        this.response = exchange.response();
        // A plus sign means a space in a query only.
        this.encodedArgument = match.argument().replace("+", "%2B");
        this.parameters = Query.parse(request.getHttpURI().getQuery());
        this.room = room;
        this.visit = visit;
        this.isRead = match.route().isRead();
        this.work = Optional.ofNullable(match.route().start())
                .map(Route.Start::work)
                .orElse(null);
    }

    /** Throws a {@link Problem} for a request that has anything that its route does not take. */
    static Call of(Exchange exchange, RouteTable.Match match, CallRoom room, Guard.Visit visit) {
        Call call = new Call(exchange, match, room, visit);
        call.requireOnlyWhatIsTakenBy(match.route());
        return call;
    }

    public User user() {
        return visit.user();
    }

    /** See {@link Guard.Visit#tryReading}. */
    public boolean tryReading() {
        return visit.tryReading();
    }

    /** Returns the segment of the path that stands for the route's placeholder. */
    public <T> T argument(Function<String, T> parser) {
        return parse("The path", PercentEncoding.decode(encodedArgument), parser);
    }

    /** Like {@link #argument}, for a name that other calls send in a {@link #header}. Both have one character for each byte. */
    public <T> T argumentAsHeader(Function<String, T> parser) {
        return parse("The path", PercentEncoding.decodeBytes(encodedArgument), parser);
    }

    public <T> Optional<T> parameter(String name, Function<String, T> parser) {
        return Optional.ofNullable(parameters.get(name))
                .map(text -> parse("The parameter '" + name + "'", text, parser));
    }

    public <T> T requiredParameter(String name, Function<String, T> parser) {
        return parameter(name, parser).orElseThrow(() -> Problem.badRequest("The parameter '" + name + "' is missing"));
    }

    public <T> Optional<T> header(String name, Function<String, T> parser) {
        List<String> values = request.getHeaders().getValuesList(name);
        if (values.size() > 1) {
            throw Problem.badRequest("The header " + name + " is given more than once");
        }
        return values.stream().findFirst().map(text -> parse("The header " + name, text, parser));
    }

    /** Tells whether the client has named a media type among those that it accepts. */
    public boolean accepts(String mediaType) {
        return request.getHeaders().getQualityCSV(HttpHeader.ACCEPT).stream().anyMatch(mediaType::equalsIgnoreCase);
    }

    /** Reads the whole body, which is counted in the call's {@link #room}. */
    public byte[] body() {
        return body(Bodies.MAX_BYTES);
    }

    /** Like {@link #body()}, with a limit that a small heap may set below the usual one. */
    public byte[] body(long affordableBytes) {
        byte[] body = Bodies.read(request, affordableBytes, room);
        visit.afterBody();
        return body;
    }

    /** Reads a body that is a JSON object with exactly one field, and returns what {@code reader} makes of its value. */
    public <T> T jsonField(String name, Function<JsonParser, T> reader) {
        List<T> found = new ArrayList<>();
        jsonFields(Map.of(name, value -> found.add(reader.apply(value))));
        return found.stream().findFirst().orElseThrow(() -> Problem.badRequest("The body needs the field " + name));
    }

    /** Reads a body that is a JSON object. A field's reader gets the parser on its value. Other fields are refused. */
    public void jsonFields(Map<String, Consumer<JsonParser>> readers) {
        readJson(body(), readers, /* hasLongList= */ false);
    }

    /** Like {@link #jsonField}, for a long list of small objects. The reader must refuse all that it does not know. */
    public void requiredJsonList(String name, Consumer<JsonParser> reader) {
        AtomicBoolean isGiven = new AtomicBoolean();
        readJson(body(), Map.of(name, reader.andThen(_ -> isGiven.set(true))), /* hasLongList= */ true);
        if (!isGiven.get()) {
            throw Problem.badRequest("The body needs the field " + name);
        }
    }

    /** Returns the result of the work that {@linkplain Route#startedBy starts the route}, or throws what that did. */
    public <T> T outcome(Class<T> type) {
        return type.cast(Futures.resultOf(start()));
    }

    public boolean isStarted() {
        return started != null;
    }

    CompletableFuture<?> start() {
        if (started == null) {
            // Whatever the work throws becomes its outcome, so that the call's place and memory are given back.
            started = CompletableFuture.completedFuture(this)
                    .thenCompose(call -> Objects.requireNonNull(work).apply(call));
        }
        return started;
    }

    boolean isRead() {
        return isRead;
    }

    /** Tells whether the client has closed its connection. The body must have been read, and the reply not begun. */
    public boolean hasClientLeft() {
        return Presence.hasLeft(request, response);
    }

    /** Closes the connection, which fails a write that is blocked. Any thread may call it. */
    public void hangUp() {
        request.getConnectionMetaData().getConnection().getEndPoint().close(new EofException("The reader is too slow"));
    }

    /** Tells whether this process stood still while the request may have been waiting for it. */
    public boolean mayHaveWaitedThroughPause() {
        return LimitedConnector.pausesOf(request).mayHaveHeld(request.getBeginNanoTime());
    }

    /** Returns the memory of this call, in which an endpoint reserves whatever it is about to hold. */
    public CallRoom room() {
        return room;
    }

    /** Refuses whatever the route's endpoint would pass over, before that endpoint has any effect. */
    private void requireOnlyWhatIsTakenBy(Route route) {
        UnknownNames unknown = new UnknownNames("parameter", route.parameters().apply(this));
        parameters.keySet().forEach(unknown::note);
        unknown.refuseAny();
        if (route.takesBody()) {
            return;
        }
        if (route.method().equals("GET")) {
            // It is not read, since a caller without a token could then hold a thread by sending slowly.
            if (request.getLength() > 0 || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING)) {
                throw Problem.badRequest("This call takes no body");
            }
            return;
        }
        // Many clients send {} where there is nothing to say.
        byte[] body = body();
        if (body.length > 0) {
            readJson(body, Map.of(), /* hasLongList= */ false);
        }
    }

    private void readJson(byte[] body, Map<String, Consumer<JsonParser>> readers, boolean hasLongList) {
        room.take((long) VALUES_PER_JSON_BYTE * body.length
                + Math.min((long) SHORT_VALUES_PER_JSON_BYTE * body.length, MAX_SHORT_VALUE_BYTES));
        // The audit log has the body until the call ends.
        room.keep(room.account().sizeOfArray(body.length));
        visit.onJsonBody(body);
        UnknownNames unknown = new UnknownNames("field", readers.keySet());
        try {
            Json.readObject(body, 0, body.length, hasLongList, (name, value) -> {
                readers.getOrDefault(name, _ -> unknown.note(name)).accept(value);
                if (hasLongList) {
                    unknown.refuseAny();
                }
            });
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
        unknown.refuseAny();
    }

    private static <T> T parse(String what, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(what + " is not valid: " + e.getMessage());
        }
    }
}
