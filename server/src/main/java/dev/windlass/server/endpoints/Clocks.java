package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.INGEST;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.JsonValues;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Drives the cluster's clock. */
record Clocks(Backend backend) {
    /** The default of --max-hold, since the group may never come. Its first source sets its own terms. */
    private static final WriterTerms TERMS_OF_A_GROUP =
            new WriterTerms(Duration.ofMinutes(5).toMillis(), /* sole= */ false);

    List<Route> routes(Lanes lanes) {
        return List.of(
                post("/v1/watermark", INGEST, lanes.controls(), this::watermark).withBody(),
                post("/v1/clock", ADMIN, lanes.controls(), this::clock).withBody());
    }

    void watermark(Call call, Reply reply) {
        long time = call.jsonField("time", value -> JsonValues.time("time", value));
        backend.engine().advanceWatermark(time);
        reply.json(Map.of("time", time));
    }

    void clock(Call call, Reply reply) {
        String mode = call.jsonField("mode", value -> JsonValues.text("mode", value));
        if (!mode.equals("wall")) {
            throw Problem.badRequest("The mode can only be changed to 'wall'");
        }
        holdForGroupsOfBackup();
        backend.engine().useWallClock();
        reply.json(Map.of("mode", mode));
    }

    /** A restored cluster has no writers, so the wall clock would close the windows of a Kafka group that has yet to start. */
    private void holdForGroupsOfBackup() {
        List<String> started =
                backend.engine().writers().stream().map(WriterMark::name).toList();
        ClusterStatus status = backend.engine().status();
        Long firstOpen = status.firstOpenWindow();
        if (firstOpen == null) {
            throw EngineException.unavailable("This node is not in contact with a coordinator");
        }
        if (status.restored() && status.clock() == ClockMode.MANUAL && !backend.isRestoring()) {

            for (String writer : backend.savedTurns().read().writersAwaitedBy(firstOpen)) {
                if (Writing.isName(writer) && !started.contains(writer)) {
                    var _ = backend.engine().mark(writer, backend.settings().startOf(firstOpen), TERMS_OF_A_GROUP);
                }
            }
        }
    }
}
