package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.delete;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.INGEST;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.text.Durations;
import dev.windlass.text.Times;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Lets a client that is behind keep windows open on the wall clock. Both calls are safe to repeat. */
record Holding(Backend backend) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,128}(\\.[A-Za-z0-9_-]{1,64})?");

    /**
     * The shortest lifetime of a hold. A client needs this long to get a renewal past a node that has stopped
     * answering.
     */
    private static final Duration MIN_TTL = Duration.ofSeconds(5);

    private static final Duration MAX_TTL = Duration.ofHours(1);

    List<Route> routes(Lanes lanes) {
        return List.of(
                post("/v1/holds/{name}", INGEST, lanes.controls(), this::hold).taking("time", "ttl"),
                delete("/v1/holds/{name}", INGEST, lanes.controls(), this::release));
    }

    void hold(Call call, Reply reply) {
        String name = call.argument(Holding::checkName);
        long time = call.requiredParameter("time", Times::parseMillis);
        backend.engine().hold(name, time, call.requiredParameter("ttl", Holding::parseTtl));
        reply.json(Map.of("name", name));
    }

    void release(Call call, Reply reply) {
        String name = call.argument(Holding::checkName);
        backend.engine().releaseHold(name);
        reply.json(Map.of("name", name));
    }

    private static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a hold's name has 1 to 128 ASCII letters, digits, - and _, and perhaps a point and up to 64 more");
        }
        return name;
    }

    private static Duration parseTtl(String text) {
        Duration ttl = Durations.parse(text);
        if (ttl.compareTo(MIN_TTL) < 0 || ttl.compareTo(MAX_TTL) > 0) {
            throw new IllegalArgumentException(
                    "a hold lasts from " + Durations.format(MIN_TTL) + " to " + Durations.format(MAX_TTL));
        }
        return ttl;
    }
}
