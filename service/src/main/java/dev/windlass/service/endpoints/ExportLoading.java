package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;

import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.IdDigest;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.LoadRows;
import dev.windlass.components.link.RowType;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.JsonValues;
import dev.windlass.text.DateRange;
import dev.windlass.text.Times;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Takes what an export knows beside its links and tags, as {@link LoadRows}. A call that is repeated changes nothing. */
record ExportLoading(Backend backend, Components components) {
    /** Having a turn makes the cluster keep a verdict for good. */
    private static final Turn ONLY_TURN = new Turn(1, "once");

    /** Its two numbers, its row while the array of rows grows, and that row on its way to another node. */
    private static final int BYTES_PER_DIGEST = 160;

    List<Route> routes(Lanes lanes) {
        return List.of(
                post("/v1/load/expiry", ADMIN, lanes.tags(), this::holdExpiry).taking("from", "to"),
                post("/v1/load/accounts", ADMIN, lanes.tags(), (call, reply) -> add(call, reply, /* areFull= */ false))
                        .withBody(),
                post(
                                "/v1/load/full-accounts",
                                ADMIN,
                                lanes.tags(),
                                (call, reply) -> add(call, reply, /* areFull= */ true))
                        .withBody(),
                digestsRoute("/v1/load/retracted-ids", RowType.ONCE_RETRACTED, lanes),
                digestsRoute("/v1/load/tag-stamps", RowType.TAG_STAMP, lanes));
    }

    private Route digestsRoute(String path, RowType type, Lanes lanes) {
        return post(path, ADMIN, lanes.tags(), (call, reply) -> addDigests(type, call, reply))
                .taking("from")
                .withBody();
    }

    private void holdExpiry(Call call, Reply reply) {
        long from = checked(call.requiredParameter("from", Times::parseMillis));
        long to = checked(call.requiredParameter("to", Times::parseMillis));
        Rows rows = new Rows(LinkRows.WIDTH);
        if (components.requireJob() == ComponentsJob.CONTRACTION) {
            LoadRows.addExpiryHold(rows, from, to);
        }
        answer(rows, /* isOrdered= */ true, call, reply);
    }

    private void add(Call call, Reply reply, boolean areFull) {
        if (components.requireJob() != ComponentsJob.CONTRACTION) {
            throw new Problem(501, "This cluster's job, " + backend.job().name() + ", keeps no account without a link");
        }
        DatedAccounts body = new DatedAccounts(call, Map.of());
        if (body.times == null) {
            throw Problem.badRequest("The body needs the field times");
        }
        body.holdRoomForRows(call, 0);
        Rows rows = new Rows(LinkRows.WIDTH);
        for (AccountIds slice : body.slices) {
            for (int row = 0; row < slice.size(); row++) {
                LoadRows.addAccount(rows, slice.rows(), row, checked(body.times.getLong(rows.size())), areFull);
            }
        }
        answer(rows, /* isOrdered= */ false, call, reply);
    }

    private void addDigests(RowType type, Call call, Reply reply) {
        long time = checked(call.requiredParameter("from", Times::parseMillis));
        LongList keys = new LongArrayList();
        LongList hashes = new LongArrayList();
        call.jsonFields(Map.of(
                "keys", array -> keys.addAll(NumberLists.read("keys", array, JsonValues::integer)),
                "hashes", array -> hashes.addAll(NumberLists.read("hashes", array, JsonValues::integer))));
        if (keys.size() != hashes.size()) {
            throw Problem.badRequest("hashes must have one number for each of the keys");
        }
        call.room().holdOnly((long) keys.size() * BYTES_PER_DIGEST);
        Rows rows = new Rows(LinkRows.WIDTH);
        for (int id = 0; components.requireJob() == ComponentsJob.CONTRACTION && id < keys.size(); id++) {
            LoadRows.addDigest(rows, type, time, new IdDigest(keys.getLong(id), hashes.getLong(id)));
        }
        answer(rows, /* isOrdered= */ type == RowType.TAG_STAMP, call, reply);
    }

    /** Refuses a call of a load, unless the cluster was made with the manual clock. */
    static void requireManualClock(Backend backend) {
        if (backend.settings().clock() != ClockMode.MANUAL) {
            throw new Problem(409, "An export goes into a new cluster that has --clock manual");
        }
    }

    /** Submits rows under a key that is made from them, and replies with how many were late. */
    private void answer(Rows rows, boolean isOrdered, Call call, Reply reply) {
        requireManualClock(backend);
        if (rows.isEmpty()) {
            reply.json(Map.of("late", 0));
            return;
        }
        long fingerprint = OrderedChanges.fingerprintOf(rows);
        String key = "load-" + Long.toHexString(fingerprint);
        long latest = IntStream.range(0, rows.size())
                .mapToLong(row -> rows.get(row, 0))
                .max()
                .orElseThrow();
        long until = backend.settings().startOf(backend.settings().windowOf(latest) + 1);
        Submission submission = isOrdered
                ? Submission.ordered(key, fingerprint, rows, new byte[0], until)
                : new Submission(
                        key,
                        fingerprint,
                        rows,
                        new byte[0],
                        until,
                        Verdict.NO_READING,
                        null,
                        null,
                        /* restamps= */ false);
        Verdict verdict = backend.engine().submit(OrderedChanges.holding(call, submission.inTurn(ONLY_TURN)));
        if (latest >= verdict.untilTime()) {
            throw new Problem(409, "An export goes into a new cluster that has not gone live");
        }
        reply.json(Map.of(
                "late",
                IntStream.range(0, rows.size())
                        .filter(row -> !verdict.accepts(rows.get(row, 0)))
                        .count()));
    }

    private static long checked(long time) {
        if (time < 0 || time >= DateRange.END_MILLIS) {
            throw Problem.badRequest("The time " + time + " is not between 1970 and the year 10000");
        }
        return time;
    }
}
