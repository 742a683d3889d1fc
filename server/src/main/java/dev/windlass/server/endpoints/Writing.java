package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.delete;
import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ANY_ROLE;
import static dev.windlass.server.http.Access.INGEST;
import static dev.windlass.server.http.Access.INGEST_OR_ADMIN;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.protocol.WriterCalls;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.http.Sender;
import dev.windlass.server.input.JsonValues;
import dev.windlass.text.Durations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** Lets named writers say how far they have come. Both of their calls are safe to repeat. */
record Writing(Backend backend) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_.:-]{1,128}");
    private static final Duration MAX_TIMEOUT = Duration.ofHours(1);

    /** The heap reserved for each writer in the list, as it arrives from the coordinator. */
    private static final int BYTES_PER_WRITER = 384;

    /**
     * The reply to a writer's mark. It includes the cluster's time, the window's length and the grace, so that a writer need not
     * read the status.
     */
    record Shown(
            String name,
            long mark,
            long firstOpenWindow,
            boolean registered,
            long promisedFromWindow,
            long clusterTime,
            long windowMs,
            long graceMs,
            boolean replaying,
            boolean awaitingSenders) {}

    private static final class Body {
        @Nullable
        Long mark;

        @Nullable
        Long timeoutMillis;

        @Nullable
        Boolean sole;

        boolean caughtUp;
    }

    /**
     * Returns the writers' routes. Windows wait for these calls, so they have a quota that no other calls can use
     * up.
     */
    List<Route> routes(Lanes lanes) {
        Lane marks = new Lane("calls of writers", 1_024, Use.CONTROL, _ -> {}, backend::beginCallOf);
        return List.of(
                post(Sender.WRITER_PATH, INGEST, marks, this::mark).withBody(),
                delete(Sender.WRITER_PATH, INGEST_OR_ADMIN, marks, this::end),
                get("/v1/writers", ANY_ROLE, lanes.lists(), this::list));
    }

    void mark(Call call, Reply reply) {
        String name = call.argument(Writing::checkName);
        Body body = new Body();
        call.jsonFields(Map.of(
                "mark",
                value -> body.mark = JsonValues.time("mark", value),
                "timeout",
                value -> body.timeoutMillis = timeoutMillis(value),
                "sole",
                value -> body.sole = flag("sole", value),
                "caught_up",
                value -> body.caughtUp = flag("caught_up", value)));
        if (body.mark == null) {
            throw Problem.badRequest("The body needs the field mark");
        }
        WriterState state =
                backend.engine().mark(name, body.mark, new WriterTerms(body.timeoutMillis, body.sole, body.caughtUp));
        EngineSettings settings = backend.settings();
        reply.json(new Shown(
                name,
                state.mark(),
                state.firstOpenWindow(),
                state.registered(),
                state.promisedFromWindow(),
                state.clusterTime(),
                settings.window().toMillis(),
                settings.grace().toMillis(),
                state.replay() != ReplayStage.NONE,
                state.replay() == ReplayStage.AWAITING_SENDERS));
    }

    void end(Call call, Reply reply) {
        String name = call.argument(Writing::checkName);
        backend.engine().endWriter(name);
        reply.json(Map.of("name", name));
    }

    void list(Call call, Reply reply) {
        reply.json(listing(call));
    }

    Map<String, List<WriterMark>> listing(Call call) {
        call.room().take((long) WriterCalls.MAX_WRITERS * BYTES_PER_WRITER);
        return Map.of("writers", backend.engine().writers());
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    static String checkName(String name) {
        if (!isName(name)) {
            throw new IllegalArgumentException("a writer's name has 1 to 128 ASCII letters, digits, -, _, . and :");
        }
        return name;
    }

    private static long timeoutMillis(JsonParser value) {
        Duration timeout = Durations.parse(JsonValues.text("timeout", value));
        if (timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
            throw new IllegalArgumentException("timeout must be over 0s, and at most " + Durations.format(MAX_TIMEOUT));
        }
        return timeout.toMillis();
    }

    private static boolean flag(String name, JsonParser value) {
        if (!value.currentToken().isBoolean()) {
            throw new IllegalArgumentException(name + " must be true or false");
        }
        return value.getBooleanValue();
    }
}
