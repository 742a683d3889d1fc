package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.engine.Requester;
import dev.windlass.engine.memory.CallMemory;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.content.ByteBufferContentSource;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DatabindException;

/**
 * A 200 reply. It ends only when its endpoint returns. If the endpoint throws instead, the client gets a problem while
 * nothing has been sent, and a broken connection after that.
 */
public final class Reply {
    /** The most bytes in one write, since the JDK copies each write to a buffer outside the heap. */
    static final int BUFFER_BYTES = 32 << 10;

    private static final String END_MARK = "Windlass-End-Mark";

    private final Response response;
    private final Guard.Visit visit;
    private boolean endsWithHeaders;

    private byte[] unsent = {};
    private int unsentSize;
    private byte[] ending = {};

    Reply(Response response, Guard.Visit visit) {
        this.response = response;
        this.visit = visit;
    }

    public void status(int status) {
        response.setStatus(status);
        visit.noteStatus(status);
    }

    public void header(String name, String value) {
        response.getHeaders().put(name, value);
    }

    public void json(Object value) {
        writeJson(json -> json.writePOJO(value));
    }

    /** Writes JSON that is too long to hold as objects. */
    public void writeJson(Consumer<JsonGenerator> writer) {
        try (JsonGenerator json = Json.MAPPER.createGenerator(body(Json.MEDIA_TYPE))) {
            writer.accept(json);
            json.writeRaw('\n');
        } catch (DatabindException e) {
            // Unwrap the cause. A long reply is sent while it is written, and the JSON library wraps whatever stops the
            // sending.
            throw switch (e.getCause()) {
                case IOException hungUp -> new UncheckedIOException(hungUp);
                case Problem refusal -> refusal;
                case null, default -> e;
            };
        }
    }

    /** Returns a short body. */
    public OutputStream body(String contentType) {
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
        return new Body();
    }

    /** Makes bytes that never change the whole body. They are not copied, so a slow reader costs no memory. */
    public void constant(String contentType, byte[] content) {
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType).put(HttpHeader.CONTENT_LENGTH, content.length);
        unsent = content;
        unsentSize = content.length;
    }

    /**
     * Returns a body of any length. It is always sent in chunks, so that the last chunk proves it whole. A proxy
     * may replace the chunks, so a client can also name an end marker, which is sent as a last line once the
     * endpoint has returned.
     */
    public OutputStream stream(String contentType) {
        if (response.getRequest().getConnectionMetaData().getHttpVersion() != HttpVersion.HTTP_1_1) {
            throw new Problem(
                    HttpStatus.HTTP_VERSION_NOT_SUPPORTED_505,
                    "This call needs HTTP/1.1, in which a cut reply cannot look whole");
        }
        String mark = response.getRequest().getHeaders().get(END_MARK);
        if (mark != null && !mark.matches("[A-Za-z0-9_-]{1,64}")) {
            throw Problem.badRequest("The header " + END_MARK + " takes 1 to 64 ASCII letters, digits, - and _");
        }
        ending = mark == null ? ending : (mark + "\n").getBytes(US_ASCII);
        response.getHeaders()
                .put(HttpHeader.CONTENT_TYPE, contentType)
                .put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED)
                .add(HttpHeader.VARY, END_MARK);
        // The server drops the body of a reply to HEAD, but a stream would go on making it, perhaps for ever.
        endsWithHeaders = HttpMethod.HEAD.is(response.getRequest().getMethod());
        return new Body();
    }

    void sendAnswer(Route.Endpoint endpoint, Call call) throws IOException, InterruptedException {
        answer(endpoint, call);
        send(/* last= */ true);
    }

    /** Like {@link #sendAnswer}, but it does not wait for the client to take the end of the reply, or a {@link #constant}. */
    void sendWithoutWaiting(Route.Endpoint endpoint, Call call, Callback sent)
            throws IOException, InterruptedException {
        answer(endpoint, call);
        visit.beforeSending();
        List<ByteBuffer> parts = new ArrayList<>();
        for (int start = 0; start < unsentSize; start += BUFFER_BYTES) {
            parts.add(ByteBuffer.wrap(unsent, start, Math.min(BUFFER_BYTES, unsentSize - start)));
        }
        Content.copy(new ByteBufferContentSource(parts), response, sent);
    }

    private void answer(Route.Endpoint endpoint, Call call) throws IOException, InterruptedException {
        try {
            ScopedValue.Carrier scope =
                    ScopedValue.where(CallMemory.CURRENT, call.room().memory());
            if (call.isRead()) {
                // Check whether the client has left only until the reply begins. After that, the next write shows it.
                scope = scope.where(
                        Requester.CURRENT, new WaitingReader(() -> !response.isCommitted() && call.hasClientLeft()));
            }
            scope.call(() -> {
                endpoint.answer(call, this);
                new Body().write(ending);
                return true;
            });
        } catch (HeadersKnown _) {
            // A HEAD request was stopped where a GET would have sent its first bytes, so the endpoint's status stands.
        } catch (IOException | InterruptedException | RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new AssertionError("An endpoint throws nothing else", e);
        }
    }

    private void send(boolean last) throws IOException {
        visit.beforeSending();
        Content.Sink.write(response, last, ByteBuffer.wrap(unsent, 0, unsentSize));
        unsentSize = 0;
    }

    private final class Body extends OutputStream {
        @Override
        public void write(int b) throws IOException {
            write(new byte[] {(byte) b}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int written = 0; written < length; ) {
                int count = Math.min(length - written, BUFFER_BYTES - unsentSize);
                if (unsentSize + count > unsent.length) {
                    unsent = Arrays.copyOf(unsent, Math.min(BUFFER_BYTES, 2 * unsentSize + count));
                }
                System.arraycopy(bytes, offset + written, unsent, unsentSize, count);
                unsentSize += count;
                written += count;
                if (unsentSize == BUFFER_BYTES) {
                    flush();
                }
            }
        }

        @Override
        public void flush() throws IOException {
            if (endsWithHeaders) {
                throw new HeadersKnown();
            }
            send(/* last= */ false);
        }
    }

    /** Stops the endpoint of a stream that nobody will read. */
    private static final class HeadersKnown extends RuntimeException {}
}
