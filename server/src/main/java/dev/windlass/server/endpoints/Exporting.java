package dev.windlass.server.endpoints;

import dev.windlass.engine.calls.Engine;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import java.io.OutputStream;

/** How every export begins. */
public final class Exporting {
    /** The heap reserved for one page of a store or of merges as it arrives, and for the output made from it. */
    public static final int PAGE_BYTES = 8 << 20;

    private Exporting() {}

    /**
     * Reserves the memory for an export's pages, and one of the cluster's limited slots for exports, before
     * anything is sent.
     */
    public static Engine.Seat begin(Backend backend, Call call, long bytes) {
        call.room().expect(bytes);
        return backend.engine().takeExportSeat();
    }

    public static OutputStream csvOf(long window, Reply reply) {
        return streamOf(window, "text/csv; charset=utf-8", reply);
    }

    public static OutputStream streamOf(long window, String mediaType, Reply reply) {
        reply.header("Windlass-Window", Long.toString(window));
        return reply.stream(mediaType);
    }
}
