package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.INGEST_OR_ADMIN;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.JsonValues;
import java.util.List;
import java.util.Map;

/** Drives the cluster's clock. */
record Clocks(Backend backend) {
    List<Route> routes(Lanes lanes) {
        return List.of(
                post("/v1/watermark", INGEST_OR_ADMIN, lanes.controls(), this::watermark)
                        .withBody(),
                post("/v1/replay", ADMIN, lanes.controls(), this::replay),
                post("/v1/clock", ADMIN, lanes.controls(), this::clock).withBody());
    }

    void watermark(Call call, Reply reply) {
        long time = call.jsonField("time", value -> JsonValues.time("time", value));
        if (call.user().isAdmin()) {
            backend.engine().advanceWatermark(time);
        } else {
            backend.engine().advanceWatermarkAsSender(time);
        }
        reply.json(Map.of("time", time));
    }

    /**
     * Confirms that all senders of a restored cluster have registered, and replies with the writers. It lists them first, since one
     * that registers after the confirmation may be too late.
     */
    void replay(Call call, Reply reply) {
        Map<String, ?> found = new Writing(backend).listing(call);
        backend.engine().confirmSenders();
        reply.json(found);
    }

    void clock(Call call, Reply reply) {
        String mode = call.jsonField("mode", value -> JsonValues.text("mode", value));
        if (!mode.equals("wall")) {
            throw Problem.badRequest("The mode can only be changed to 'wall'");
        }
        backend.engine().useWallClock();
        reply.json(Map.of("mode", mode));
    }
}
