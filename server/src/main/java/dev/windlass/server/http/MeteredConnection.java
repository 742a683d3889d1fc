package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.jspecify.annotations.Nullable;

/**
 * A connection that reserves the heap of large headers as they are parsed. Jetty limits only their bytes, makes several objects
 * for each before any route or token is known, and may keep those until the connection closes.
 */
final class MeteredConnection extends HttpConnection {
    static final String NO_ROOM = "This node has no memory to spare for large headers just now";

    /** Covers what curl and browsers send, so that a crowd with large headers cannot keep them out. */
    private static final int UNMETERED_BYTES = 4 << 10;

    /** A field, its two strings and its lower-case name. */
    private static final int BYTES_PER_FIELD = 160;

    /** The text is in the parser's buffer, which grows by doubling, and then in strings. */
    private static final int BYTES_PER_CHARACTER = 3;

    private final MemoryAccount memory;
    private @Nullable Reservation reservation;
    private int fields;
    private int mostFields;
    private int mostCharacters;

    private MeteredConnection(HttpConfiguration http, Connector connector, EndPoint endPoint, MemoryAccount memory) {
        super(http, connector, endPoint);
        this.memory = memory;
    }

    static HttpConnectionFactory factory(HttpConfiguration http, MemoryAccount memory) {
        return new HttpConnectionFactory(http) {
            @Override
            public Connection newConnection(Connector connector, EndPoint endPoint) {
                MeteredConnection connection = new MeteredConnection(http, connector, endPoint, memory);
                connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
                return configure(connection, connector, endPoint);
            }
        };
    }

    @Override
    protected RequestHandler newRequestHandler() {
        return new RequestHandler() {
            @Override
            public void parsedHeader(HttpField field) {
                countField();
                super.parsedHeader(field);
            }

            @Override
            public void parsedTrailer(HttpField field) {
                countField();
                super.parsedTrailer(field);
            }
        };
    }

    @Override
    protected HttpParser newHttpParser(HttpCompliance compliance) {
        HttpParser standard = super.newHttpParser(compliance);
        HttpParser parser =
                new HttpParser(
                        (HttpParser.RequestHandler) standard.getHandler(),
                        getHttpConfiguration().getRequestHeaderSize(),
                        compliance) {
                    @Override
                    public boolean parseNext(ByteBuffer buffer) {
                        boolean hasEvent = super.parseNext(buffer);
                        // A line that has not ended yet is no field, and takes room all the same.
                        if (!hasEvent && (inHeaderState() || isState(State.TRAILER)) && !tryReserve(0)) {
                            badMessage(refusal());
                        }
                        return hasEvent;
                    }

                    @Override
                    public void reset() {
                        super.reset();
                        fields = 0;
                    }
                };
        parser.setHeaderCacheSize(standard.getHeaderCacheSize());
        parser.setHeaderCacheCaseSensitive(standard.isHeaderCacheCaseSensitive());
        return parser;
    }

    @Override
    public void onClose(Throwable cause) {
        super.onClose(cause);
        release();
    }

    private void countField() {
        if (!tryReserve(1)) {
            throw refusal();
        }
    }

    private synchronized boolean tryReserve(int moreFields) {
        fields += moreFields;
        mostFields = Math.max(mostFields, fields);
        mostCharacters = Math.max(mostCharacters, getParser().getHeaderLength());
        long bytes =
                (long) mostFields * BYTES_PER_FIELD + (long) mostCharacters * BYTES_PER_CHARACTER - UNMETERED_BYTES;
        if (bytes <= 0) {
            return true;
        }
        // Nothing would release it after the close.
        if (!getEndPoint().isOpen()) {
            return false;
        }
        if (reservation == null) {
            reservation = memory.open(Use.CONNECTIONS);
        }
        return reservation.tryResize(bytes);
    }

    private synchronized void release() {
        if (reservation != null) {
            reservation.close();
        }
    }

    private static HttpException.RuntimeException refusal() {
        return new HttpException.RuntimeException(HttpStatus.SERVICE_UNAVAILABLE_503, NO_ROOM);
    }
}
