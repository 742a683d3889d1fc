package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.api.RowView;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.TagCounts;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.CallHead;
import dev.windlass.server.http.CallRoom;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.QuickCall;
import dev.windlass.server.http.QuickReply;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.service.links.JsonAccount;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Futures;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Looks up the label, the size and the tags of accounts' components. */
record Accounts(Backend backend, Components components) {
    static final int MAX_LOOKUP = 100_000;

    /** What one account of an answer can take, with its id or label, as it is gathered from the partitions. */
    static final int BYTES_PER_RESULT = 2 * AccountId.MAX_BYTES;

    /** A lookup is made in slices, so that its questions and answers take little memory on any node. */
    private static final int SLICE_ACCOUNTS = 1 << 15;

    private static final int SLICE_TEXT_BYTES = 512 << 10;

    /** The ids are copied into a request, into each partition's share of it, and into frames. */
    private static final int QUESTION_COPIES = 3;

    /** The objects of one slice of an answer, without what their arrays hold. */
    private static final int BYTES_PER_ANSWER = 250;

    /** An id as an object in a set, apart from its text. */
    private static final int SET_ENTRY_BYTES = 100;

    /** Up to so many ids {@linkplain #walk walk}, and need no thread. */
    private static final int MAX_WALKING = 16;

    private static final int MAX_QUICK_BODY_BYTES = 3 << 10;

    private record Found(long window, List<TaggedLabels> slices) {}

    private CompletableFuture<QuickReply> quickOne(QuickCall call) {
        return walk(call, AccountIds.of(call.argument(AccountId::parse)))
                .thenApply(found -> refusalOfOne(found)
                        .map(QuickReply::of)
                        .orElseGet(() -> QuickReply.json(json -> writeOne(found, json))));
    }

    private @Nullable CompletableFuture<QuickReply> quickFew(QuickCall call) {
        AccountIds accounts = idsInBody(call).getFirst();
        return accounts.size() > MAX_WALKING
                ? null
                : walk(call, accounts).thenApply(found -> QuickReply.json(json -> writeAll(found, json)));
    }

    /** Each account's question goes from node to node by itself, which for a few is cheaper than rounds of questions. */
    private CompletableFuture<Found> walk(CallHead call, AccountIds accounts) {
        ComponentsJob job = components.requireJob();
        return backend.readAsync(
                call,
                window -> job.reader(window)
                        .lookupAsync(accounts)
                        .thenApply(labels -> new Found(window.window(), List.of(labels))));
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/accounts/{account}", READ, lanes.lookups(), this::one)
                        .takingWindow()
                        .quickly(lanes.lookups(), Route.WINDOW_PARAMETERS, 0, this::quickOne),
                post("/v1/lookup", READ, lanes.reads(), this::lookup)
                        .takingWindow()
                        .withBody()
                        .quickly(lanes.lookups(), Route.WINDOW_PARAMETERS, MAX_QUICK_BODY_BYTES, this::quickFew));
    }

    void one(Call call, Reply reply) {
        Found found = Futures.resultOf(walk(call, AccountIds.of(call.argument(AccountId::parse))));
        refusalOfOne(found).ifPresent(unseen -> {
            throw unseen;
        });
        reply.writeJson(json -> writeOne(found, json));
    }

    void lookup(Call call, Reply reply) {
        Found found = find(call);
        reply.writeJson(json -> writeAll(found, json));
    }

    private Optional<Problem> refusalOfOne(Found found) {
        Labels result = found.slices().getFirst().labels();
        return result.sizes()[0] > 0
                ? Optional.empty()
                : Optional.of(unseen(result.accounts().get(0), found.window()).with("as_of", asOf(found)));
    }

    private void writeOne(Found found, JsonGenerator json) {
        json.writeStartObject().writeNumberProperty("window", found.window()).writeNumberProperty("as_of", asOf(found));
        writeResult(found.slices().getFirst(), 0, json);
        json.writeEndObject();
    }

    private void writeAll(Found found, JsonGenerator json) {
        json.writeStartObject()
                .writeNumberProperty("window", found.window())
                .writeNumberProperty("as_of", asOf(found))
                .writeArrayPropertyStart("results");
        for (TaggedLabels slice : found.slices()) {
            for (int i = 0; i < slice.tags().size(); i++) {
                json.writeStartObject();
                writeResult(slice, i, json);
                json.writeEndObject();
            }
        }
        json.writeEndArray().writeEndObject();
    }

    private long asOf(Found found) {
        return backend.settings().startOf(found.window() + 1);
    }

    private Found find(Call call) {
        List<AccountIds> slices = idsInBody(call);
        if (slices.getFirst().size() <= MAX_WALKING) {
            return Futures.resultOf(walk(call, slices.getFirst()));
        }
        call.room().holdOnly(slices.stream().mapToLong(Accounts::bytesOf).sum());
        ComponentsJob job = components.requireJob();
        return backend.read(
                call,
                window -> new Found(
                        window.window(),
                        slices.stream()
                                .map(slice -> lookUp(slice, job.reader(window), call.room()))
                                .toList()));
    }

    static TaggedLabels lookUp(AccountIds slice, ComponentsReader reader, CallRoom room) {
        room.expect((long) slice.size() * BYTES_PER_RESULT + QUESTION_COPIES * bytesOf(slice));
        boolean walks = slice.size() <= MAX_WALKING;
        TaggedLabels found = walks ? Futures.resultOf(reader.lookupAsync(slice)) : reader.lookupWithTags(slice);
        // The reader counts the tags of a larger lookup itself.
        long tagBytes = walks ? TagCounts.heapBytesOf(found.tags()) : 0;
        room.take(BYTES_PER_ANSWER + bytesOf(found.labels().labels()) + (long) Long.BYTES * slice.size() + tagBytes);
        return found;
    }

    static long bytesOf(AccountIds ids) {
        return (long) ids.size() * 2 * Long.BYTES + ids.rows().bytes().length;
    }

    /** The {@code window} field tells this 404 from that for a window which is not published. */
    static Problem unseen(AccountId account, long window) {
        String detail = "No link up to window " + window + " names the account " + Excerpts.quote(account.toString());
        return new Problem(404, detail).with("window", window);
    }

    /** Returns the ids of a body like that of a lookup, in slices. */
    static List<AccountIds> idsInBody(CallHead call) {
        return call.jsonField("accounts", Accounts::readIds);
    }

    /** Returns the distinct ids of a body like that of a lookup, in their order. */
    static Set<AccountId> setInBody(Call call) {
        List<AccountIds> slices = idsInBody(call);
        call.room()
                .holdOnly(slices.stream()
                        .mapToLong(slice -> 2 * bytesOf(slice) + (long) slice.size() * SET_ENTRY_BYTES)
                        .sum());
        return slices.stream()
                .flatMap(ids -> IntStream.range(0, ids.size()).mapToObj(ids::get))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    static List<AccountIds> readIds(JsonParser array) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException("accounts must be an array of ids");
        }
        List<AccountIds> slices = new ArrayList<>(List.of(new AccountIds()));
        for (int count = 0; array.nextToken() != JsonToken.END_ARRAY; count++) {
            if (count == MAX_LOOKUP) {
                throw new Problem(413, "One call takes at most " + MAX_LOOKUP + " accounts");
            }
            RowView last = slices.getLast().rows();
            if (last.size() == SLICE_ACCOUNTS || last.bytesOffset(last.size()) >= SLICE_TEXT_BYTES) {
                slices.add(new AccountIds());
            }
            slices.getLast().add(JsonAccount.read("accounts[" + count + "]", array));
        }
        return slices;
    }

    static void writeResult(TaggedLabels tagged, int i, JsonGenerator json) {
        Labels found = tagged.labels();
        long size = found.sizes()[i];
        json.writeStringProperty("account", found.accounts().get(i).toString())
                .writeStringProperty(
                        "label", size == 0 ? null : found.labels().get(i).toString())
                .writeNumberProperty("size", size)
                .writeObjectPropertyStart("tags");
        tagged.tags().get(i).forEach(json::writeNumberProperty);
        json.writeEndObject();
        if (tagged.full().get(i)) {
            json.writeBooleanProperty("full", true);
        }
    }
}
