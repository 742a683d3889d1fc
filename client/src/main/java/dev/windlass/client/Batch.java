package dev.windlass.client;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.JsonWriteFeature;

/**
 * Encoded links and their idempotency key. It never changes, so however often it is sent, its links count once.
 *
 * <p>A key is 1 to 128 printable ASCII characters, and must never be used for other links in the same {@linkplain #inTurn turn}.
 * A body holds up to 16 MiB.
 */
public final class Batch {
    /** This many links always fit, whatever their ids. */
    public static final int SAFE_LINKS = 8_000;

    static final String INTEGERS = "application/octet-stream";
    static final String JSON_LINES = "application/x-ndjson";
    private static final String CSV = "text/csv";

    private final String key;
    private final byte[] body;
    private final Map<String, String> headers;
    private final SortedMap<String, String> parameters;

    private Batch(String key, String contentType, byte[] body) {
        this(key, body, Map.of("Content-Type", contentType, "Idempotency-Key", key), new TreeMap<>());
        if (!key.matches("[!-~]{1,128}")) {
            throw new IllegalArgumentException("A key is 1 to 128 printable ASCII characters, with no space");
        }
    }

    private Batch(String key, byte[] body, Map<String, String> headers, SortedMap<String, String> parameters) {
        this.key = key;
        this.body = body;
        this.headers = headers;
        this.parameters = parameters;
    }

    /** Encodes links. Equal lists give equal bytes, so a batch can be built again after a crash. */
    public static Batch of(String key, List<Link> links) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        // Escape non-ASCII characters. Half a surrogate pair then reaches the server, which refuses that link alone.
        try (JsonGenerator json = Json.MAPPER
                .writer()
                .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                .withRootValueSeparator("\n")
                .createGenerator(out)) {
            for (Link link : links) {
                json.writeStartObject()
                        .writeStringProperty("src", link.src())
                        .writeStringProperty("dst", link.dst())
                        .writeNumberProperty("time", link.time());
                if (link.kind() != null) {
                    json.writeStringProperty("kind", link.kind());
                }
                json.writeEndObject();
            }
        }
        return new Batch(key, JSON_LINES, out.toByteArray());
    }

    /**
     * Like {@link #of}, with the same verdict, in a form that costs a node less to read. Its bytes differ from
     * those of {@link #of}.
     */
    public static Batch compact(String key, List<Link> links) {
        // Fall back to JSON if a link cannot be encoded as UTF-8, since it must still get a verdict.
        return CompactLinks.of(links).map(all -> joining(key, List.of(all))).orElseGet(() -> of(key, links));
    }

    /** Returns the batch that {@link #compact} makes of all these links. No part but the last may be empty. */
    public static Batch joining(String key, List<CompactLinks> parts) {
        return new Batch(key, CSV, CompactLinks.join(parts));
    }

    /** Encodes links between integer ids, the fastest form. Each takes three elements: src, dst and time. */
    public static Batch ofIntegers(String key, long[] triples) {
        if (triples.length % 3 != 0) {
            throw new IllegalArgumentException(triples.length + " numbers are not triples of src, dst and time");
        }
        ByteBuffer body = ByteBuffer.allocate(triples.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        body.asLongBuffer().put(triples);
        return new Batch(key, INTEGERS, body.array());
    }

    /** Takes {@code src,dst,time[,kind]} rows in UTF-8. */
    public static Batch ofCsv(String key, byte[] csv) {
        return new Batch(key, CSV, csv.clone());
    }

    /**
     * Returns the same batch, but with no link before {@code time} counting as too far in the future. This needs the
     * manual clock, and lets a backfill send many sparse windows at once.
     */
    public Batch acceptedUntil(long time) {
        return withParameter("until", Long.toString(time));
    }

    /** Returns the same batch, whose verdict also tells which entries of the deny-list have denied how many of its links. */
    public Batch countingDenied() {
        return withParameter("denied", "counts");
    }

    /**
     * Returns the same batch, from a sender that keeps the window of {@code time} open until it has the verdict, by a hold or by
     * the watermark. The cluster could otherwise keep the batch waiting for room that only the close of that window frees.
     */
    public Batch holding(long time) {
        return withHeader("Windlass-Holding", Long.toString(time));
    }

    /**
     * Returns the same batch with a turn, which is a sequence number for its key. The cluster keeps its verdict
     * until a batch with a higher turn takes the key. That batch counts as new, and this one then gets a 409.
     */
    public Batch inTurn(Turn given) {
        return withHeader("Windlass-Turn", Long.toString(given.number())).withHeader("Windlass-Memo", given.memo());
    }

    /** Returns the same batch, from a writer whose {@linkplain Writers#mark marks} the program sends itself. */
    public Batch fromWriter(String name) {
        return withHeader(Call.WRITER, name);
    }

    /**
     * Returns the same batch, whose late links are accepted with the start of the first open window as their time. Its key must not be used
     * without this too.
     */
    public Batch restamping() {
        return withParameter("late", "restamp");
    }

    public String key() {
        return key;
    }

    Call call() {
        return callTo("/v1/links");
    }

    Call callTo(String path) {
        Call call = new Call("POST", path, headers, body, Duration.ZERO);
        for (Map.Entry<String, String> parameter : parameters.entrySet()) {
            call = call.with(parameter.getKey(), parameter.getValue());
        }
        return call;
    }

    private Batch withHeader(String name, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(name, value);
        return new Batch(key, body, more, parameters);
    }

    private Batch withParameter(String name, String value) {
        SortedMap<String, String> more = new TreeMap<>(parameters);
        more.put(name, value);
        return new Batch(key, body, headers, more);
    }
}
