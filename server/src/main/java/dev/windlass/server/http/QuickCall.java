package dev.windlass.server.http;

import dev.windlass.engine.memory.Reservation;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;

/** A short request that has arrived whole, and is answered {@linkplain QuickConnection without a thread}. */
public final class QuickCall extends CallHead {
    private final QuickParser.Parsed request;
    private final Guard.Visit visit;
    private final Reservation room;
    private final Pauses pauses;
    private final StringBuilder replyHeaders;

    QuickCall(
            QuickParser.Parsed request,
            Guard.Visit visit,
            Reservation room,
            Pauses pauses,
            StringBuilder replyHeaders) {
        super(request.match(), request.query(), request.headers());
        this.request = request;
        this.visit = visit;
        this.room = room;
        this.pauses = pauses;
        this.replyHeaders = replyHeaders;
    }

    public User user() {
        return visit.user();
    }

    public byte[] body() {
        return request.body();
    }

    @Override
    public void jsonFields(Map<String, Consumer<JsonParser>> readers) {
        visit.onJsonBody(body());
        parseJson(body(), readers, /* hasLongList= */ false);
    }

    /** Reserves further bytes of the node's memory until the reply is sent, without waiting. Returns false if there is no room. */
    public boolean tryTake(long bytes) {
        return room.tryResize(room.bytes() + bytes);
    }

    /** Adds a header to the reply, if that is a 200. The value must be printable. */
    public void replyHeader(String name, String value) {
        if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0) {
            throw new IllegalArgumentException("The header " + name + " would have a line break");
        }
        replyHeaders.append(name).append(": ").append(value).append("\r\n");
    }

    /** See {@link Call#mayHaveWaitedThroughPause}. */
    public boolean mayHaveWaitedThroughPause() {
        return pauses.mayHaveHeld(request.beginNanos());
    }
}
