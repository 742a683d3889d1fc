package dev.windlass.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;

/** Finds out whether the client of a request is still there. Jetty reads nothing from a connection while it is being answered. */
final class Presence {
    private static final int READ_BYTES = 1 << 10;
    private static final int MAX_READS = 64;

    private Presence() {}

    /**
     * Tells whether the client has closed its end. The request must have been read to its end, and its reply not begun.
     *
     * <p>Only a read shows that, and it takes away any request that was pipelined behind this one. The connection is then closed
     * after this reply, which tells the client to send those again.
     */
    static boolean hasLeft(Request request, Response response) {
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        ByteBuffer discarded = BufferUtil.allocate(READ_BYTES);
        try {
            for (int reads = 0; reads < MAX_READS; reads++) {
                BufferUtil.clear(discarded);
                int count = endPoint.fill(discarded);
                if (count <= 0) {
                    return count < 0;
                }
                request.setAttribute(Presence.class.getName(), true);
                response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
            }
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** Tells whether bytes that followed a request have been discarded. */
    static boolean hasSpoiledConnection(Request request) {
        return request.getAttribute(Presence.class.getName()) != null;
    }
}
