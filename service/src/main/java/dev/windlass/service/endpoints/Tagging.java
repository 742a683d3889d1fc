package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.INGEST_OR_ADMIN;

import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.tags.TagPrefixes;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Ingest;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.endpoints.Turns;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.JsonValues;
import dev.windlass.service.lists.TagNames;
import dev.windlass.text.DateRange;
import dev.windlass.text.Times;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives accounts a tag, or takes it away. Such a change is input, as links are. It shows from the window that the engine gives it,
 * or from the window of its own time if that is later.
 */
record Tagging(Backend backend, Components components) {
    /** The fingerprint leaves out the rows' extras, so that a key from a release without them still knows its repeat. */
    private record Change(Rows rows, long fingerprint) {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                post(
                                "/v1/tags/{name}/add",
                                INGEST_OR_ADMIN,
                                lanes.tags(),
                                (call, reply) -> change(call, reply, /* added= */ true))
                        .taking("until")
                        .withBody(),
                post(
                                "/v1/tags/{name}/remove",
                                INGEST_OR_ADMIN,
                                lanes.tags(),
                                (call, reply) -> change(call, reply, /* added= */ false))
                        .taking("until")
                        .withBody());
    }

    private void change(Call call, Reply reply, boolean added) {
        if (components.requireJob() != ComponentsJob.CONTRACTION) {
            throw new Problem(501, "This cluster's job, " + backend.job().name() + ", keeps no tags");
        }
        String tag = call.argument(TagRows::checkName);
        Optional<String> givenKey = call.header(Ingest.KEY_HEADER, Ingest::checkKey);
        Turn turn = Turns.of(call, givenKey.isPresent()).orElse(null);
        long until = Math.min(call.parameter("until", Times::parseMillis).orElse(Long.MIN_VALUE), DateRange.END_MILLIS);
        AtomicReference<long[]> stamps = new AtomicReference<>();
        DatedAccounts body = new DatedAccounts(
                call,
                Map.of(
                        "stamps",
                        array -> stamps.set(NumberLists.read("stamps", array, JsonValues::integer)
                                .toLongArray())));
        Change changed = changeOf(call, tag, added, body, stamps.get());
        Rows rows = changed.rows;
        String key = givenKey.orElseGet(() -> UUID.randomUUID().toString());
        Submission change = OrderedChanges.holding(
                call,
                Submission.ordered(key, changed.fingerprint, rows, new byte[0], until)
                        .inTurn(turn));
        TagNames names = components.services().tagNames();
        if (added && !rows.isEmpty() && !names.isKnown(tag) && OrderedChanges.isNew(backend.engine(), change, key)) {
            names.admit(tag, this::namesInState);
        }
        Verdict verdict = OrderedChanges.submit(backend.engine(), change, key, givenKey.isPresent());
        reply.header(Ingest.KEY_HEADER, key);
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("window", backend.settings().windowOf(verdict.fromTime()));
        if (body.times != null) {
            fields.put(
                    "future",
                    IntStream.range(0, rows.size())
                            .filter(row -> rows.get(row, TagRows.TIME) >= verdict.untilTime())
                            .toArray());
        }
        reply.json(fields);
    }

    private static Change changeOf(Call call, String tag, boolean added, DatedAccounts body, long @Nullable [] stamps) {
        boolean hasExtras = body.times != null || stamps != null;
        body.holdRoomForRows(call, tag.length() + (hasExtras ? TagRows.EXTRA_BYTES : 0));
        Rows rows = TagRows.of(tag, added, body.slices.toArray(AccountIds[]::new));
        LongList times = body.times;
        for (int row = 0; times != null && row < rows.size(); row++) {
            rows.set(row, TagRows.TIME, times.getLong(row));
        }
        if (stamps != null && stamps.length != rows.size()) {
            throw Problem.badRequest("stamps must have one number for each of the accounts");
        }
        return new Change(
                hasExtras ? TagRows.withExtras(rows, times != null, stamps) : rows, OrderedChanges.fingerprintOf(rows));
    }

    private Collection<String> namesInState() {
        backend.requireNoRestore();
        List<String> names =
                new ArrayList<>(Optional.ofNullable(backend.job().parameters().get(TagPrefixes.PARAMETER))
                        .map(TagPrefixes::fromParameter)
                        .orElse(TagPrefixes.NONE)
                        .names());
        backend.engine()
                .latestWindow()
                .ifPresent(latest -> names.addAll(components.ringReader(latest).tagNames()));
        return names;
    }
}
