package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.server.backup.SavedLists.DenyDate;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.JsonValues;
import dev.windlass.server.stored.ListFullException;
import dev.windlass.service.links.JsonAccount;
import dev.windlass.service.lists.DeniedLinks;
import dev.windlass.service.lists.DenyList;
import dev.windlass.text.Times;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Shows and edits the deny-list. Every call is safe to repeat. */
record Denying(Backend backend, Components components) {
    /** The list is one stored value of up to 900,000 bytes, which a change encodes, sends, and reads back as objects. */
    static final int BYTES_PER_CHANGE = 8 << 20;

    /** An entry with its count, in the maps that add them up and in the reply. */
    private static final int BYTES_PER_COUNT = 256;

    record Listed(List<String> accounts, List<String> prefixes, List<DeniedLinks> denied) {}

    /** The list as an export has it. {@code times} has each account's {@link DenyDate} or 0, and then each prefix's. */
    record Dated(List<String> accounts, List<String> prefixes, List<Long> times) {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/deny-list", READ, lanes.lists(), this::list),
                get("/v1/export/deny-list", ADMIN, lanes.lists(), this::export).taking("after"),
                post("/v1/load/deny-list", ADMIN, lanes.lists(), this::load).withBody(),
                post("/v1/deny-list/add", ADMIN, lanes.lists(), this::add)
                        .taking("from")
                        .withBody(),
                post("/v1/deny-list/remove", ADMIN, lanes.lists(), this::remove).withBody());
    }

    void list(Call call, Reply reply) {
        DenyList.Entries entries = components.services().denyList().entries();
        call.room().take((long) (entries.accounts().size() + entries.prefixes().size()) * BYTES_PER_COUNT);
        answer(entries, reply);
    }

    private void export(Call call, Reply reply) {
        long after = call.requiredParameter("after", Times::parseMillis);
        call.room().take(BYTES_PER_CHANGE);
        DenyList list = components.services().denyList();
        DenyList.Entries entries = list.entries();
        Map<String, Long> ofAccounts = new HashMap<>();
        Map<String, Long> ofPrefixes = new HashMap<>();
        for (DenyDate date : list.datesAfter(after, entries)) {
            date.accounts().forEach(account -> ofAccounts.put(account, date.from()));
            date.prefixes().forEach(prefix -> ofPrefixes.put(prefix, date.from()));
        }
        reply.json(new Dated(
                entries.accounts(),
                entries.prefixes(),
                Stream.concat(
                                entries.accounts().stream().map(account -> ofAccounts.getOrDefault(account, 0L)),
                                entries.prefixes().stream().map(prefix -> ofPrefixes.getOrDefault(prefix, 0L)))
                        .toList()));
    }

    private void load(Call call, Reply reply) throws InterruptedException {
        LongList times = new LongArrayList();
        DenyList.Entries entries = entriesInBody(
                call, Map.of("times", array -> times.addAll(NumberLists.read("times", array, JsonValues::time))));
        if (times.size() != entries.accounts().size() + entries.prefixes().size()) {
            throw Problem.badRequest(
                    "times must have one time for each account and then for each prefix, and none may be repeated");
        }
        ExportLoading.requireManualClock(backend);
        backend.requireNoRestore();
        List<DenyDate> dates = new ArrayList<>();
        for (String account : entries.accounts()) {
            dates.add(new DenyDate(times.getLong(dates.size()), List.of(account), List.of()));
        }
        for (String prefix : entries.prefixes()) {
            dates.add(new DenyDate(times.getLong(dates.size()), List.of(), List.of(prefix)));
        }
        answer(components.services().denyList().addDated(entries, dates), reply);
    }

    void add(Call call, Reply reply) throws InterruptedException {
        DenyList.Entries entries = entriesInBody(call, Map.of());
        DenyList list = components.services().denyList();
        Optional<Long> from = call.parameter("from", Times::parseMillisInQuery);
        if (from.isEmpty()) {
            answer(list.add(entries), reply);
            return;
        }
        var _ = ReplayedChanges.requireReplay("from", backend);
        answer(
                list.addDated(entries, List.of(new DenyDate(from.get(), entries.accounts(), entries.prefixes()))),
                reply);
    }

    void remove(Call call, Reply reply) throws InterruptedException {
        DenyList.Entries entries = entriesInBody(call, Map.of());
        DenyList list = components.services().denyList();
        backend.requireNoRestore();
        answer(list.remove(entries), reply);
    }

    private void answer(DenyList.Entries entries, Reply reply) {
        reply.json(new Listed(
                entries.accounts(),
                entries.prefixes(),
                components.services().deniedCounts().of(entries)));
    }

    private static DenyList.Entries entriesInBody(Call call, Map<String, Consumer<JsonParser>> otherFields) {
        Map<String, List<String>> found = new HashMap<>();
        Map<String, Consumer<JsonParser>> readers = new HashMap<>(otherFields);
        readers.put("accounts", array -> found.put("accounts", read("accounts", DenyList.MAX_ACCOUNTS, array)));
        readers.put("prefixes", array -> found.put("prefixes", read("prefixes", DenyList.MAX_PREFIXES, array)));
        call.jsonFields(readers);
        if (found.isEmpty()) {
            throw Problem.badRequest("The body needs the field accounts or prefixes");
        }
        call.room().holdOnly(BYTES_PER_CHANGE);
        return new DenyList.Entries(
                found.getOrDefault("accounts", List.of()), found.getOrDefault("prefixes", List.of()));
    }

    /** A prefix has the form of an id. */
    private static List<String> read(String field, int max, JsonParser array) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException(field + " must be an array of ids");
        }
        Set<String> entries = new LinkedHashSet<>();
        for (int index = 0; array.nextToken() != JsonToken.END_ARRAY; index++) {
            entries.add(JsonAccount.read(field + "[" + index + "]", array).toString());
            ListFullException.requireAtMost(max, entries.size(), "The deny-list", field);
        }
        return List.copyOf(entries);
    }
}
