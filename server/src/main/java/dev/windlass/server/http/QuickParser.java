package dev.windlass.server.http;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.eclipse.jetty.http.HostPortHttpField;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether some bytes are exactly one plain request for a route with a {@linkplain Route#quickly quick way}. It refuses nothing: whatever is
 * unusual or wrong is left to Jetty, whose own parser it uses, so the two cannot disagree about where a request ends. One thread at a time uses it.
 */
final class QuickParser implements HttpParser.RequestHandler {
    /** This limit and the next keep a request's headers within the memory that its call has reserved. */
    private static final int MAX_FIELDS = 32;

    private static final int MAX_HEAD_BYTES = 2 << 10;
    private static final byte[] NO_BODY = {};

    /** Holds the bytes to be parsed. */
    final ByteBuffer buffer;

    private final RouteTable routes;
    private final HttpCompliance compliance;
    private HttpParser parser;
    private String method = "";
    private String target = "";
    private RouteTable.@Nullable Match match;
    private HttpFields.Mutable headers = HttpFields.build();
    private @Nullable String host;
    private byte[] body = NO_BODY;
    private boolean isLast;
    private boolean hasHead;
    private boolean hasEnded;

    /**
     * A request.
     *
     * @param isWhole false if the body, or some of it, has yet to come
     * @param isLast whether the client wants the connection closed after the reply
     */
    record Parsed(
            String method,
            String target,
            RouteTable.Match match,
            String host,
            HttpFields headers,
            byte[] body,
            boolean isWhole,
            boolean isLast,
            long beginNanos) {
        @Nullable
        String query() {
            int mark = target.indexOf('?');
            return mark < 0 ? null : target.substring(mark + 1);
        }

        Route.Quick quick() {
            return Objects.requireNonNull(match.route().quick());
        }
    }

    /**
     * Creates a parser whose buffer has the size of Jetty's, since Jetty has to take the bytes over if the request turns out to be
     * unusual.
     */
    QuickParser(RouteTable routes, HttpConfiguration http) {
        this.buffer = BufferUtil.allocate(http.getInputBufferSize());
        this.routes = routes;
        this.compliance = http.getHttpCompliance();
        this.parser = newParser();
    }

    /** Returns the request in the {@link #buffer} if it has at least all its headers, and leaves the buffer as it was. */
    @Nullable
    Parsed parse(long beginNanos) {
        match = null;
        hasHead = false;
        hasEnded = false;
        int filled = buffer.limit();
        parser.parseNext(buffer);
        boolean isAll = !buffer.hasRemaining();
        buffer.limit(filled).position(0);
        if (parser.isTerminated()) {
            parser = newParser();
        } else {
            parser.reset();
        }
        return match != null && host != null && hasHead && isAll
                ? new Parsed(method, target, match, host, headers, body, hasEnded, isLast, beginNanos)
                : null;
    }

    @Override
    public void startRequest(String parsedMethod, String parsedTarget, HttpVersion version) {
        method = parsedMethod;
        target = parsedTarget;
        headers = HttpFields.build(8);
        host = null;
        body = NO_BODY;
        isLast = version == HttpVersion.HTTP_1_0;
        if ((isLast || version == HttpVersion.HTTP_1_1) && isPlain(target)) {
            int mark = target.indexOf('?');
            match = routes.find(method, mark < 0 ? target : target.substring(0, mark))
                    .filter(found -> found.route().quick() != null
                            && found.route().method().equals(method))
                    .orElse(null);
        }
    }

    @Override
    public void parsedHeader(HttpField field) {
        boolean isUsual = switch (field.getHeader()) {
            case HOST -> host == null && field instanceof HostPortHttpField;
            case CONNECTION ->
                field.getValue().equalsIgnoreCase("close")
                        || (!isLast && field.getValue().equalsIgnoreCase("keep-alive"));
            case EXPECT, UPGRADE, TRANSFER_ENCODING, CONTENT_ENCODING -> false;
            case null, default -> true;
        };
        if (!isUsual || match == null || headers.size() == MAX_FIELDS) {
            match = null;
            return;
        }
        headers.add(field);
        host = field instanceof HostPortHttpField named ? named.getHost() : host;
        isLast |= field.getHeader() == HttpHeader.CONNECTION && field.getValue().equalsIgnoreCase("close");
    }

    @Override
    public boolean headerComplete() {
        hasHead = true;
        if (match != null
                && (parser.getHeaderLength() > MAX_HEAD_BYTES
                        || parser.getContentLength()
                                > Objects.requireNonNull(match.route().quick()).maxBodyBytes())) {
            match = null;
        }
        return match == null;
    }

    /** Called at most once, since a body with a length arrives here in one piece. */
    @Override
    public boolean content(ByteBuffer bytes) {
        body = BufferUtil.toArray(bytes);
        return false;
    }

    @Override
    public boolean contentComplete() {
        return false;
    }

    @Override
    public boolean messageComplete() {
        hasEnded = true;
        return true;
    }

    @Override
    public void badMessage(HttpException failure) {
        match = null;
    }

    @Override
    public void earlyEOF() {
        match = null;
    }

    private HttpParser newParser() {
        HttpParser fresh = new HttpParser(this, 2 * buffer.capacity(), compliance);
        fresh.setHeaderCacheSize(0);
        fresh.setHeaderCacheCaseSensitive(true);
        return fresh;
    }

    /** Tells whether Jetty would take a target just as it is spelled. */
    private static boolean isPlain(String target) {
        for (int i = 0; i < target.length(); i++) {
            char next = target.charAt(i);
            if (next > '~' || next == '#' || next == ';' || next == '\\') {
                return false;
            }
        }
        return !target.contains("/.") && !target.contains("%00");
    }
}
