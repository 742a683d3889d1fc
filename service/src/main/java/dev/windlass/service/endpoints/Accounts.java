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
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.NumberOutput;
import tools.jackson.core.io.SerializedString;

/** Looks up the label, the size and the tags of accounts' components. */
record Accounts(Backend backend, Components components) {
    static final int MAX_LOOKUP = 100_000;

    /** The most heap that one account of an answer takes, with its id or label, while it is gathered from the partitions. */
    static final int BYTES_PER_RESULT = 2 * AccountId.MAX_BYTES;

    /** A lookup is made in slices, so that its questions and answers take little memory on any node. */
    private static final int SLICE_ACCOUNTS = 1 << 15;

    private static final int SLICE_TEXT_BYTES = 512 << 10;

    /** The ids are copied into a request, into each partition's share of it, and into frames. */
    private static final int QUESTION_COPIES = 3;

    /** The heap for the objects of one slice of an answer, without the contents of their arrays. */
    private static final int BYTES_PER_ANSWER = 250;

    /** The heap for an id as an object in a set, apart from its text. */
    private static final int SET_ENTRY_BYTES = 100;

    /** A lookup of up to so many ids is done by {@linkplain #walk walking}, and needs no thread. */
    private static final int MAX_WALKING = 16;

    private static final List<String> FIRST_PLACES =
            IntStream.range(0, MAX_WALKING).mapToObj(Accounts::placeOf).toList();

    private static final int MAX_INTEGER_BYTES = 20;
    private static final int MAX_QUICK_BODY_BYTES = 3 << 10;

    private static final SerializableString WINDOW = new SerializedString("window");
    private static final SerializableString AS_OF = new SerializedString("as_of");
    private static final SerializableString RESULTS = new SerializedString("results");
    private static final SerializableString ACCOUNT = new SerializedString("account");
    private static final SerializableString LABEL = new SerializedString("label");
    private static final SerializableString SIZE = new SerializedString("size");
    private static final SerializableString TAGS = new SerializedString("tags");

    /** One caller's accounts in a shared answer: those with the indices from {@code from} up to {@code to}. */
    private record Slice(TaggedLabels all, int from, int to) {
        Slice(TaggedLabels all) {
            this(all, 0, all.tags().size());
        }
    }

    private record Found(long window, List<Slice> slices) {}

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

    /**
     * Looks accounts up by walks: each account's question goes from node to node by itself. For a few accounts that is cheaper than
     * rounds of questions from this node.
     */
    private CompletableFuture<Found> walk(CallHead call, AccountIds accounts) {
        ComponentsJob job = components.requireJob();
        Optional<Long> named = backend.windowNamedIn(call);
        if (named.isPresent()) {
            return backend.engine()
                    .readAsync(
                            OptionalLong.of(named.get()),
                            window -> job.reader(window).lookupAsync(accounts))
                    .thenApply(labels -> new Found(named.get(), List.of(new Slice(labels))));
        }
        return components.lookUpLatest(accounts, 1).thenApply(share -> {
            RuntimeException failure = share.failureIn(0, accounts.size());
            if (failure != null) {
                throw failure;
            }
            return new Found(
                    share.window(), List.of(new Slice(share.all(), share.from(), share.from() + accounts.size())));
        });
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
        Slice only = found.slices().getFirst();
        Labels result = only.all().labels();
        return result.sizes()[only.from()] > 0
                ? Optional.empty()
                : Optional.of(unseen(result.accounts().get(only.from()), found.window())
                        .with("as_of", asOf(found)));
    }

    private void writeOne(Found found, JsonGenerator json) {
        Slice only = found.slices().getFirst();
        writeOne(found.window(), asOf(found), only.all(), only.from(), json);
    }

    static void writeOne(long window, long asOf, TaggedLabels tagged, int i, JsonGenerator json) {
        json.writeStartObject()
                .writeName(WINDOW)
                .writeNumber(window)
                .writeName(AS_OF)
                .writeNumber(asOf);
        writeResult(tagged, i, json);
        json.writeEndObject();
    }

    private void writeAll(Found found, JsonGenerator json) {
        json.writeStartObject().writeName(WINDOW).writeNumber(found.window());
        json.writeName(AS_OF).writeNumber(asOf(found)).writeName(RESULTS).writeStartArray();
        for (Slice slice : found.slices()) {
            for (int i = slice.from(); i < slice.to(); i++) {
                json.writeStartObject();
                writeResult(slice.all(), i, json);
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
                                .map(slice -> new Slice(lookUp(slice, job.reader(window), call.room())))
                                .toList()));
    }

    static TaggedLabels lookUp(AccountIds slice, ComponentsReader reader, CallRoom room) {
        expectAnswers(slice, room);
        boolean walks = slice.size() <= MAX_WALKING;
        TaggedLabels found = walks ? Futures.resultOf(reader.lookupAsync(slice)) : reader.lookupWithTags(slice);
        // The reader counts the tags of a larger lookup itself.
        long tagBytes = walks ? TagCounts.heapBytesOf(found.tags()) : 0;
        room.take(bytesOf(found) + tagBytes);
        return found;
    }

    static TaggedLabels lookUpEach(AccountIds slice, long[] windows, ComponentsReader newest, CallRoom room) {
        expectAnswers(slice, room);
        TaggedLabels found = newest.lookupEach(slice, windows);
        room.take(bytesOf(found));
        return found;
    }

    private static void expectAnswers(AccountIds slice, CallRoom room) {
        room.expect((long) slice.size() * BYTES_PER_RESULT + QUESTION_COPIES * bytesOf(slice));
    }

    private static long bytesOf(TaggedLabels found) {
        return BYTES_PER_ANSWER
                + bytesOf(found.labels().labels())
                + (long) Long.BYTES * found.tags().size();
    }

    static long bytesOf(AccountIds ids) {
        return (long) ids.size() * 2 * Long.BYTES + ids.rows().bytes().length;
    }

    /** Returns the 404 for an unknown account. Its {@code window} field tells it from the 404 for a window that is not published. */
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
            slices.getLast()
                    .add(JsonAccount.read(count < MAX_WALKING ? FIRST_PLACES.get(count) : placeOf(count), array));
        }
        return slices;
    }

    private static String placeOf(int index) {
        return "accounts[" + index + "]";
    }

    static void writeResult(TaggedLabels tagged, int i, JsonGenerator json) {
        Labels found = tagged.labels();
        long size = found.sizes()[i];
        writeId(found.accounts(), i, json.writeName(ACCOUNT));
        if (size == 0) {
            json.writeName(LABEL).writeNull();
        } else {
            writeId(found.labels(), i, json.writeName(LABEL));
        }
        json.writeName(SIZE).writeNumber(size).writeName(TAGS).writeStartObject();
        tagged.tags().get(i).forEach(json::writeNumberProperty);
        json.writeEndObject();
        if (tagged.full().get(i)) {
            json.writeBooleanProperty("full", true);
        }
    }

    static void writeId(AccountIds ids, int i, JsonGenerator json) {
        RowView rows = ids.rows();
        if (rows.bytesLength(i) == 0) {
            byte[] digits = new byte[MAX_INTEGER_BYTES];
            json.writeRawUTF8String(digits, 0, NumberOutput.outputLong(rows.get(i, 0), digits, 0));
        } else {
            json.writeUTF8String(rows.bytes(), rows.bytesOffset(i), rows.bytesLength(i));
        }
    }
}
