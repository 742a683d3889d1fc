package dev.windlass.server.http;

import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import tools.jackson.core.JsonParser;

/** What a client asked, for an endpoint that has a thread. */
public final class Call extends CallHead {
    /**
     * The bytes of heap reserved for each byte of a JSON body, for the values read from it into growing arrays.
     * Short values take more than their text, but are few.
     */
    private static final int VALUES_PER_JSON_BYTE = 2;

    private static final int SHORT_VALUES_PER_JSON_BYTE = 10;
    private static final int MAX_SHORT_VALUE_BYTES = 3 << 20;

    private final Request request;
    private final Response response;

    private final CallRoom room;
    private final Guard.Visit visit;
    private final boolean isRead;

    private Call(Exchange exchange, RouteTable.Match match, CallRoom room, Guard.Visit visit) {
        super(
                match,
                exchange.request().getHttpURI().getQuery(),
                exchange.request().getHeaders());
        this.request = exchange.request();
        this.response = exchange.response();
        this.room = room;
        this.visit = visit;
        this.isRead = match.route().isRead();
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

    /** Tells whether the client has named a media type among those that it accepts. */
    public boolean accepts(String mediaType) {
        return request.getHeaders().getQualityCSV(HttpHeader.ACCEPT).stream().anyMatch(mediaType::equalsIgnoreCase);
    }

    /** Tells whether the caller has sent {@code Cache-Control: no-cache}. */
    public boolean bypassesCaches() {
        return request.getHeaders().contains(HttpHeader.CACHE_CONTROL, "no-cache");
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

    @Override
    public void jsonFields(Map<String, Consumer<JsonParser>> readers) {
        readJson(body(), readers, /* hasLongList= */ false);
    }

    /** Like {@link #jsonFields}, with a long list of small objects. The readers must refuse all that they do not know. */
    public void jsonFieldsWithLongList(Map<String, Consumer<JsonParser>> readers) {
        readJson(body(), readers, /* hasLongList= */ true);
    }

    /** Like {@link #jsonField}, for a long list of small objects. The reader must refuse all that it does not know. */
    public void requiredJsonList(String name, Consumer<JsonParser> reader) {
        AtomicBoolean isGiven = new AtomicBoolean();
        readJson(body(), Map.of(name, reader.andThen(_ -> isGiven.set(true))), /* hasLongList= */ true);
        if (!isGiven.get()) {
            throw Problem.badRequest("The body needs the field " + name);
        }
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
        return LimitedConnector.pausesOf(request.getConnectionMetaData().getConnector())
                .mayHaveHeld(request.getBeginNanoTime());
    }

    /** Returns the memory of this call, in which an endpoint reserves whatever it is about to hold. */
    public CallRoom room() {
        return room;
    }

    /** Refuses any parameter or body that the route's endpoint would ignore, before that endpoint has any effect. */
    private void requireOnlyWhatIsTakenBy(Route route) {
        requireOnlyParameters(route.parameters().apply(this));
        if (route.takesBody()) {
            return;
        }
        if (route.method().equals("GET")) {
            // Refuse a body without reading it, since a caller without a token could otherwise hold a thread by sending
            // slowly.
            if (request.getLength() > 0 || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING)) {
                throw Problem.badRequest("This call takes no body");
            }
            return;
        }
        // Accept an empty JSON object, which many clients send where there is nothing to say.
        byte[] body = body();
        if (body.length > 0) {
            readJson(body, Map.of(), /* hasLongList= */ false);
        }
    }

    private void readJson(byte[] body, Map<String, Consumer<JsonParser>> readers, boolean hasLongList) {
        room.take((long) VALUES_PER_JSON_BYTE * body.length
                + Math.min((long) SHORT_VALUES_PER_JSON_BYTE * body.length, MAX_SHORT_VALUE_BYTES));
        // Keep counting the body's memory, since the audit log holds it until the call ends.
        room.keep(room.account().sizeOfArray(body.length));
        visit.onJsonBody(body);
        parseJson(body, readers, hasLongList);
    }
}
