package dev.windlass.server.endpoints;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import dev.windlass.server.http.Route.Endpoint;
import java.util.List;

/** Every call of the HTTP interface, with the share of the node that it may take. */
public final class Routes {
    private static final int MAX_WRITES = 512;
    private static final int MAX_READS = 512;
    private static final int MAX_CONTROLS = 256;
    private static final int MAX_WAITS = 1_024;

    /** An export holds several pages of a few megabytes, and all together should stay under a quarter of the heap. */
    private static final long HEAP_BYTES_PER_EXPORT = 128 << 20;

    private static final int MIN_EXPORTS = 4;
    private static final int MAX_EXPORTS = 64;
    private static final long CONTROL_BYTES = 8 << 20;

    private Routes() {}

    public static List<Route> of(Backend backend) {
        long heapBytes = backend.settings().memoryBytes();
        Lane writes = new Lane("batches of links", MAX_WRITES, heapBytes / 8, backend::notePushBack);
        Lane reads = new Lane("reads", MAX_READS, heapBytes / 16);
        Lane controls = new Lane("status and clock calls", MAX_CONTROLS, CONTROL_BYTES);
        Lane waits = new Lane("calls that wait for windows", MAX_WAITS, 0);
        Lane exports = new Lane("exports", Math.clamp(heapBytes / HEAP_BYTES_PER_EXPORT, MIN_EXPORTS, MAX_EXPORTS), 0);

        Control control = new Control(backend);
        Windows windows = new Windows(backend);
        Accounts accounts = new Accounts(backend);
        Rings rings = new Rings(backend);
        Jobs jobs = new Jobs(backend);
        Exports export = new Exports(backend);
        return List.of(
                get("/", reads, Pages::console),
                get("/console/{file}", reads, Pages::consoleFile),
                get("/openapi.json", reads, Pages::openApi),
                get("/metrics", controls, control::metrics),
                post("/v1/links", writes, new Ingest(backend)::links),
                post("/v1/records", writes, new Ingest(backend)::records),
                get("/v1/job", controls, jobs::describe),
                post("/v1/job/cancel", controls, jobs::cancel),
                post("/v1/job/resume", controls, jobs::resume),
                get("/v1/stores/{store}", exports, jobs::export),
                get("/v1/stores/{store}/entry", reads, jobs::entry),
                post("/v1/watermark", controls, control::watermark),
                post("/v1/clock", controls, control::clock),
                get("/v1/status", controls, control::status),
                get("/v1/windows/latest", waits, windows::latest),
                get("/v1/windows/{window}", waits, windows::numbered),
                get("/v1/events", waits, new Events(backend, windows)::stream),
                get("/v1/accounts/{account}", reads, accounts::one),
                post("/v1/lookup", reads, accounts::lookup),
                get("/v1/components", reads, rings::top),
                get("/v1/components/{account}/members", reads, rings::members),
                get("/v1/components/{account}/history", reads, rings::history),
                get("/v1/path", reads, rings::path),
                get("/v1/labels", exports, export::labels),
                get("/v1/windows/{window}/links", exports, export::links),
                get("/v1/windows/{window}/merges", exports, export::merges));
    }

    private static Route get(String pattern, Lane lane, Endpoint endpoint) {
        return new Route("GET", pattern, lane, withProblems(endpoint));
    }

    private static Route post(String pattern, Lane lane, Endpoint endpoint) {
        return new Route("POST", pattern, lane, withProblems(endpoint));
    }

    private static Endpoint withProblems(Endpoint endpoint) {
        return (call, reply) -> {
            try {
                endpoint.answer(call, reply);
            } catch (EngineException e) {
                throw new Problem(statusFor(e.reason()), String.valueOf(e.getMessage()));
            }
        };
    }

    private static int statusFor(EngineException.Reason reason) {
        return switch (reason) {
            case NOT_PUBLISHED -> 404;
            case WRONG_CLOCK -> 409;
            case NO_LONGER_KEPT -> 410;
            case KEY_REUSED -> 422;
            case OVERLOADED -> 429;
            case JOB_FAILED -> 500;
            case UNAVAILABLE -> 503;
        };
    }
}
