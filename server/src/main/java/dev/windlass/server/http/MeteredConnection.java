package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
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
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/**
 * A connection that reserves the heap of large headers before they are parsed. Jetty limits only their bytes, makes several objects
 * for each before any route or token is known, and may keep those until the connection closes.
 *
 * <p>Headers that find no room are kept from Jetty, and skimmed to their end before they are refused. The token may come last, and it
 * decides whether windows wait for a retry.
 *
 * <p>It also keeps a second thread away from Jetty's parser, counts what that has seen of a body, and lets a {@link QuickConnection} look at each request first.
 */
final class MeteredConnection extends HttpConnection {
    static final String NO_ROOM = "This node has no memory to spare for large headers just now";

    /**
     * The bytes of headers that need no reservation of memory. It covers what curl and browsers send, so that a
     * crowd with large headers cannot keep them out.
     */
    private static final int UNMETERED_BYTES = 4 << 10;

    /** The heap for each header besides its text: the field, its two strings and its lower-case name. */
    private static final int BYTES_PER_FIELD = 160;

    /**
     * The heap for each character of a header. The text is in the parser's buffer, which grows by doubling, and
     * then in strings.
     */
    private static final int BYTES_PER_CHARACTER = 3;

    private final MemoryAccount memory;
    private final QuickConnection quick;
    private final AtomicInteger owedFills = new AtomicInteger();
    private @Nullable Reservation reservation;
    private HeaderSkimmer headers = new HeaderSkimmer();
    private int requestLineBytes;
    private boolean outOfRoom;
    private volatile boolean refused;

    /** The thread that is reading this connection now, if it has found a request malformed. */
    private volatile @Nullable Thread refuser;

    private volatile long bodyBytes;
    private volatile boolean bodyHasEnded;
    private int trailers;
    private int mostFields;
    private int mostCharacters;

    private MeteredConnection(
            HttpConfiguration http,
            Connector connector,
            EndPoint endPoint,
            MemoryAccount memory,
            QuickCalls quickCalls) {
        super(http, connector, endPoint);
        this.memory = memory;
        this.quick = new QuickConnection(this, connector, quickCalls, this::onUpgradeTo);
    }

    static HttpConnectionFactory factory(HttpConfiguration http, MemoryAccount memory, QuickCalls quickCalls) {
        return new HttpConnectionFactory(http) {
            @Override
            public Connection newConnection(Connector connector, EndPoint endPoint) {
                MeteredConnection connection = new MeteredConnection(http, connector, endPoint, memory, quickCalls);
                connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
                return configure(connection, connector, endPoint);
            }
        };
    }

    /** Returns what was seen of the headers of a request that was refused for want of room. */
    static HeaderSkimmer headersOf(Request request) {
        return of(request).headers;
    }

    /**
     * Tells whether a request was refused for lack of memory. If that happens in a trailer, Jetty reports only an
     * early end of the body.
     */
    static boolean hasRefused(Request request) {
        return of(request).refused;
    }

    /** Returns the size of a request's body as it came over the wire, once its end has come too. */
    static OptionalLong bytesOfWholeBody(Request request) {
        MeteredConnection connection = of(request);
        return connection.bodyHasEnded ? OptionalLong.of(connection.bodyBytes) : OptionalLong.empty();
    }

    private static MeteredConnection of(Request request) {
        return (MeteredConnection) request.getConnectionMetaData().getConnection();
    }

    @Override
    protected RequestHandler newRequestHandler() {
        return new RequestHandler() {
            @Override
            @SuppressWarnings("NonAtomicVolatileUpdate") // One thread parses at a time.
            public boolean content(ByteBuffer bytes) {
                bodyBytes += bytes.remaining();
                return super.content(bytes);
            }

            @Override
            public boolean messageComplete() {
                bodyHasEnded = true;
                return super.messageComplete();
            }

            @Override
            public void parsedTrailer(HttpField field) {
                trailers++;
                if (!tryReserveParsed()) {
                    throw refusal();
                }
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
                        boolean wasTerminated = isTerminated();
                        boolean hasEvent = super.parseNext(buffer);
                        // A request line or a trailer that has not ended yet takes room all the same.
                        boolean isUnmetered = isState(State.TRAILER) || (inHeaderState() && !isState(State.HEADER));
                        if (!hasEvent && isUnmetered && !tryReserveParsed()) {
                            badMessage(refusal());
                        }
                        if (!wasTerminated && isTerminated() && !hasEvent) {
                            buffer.position(buffer.limit());
                            refuser = Thread.currentThread();
                        }
                        return hasEvent;
                    }

                    @Override
                    protected boolean parseFields(ByteBuffer buffer) {
                        return (isState(State.TRAILER) || admitHeaders(buffer)) && super.parseFields(buffer);
                    }

                    @Override
                    public void reset() {
                        super.reset();
                        headers = new HeaderSkimmer();
                        bodyHasEnded = false;
                        bodyBytes = 0;
                        trailers = 0;
                    }
                };
        parser.setHeaderCacheSize(standard.getHeaderCacheSize());
        parser.setHeaderCacheCaseSensitive(standard.isHeaderCacheCaseSensitive());
        return parser;
    }

    /**
     * Lets only one thread at a time read the connection. Jetty has another thread answer a request that its parser
     * refuses, and that thread comes here while the first may still parse. Both would use and release one pooled
     * buffer, and so corrupt other connections' bytes. So the first thread makes the second's call for it.
     */
    @Override
    public void onFillable() {
        if (owedFills.getAndIncrement() == 0) {
            do {
                fill();
            } while (owedFills.decrementAndGet() > 0);
        }
    }

    /**
     * Handles an idle time-out only while no other thread reads the connection, since Jetty's timer would discard
     * the body of a request that has just been parsed. An idle connection is closed before any thread may read
     * again, or a request could still slip in.
     */
    @Override
    public boolean onIdleExpired(TimeoutException timeout) {
        if (owedFills.compareAndSet(0, 1)) {
            try {
                if (super.onIdleExpired(timeout)) {
                    getEndPoint().close(timeout);
                }
            } finally {
                while (owedFills.decrementAndGet() > 0) {
                    fill();
                }
            }
        }
        return false;
    }

    @Override
    public void onClose(Throwable cause) {
        super.onClose(cause);
        release();
    }

    private void fill() {
        boolean isBetweenRequests = getParser().isStart()
                && !getParser().isAtEOF()
                && isRequestBufferEmpty()
                && getHttpChannel().getRequest() == null;
        if (!isBetweenRequests || quick.readOrLeaveToJetty()) {
            super.onFillable();
            refuser = null;
        }
    }

    /**
     * Does not ask for more bytes after a malformed request. If we and not Jetty have read the bytes, Jetty would
     * read on, and the client's end of stream would cut off the refusal.
     */
    @Override
    public void fillInterested(Callback onFillable) {
        if (!Thread.currentThread().equals(refuser)) {
            super.fillInterested(onFillable);
        }
    }

    /** Tells whether Jetty may parse the headers in a buffer. If not, they are consumed here. */
    private boolean admitHeaders(ByteBuffer buffer) {
        if (headers.bytes() == 0) {
            requestLineBytes = getParser().getHeaderLength();
            // Reserve memory for the request line first. Jetty has parsed it already, and would keep it while the
            // headers are skimmed.
            if (!tryReserveParsed()) {
                throw refusal();
            }
        }
        int skimmed = headers.skim(buffer);
        int characters = requestLineBytes + headers.bytes();
        outOfRoom = outOfRoom || !tryReserve(headers.fields(), characters);
        if (!outOfRoom) {
            return true;
        }
        buffer.position(buffer.position() + skimmed);
        if (characters > getHttpConfiguration().getRequestHeaderSize()) {
            throw new HttpException.RuntimeException(HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431);
        }
        if (headers.hasEnded()) {
            throw refusal();
        }
        return false;
    }

    private boolean tryReserveParsed() {
        return tryReserve(headers.fields() + trailers, getParser().getHeaderLength());
    }

    private synchronized boolean tryReserve(int fields, int characters) {
        mostFields = Math.max(mostFields, fields);
        mostCharacters = Math.max(mostCharacters, characters);
        long bytes =
                (long) mostFields * BYTES_PER_FIELD + (long) mostCharacters * BYTES_PER_CHARACTER - UNMETERED_BYTES;
        if (bytes <= 0) {
            return true;
        }
        // Reserve nothing for a closed connection, since nothing would release it.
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

    private HttpException.RuntimeException refusal() {
        refused = true;
        return new HttpException.RuntimeException(HttpStatus.SERVICE_UNAVAILABLE_503, NO_ROOM);
    }
}
