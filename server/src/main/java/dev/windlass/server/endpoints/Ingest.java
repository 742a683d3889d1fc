package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.INGEST;

import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.CallHead;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.QuickCall;
import dev.windlass.server.http.QuickReply;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Encoding;
import dev.windlass.server.input.RecordBodies;
import dev.windlass.server.input.Screen;
import dev.windlass.text.InputColumns;
import dev.windlass.text.Times;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Takes in links. Which are invalid follows from the body, and which are denied, late or future from the engine's stored
 * verdict, so a repeated request gets the same reply although no reply is kept.
 */
public record Ingest(Backend backend) {
    public static final String KEY_HEADER = "Idempotency-Key";

    /**
     * The largest body that is decoded without a thread of its own. A longer one would hold up the other
     * connections of the thread that reads it.
     */
    public static final int MAX_QUICK_BODY_BYTES = 48 << 10;

    private static final String PARTITIONS_HEADER = "Windlass-Partitions";

    /** The most partitions that a reply's header lists, since proxies limit the size of headers. */
    private static final int MAX_TOLD_PARTITIONS = 256;

    private static final int MAX_KEY_BYTES = 128;

    private static final String READ_OTHERWISE =
            "This batch was stored by an earlier release, which may have found other"
                    + " links in it invalid, so its verdict cannot be repeated. This request has added nothing."
                    + " Look its links up in /v1/windows/W/links, and send any that are missing under a new key";

    /**
     * The heap needed for each byte of a batch. On its way to the ledgers a batch is in a node's heap several times: arriving,
     * waiting and being sent.
     */
    private static final int HEAP_PER_BATCH_BYTE = 8;

    /** What a node with the smallest budget needs for the input that it has accepted, and for its passes. */
    private static final long HEAP_NOT_FOR_BATCHES = 44 << 20;

    /** The limit on a batch is never below this, since the commands and the Kafka source send up to so much at once. */
    private static final long SMALLEST_LIMIT_BYTES = 4 << 20;

    /**
     * A body and its decoded batch need no reservation up to this size, since every call that is served without a thread already has
     * that much memory.
     */
    private static final int COVERED_BYTES = 26 << 10;

    private record Received(long fingerprint, Batch batch) {}

    List<Route> routes(Lanes lanes) {
        return List.of(post("/v1/records", INGEST, lanes.writes(), this::records)
                .taking("until", "late")
                .withBody());
    }

    void records(Call call, Reply reply) throws InterruptedException {
        backend.job().provider().ifPresent(builtIn -> {
            throw new Problem(501, builtIn.whereInputGoes());
        });
        Encoding encoding = encodingOf(call, List.of(Encoding.CSV, Encoding.JSON_LINES));
        RecordBodies bodies = new RecordBodies(new InputColumns(backend.plan()));
        submit(
                call,
                reply,
                encoding,
                body -> bodies.decode(encoding, body, maxBatchBytes(), call.room()::expect),
                Screen.NONE);
    }

    /**
     * Reads a batch, has the engine judge the rows that the {@link Screen} (such as the deny-list) lets through,
     * and replies with the verdicts.
     */
    public <O extends Screen.Outcome> void submit(
            Call call, Reply reply, Encoding encoding, Function<byte[], Batch> decoder, Screen<O> screen)
            throws InterruptedException {
        BatchTerms terms = termsOf(call);
        Batch batch;
        O now;
        Verdict verdict;
        try (BatchArrival arrival = expect(terms)) {
            Received received = receive(
                    call, Optional.of(terms.key()).filter(_ -> terms.hasOwnKey()), encoding, terms.checking(decoder));
            batch = received.batch();
            arrival.noteRead(batch.rows());
            now = screen.apply(batch.rows(), terms.key(), arrival);
            // Count the copies of the rows: decoded, in the frame to another node, and without the denied ones if there
            // are any.
            int copies = now.denied().isEmpty() ? 2 : 3;
            call.room().holdOnly(copies * call.room().account().sizeOf(batch.rows()) + batch.invalidBytes());
            verdict = arrival.submit(terms.submissionOf(received.fingerprint(), batch, now));
            tellPartitions(arrival, reply::header);
        }
        Consumer<JsonGenerator> verdicts = verdictsOn(terms, batch, screen, now, verdict);
        reply.header(KEY_HEADER, terms.key());
        reply.writeJson(verdicts);
    }

    /**
     * Like {@link #submit}, but without blocking a thread. Returns null if the screen or the batch's memory would have to be waited
     * for, and the call then takes the ordinary way.
     */
    public <O extends Screen.Outcome> @Nullable CompletableFuture<QuickReply> submitQuickly(
            QuickCall call, Encoding encoding, Function<byte[], Batch> decoder, Screen<O> screen) {
        BatchTerms terms = termsOf(call);
        long fingerprint = encoding.fingerprint(call.body());
        Batch batch = decode(call.body(), terms.checking(decoder));
        // Count the body, the decoded rows, and a second copy of those in the frame that takes them to another node.
        long bytes = call.body().length + 2 * batch.rows().encodedBytes() + batch.invalidBytes();
        O now = bytes <= COVERED_BYTES || call.tryTake(bytes - COVERED_BYTES)
                ? screen.applyAtOnce(batch.rows()).orElse(null)
                : null;
        if (now == null) {
            return null;
        }
        call.replyHeader(KEY_HEADER, terms.key());
        Submission submission = terms.submissionOf(fingerprint, batch, now);
        BatchArrival arrival = expect(terms);
        arrival.noteRead(batch.rows());
        tellPartitions(arrival, call::replyHeader);
        return CompletableFuture.completedFuture(submission)
                .thenCompose(arrival::begin)
                .whenComplete((_, _) -> arrival.close())
                .thenApply(verdict -> QuickReply.json(verdictsOn(terms, batch, screen, now, verdict)));
    }

    /**
     * Adds a reply header with the partitions that this node owns, so that a client can send each batch straight to the owner of its
     * key.
     */
    private void tellPartitions(BatchArrival arrival, BiConsumer<String, String> header) {
        int[] own = arrival.ownPartitions();
        int all = backend.settings().partitions();
        if (own.length > 0 && own.length < all) {
            StringBuilder list = new StringBuilder();
            for (int place = 0; place < Math.min(own.length, MAX_TOLD_PARTITIONS); place++) {
                list.append(place == 0 ? "" : ",").append(own[place]);
            }
            header.accept(PARTITIONS_HEADER, list.append('/').append(all).toString());
        }
    }

    private BatchTerms termsOf(CallHead call) {
        BatchTerms terms = BatchTerms.of(call);
        EarlierSources.refuseInNewCluster(terms.key(), backend);
        return terms;
    }

    private BatchArrival expect(BatchTerms terms) {
        BatchArrival arrival = backend.engine().expectBatch(terms.key());
        terms.writer().ifPresent(arrival::noteWriter);
        return arrival;
    }

    private <O extends Screen.Outcome> Consumer<JsonGenerator> verdictsOn(
            BatchTerms terms, Batch read, Screen<O> screen, O now, Verdict verdict) {
        // A 500, since a 4xx would tell the sender that none of its links was accepted.
        Batch batch = read.asJudgedIn(verdict).orElseThrow(() -> new Problem(500, READ_OTHERWISE));
        O denial = screen.settle(now, batch.rows(), verdict);
        return json -> {
            json.writeStartObject();
            new Verdicts(batch, denial, verdict, terms.restamps(), backend.metrics()).writeTo(json);
            if (terms.countsDenied()) {
                json.writePOJOProperty("denied", denial.counts());
            }
            json.writeEndObject();
        };
    }

    /** Reads and decodes a batch in a method of its own, so that the body can be garbage-collected once it returns. */
    private Received receive(Call call, Optional<String> key, Encoding encoding, Function<byte[], Batch> decoder) {
        byte[] body = bodyOf(call, key);
        return new Received(encoding.fingerprint(body), decode(body, decoder));
    }

    private byte[] bodyOf(Call call, Optional<String> key) {
        try {
            return call.body(maxBatchBytes());
        } catch (Problem problem) {
            // A sender whose body broke off is expected to retry, like one that was refused.
            if (problem.status() == HttpStatus.BAD_REQUEST_400) {
                key.ifPresentOrElse(backend::notePushBack, backend.engine()::noteTurnedAway);
            }
            // A stalled body holds windows for one retry's time only. If it were tracked by its key, it could hold them
            // again and again.
            if (problem.status() == HttpStatus.SERVICE_UNAVAILABLE_503) {
                backend.engine().noteTurnedAway();
            }
            throw problem;
        }
    }

    public long maxBatchBytes() {
        long share = (backend.settings().memoryBytes() - HEAP_NOT_FOR_BATCHES) / HEAP_PER_BATCH_BYTE;
        return Math.clamp(share, SMALLEST_LIMIT_BYTES, Submission.MAX_BYTES);
    }

    private static Batch decode(byte[] body, Function<byte[], Batch> decoder) {
        try {
            return Problem.onBadInput(() -> decoder.apply(body));
        } catch (Batch.TooLarge e) {
            throw new Problem(413, String.valueOf(e.getMessage()));
        }
    }

    /** Tells whether an idempotency key has a valid length. A header's text has one character for each byte that was sent. */
    static boolean isKey(String key) {
        return !key.isEmpty() && key.length() <= MAX_KEY_BYTES;
    }

    public static String checkKey(String key) {
        if (!isKey(key)) {
            throw new IllegalArgumentException("it has " + key.length() + " bytes, and needs 1 to " + MAX_KEY_BYTES);
        }
        return key;
    }

    /** Returns the time whose window a call's sender keeps open until it has the answer. */
    public static Optional<Long> heldTime(CallHead call) {
        return call.header("Windlass-Holding", Times::parseMillis);
    }

    public static Encoding encodingOf(CallHead call, List<Encoding> allowed) {
        return call.header("Content-Type", type -> type)
                .flatMap(Encoding::of)
                .filter(allowed::contains)
                .orElseThrow(() -> new Problem(
                        415,
                        "The Content-Type must be one of "
                                + allowed.stream().map(Encoding::mediaType).collect(Collectors.joining(", "))));
    }
}
