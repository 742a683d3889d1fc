package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** One call of a {@link LookupPipeline}: its command, its deadline and the reading of its reply. */
final class PendingLookup {
    private static final int MAX_IDS = 1_000;
    private static final int MAX_ID_BYTES = 128;

    /** A JSON factory with buffers for each thread. With Jackson's default shared pool, the threads of all connections would contend. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    final CompletableFuture<LatestAccounts> answer = new CompletableFuture<>();
    final byte[] command;
    final long patienceNanos;
    final long deadlineNanos;
    private final List<String> ids;

    // The pipeline's lock guards these.
    int refusals;
    long retryAtNanos;
    private Set<URI> strangers = Set.of();

    PendingLookup(List<String> ids, Duration deadline) {
        if (ids.isEmpty() || ids.size() > MAX_IDS) {
            throw new IllegalArgumentException("A lookup takes 1 to " + MAX_IDS + " ids, not " + ids.size());
        }
        this.ids = List.copyOf(ids);
        List<byte[]> spelled = new ArrayList<>(ids.size());
        this.ids.forEach(id -> spelled.add(bytesOf(id)));
        this.command = RespLine.command("MGET", spelled);
        this.patienceNanos = deadline.toNanos();
        this.deadlineNanos = System.nanoTime() + patienceNanos;
    }

    /**
     * Encodes an id as UTF-8, and refuses one that is too long or not valid Unicode. Half a surrogate pair would become a question
     * mark, and so another id.
     */
    private static byte[] bytesOf(String id) {
        byte[] bytes = id.getBytes(UTF_8);
        if (bytes.length > MAX_ID_BYTES || !new String(bytes, UTF_8).equals(id)) {
            throw new IllegalArgumentException("An id is valid Unicode of up to " + MAX_ID_BYTES + " bytes");
        }
        return bytes;
    }

    /** Completes the lookup from a reply's values, which are one JSON text for each id, one after the other. */
    void take(byte[] values, int length) {
        Long window = null;
        List<WindowReader.Account> accounts = new ArrayList<>(ids.size());
        try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), values, 0, length)) {
            for (String id : ids) {
                Value value = new Value(json);
                window = window != null ? window : value.window;
                accounts.add(new WindowReader.Account(
                        value.account != null ? value.account : id, value.label, value.size, value.tags, value.isFull));
            }
            if (json.nextToken() != null) {
                throw new IllegalStateException("A node has answered " + ids.size() + " ids with more values");
            }
        }
        answer.complete(new LatestAccounts(window, accounts));
    }

    /**
     * Parses one account's JSON value, which may be null. It is written by hand, since Jackson's binding to records takes five times
     * as long, and would be most of a lookup's cost.
     */
    private static final class Value {
        @Nullable
        Long window;

        @Nullable
        String account;

        @Nullable
        String label;

        long size;
        Map<String, Long> tags = Map.of();
        boolean isFull;

        Value(JsonParser json) {
            JsonToken first = json.nextToken();
            if (first == JsonToken.VALUE_NULL) {
                return;
            }
            if (first != JsonToken.START_OBJECT) {
                throw new IllegalStateException("A node has not answered each id with an account");
            }
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                json.nextToken();
                switch (name) {
                    case "window" -> window = json.getLongValue();
                    case "account" -> account = json.getString();
                    case "label" -> label = json.getValueAsString();
                    case "size" -> size = json.getLongValue();
                    case "tags" -> readTags(json);
                    case "full" -> isFull = json.getBooleanValue();
                    default -> json.skipChildren();
                }
            }
        }

        private void readTags(JsonParser json) {
            for (String tag = json.nextName(); tag != null; tag = json.nextName()) {
                tags = tags.isEmpty() ? new LinkedHashMap<>() : tags;
                json.nextToken();
                tags.put(tag, json.getLongValue());
            }
        }
    }

    /** Translates a Redis error that is no request to try again to the matching HTTP status. */
    static WindlassException failureOf(String error) {
        int status = error.startsWith("NOAUTH") || error.startsWith("WRONGPASS")
                ? HttpURLConnection.HTTP_UNAUTHORIZED
                : error.startsWith("NOPERM") ? HttpURLConnection.HTTP_FORBIDDEN : HttpURLConnection.HTTP_BAD_REQUEST;
        return new WindlassException(status, error.substring(error.indexOf(' ') + 1), null);
    }

    /** Notes that a node seems to belong to another cluster, and returns how many have seemed so. */
    int countStranger(URI node) {
        strangers = strangers.isEmpty() ? new HashSet<>() : strangers;
        strangers.add(node);
        return strangers.size();
    }

    void fail(int status, String message) {
        answer.completeExceptionally(new WindlassException(status, message, null));
    }
}
