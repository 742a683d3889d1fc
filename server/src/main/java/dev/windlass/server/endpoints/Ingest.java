package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.INGEST;

import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Encoding;
import dev.windlass.server.input.RecordBodies;
import dev.windlass.server.input.Screen;
import dev.windlass.text.DateRange;
import dev.windlass.text.InputColumns;
import dev.windlass.text.Times;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Takes in links. Which are invalid follows from the body, and which are denied, late or future from the engine's stored
 * verdict, so a repeated request gets the same reply although no reply is kept.
 */
public record Ingest(Backend backend) {
    public static final String KEY_HEADER = "Idempotency-Key";
    private static final String HOLDING_HEADER = "Windlass-Holding";
    private static final String WRITER_HEADER = "Windlass-Writer";
    private static final int MAX_KEY_BYTES = 128;

    private static final String READ_OTHERWISE =
            "This batch was stored by an earlier release or job, which may have found other"
                    + " links in it invalid, so its verdict cannot be repeated. This request has added nothing."
                    + " Look its links up in /v1/windows/W/links, and send any that are missing under a new key";

    /** On their way to the ledgers batches are in a node's heap several times, coming, going and waiting. */
    private static final int HEAP_PER_BATCH_BYTE = 8;

    /** What a node with the smallest budget needs for the input that it has accepted, and for its passes. */
    private static final long HEAP_NOT_FOR_BATCHES = 44 << 20;

    /** The commands and the Kafka source send no more than this at once. */
    private static final long SMALLEST_LIMIT_BYTES = 4 << 20;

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

    /** Reads a batch, has the engine judge what the screen lets through, and replies with the verdicts. */
    public <O extends Screen.Outcome> void submit(
            Call call, Reply reply, Encoding encoding, Function<byte[], Batch> decoder, Screen<O> screen)
            throws InterruptedException {
        Optional<String> givenKey = call.header(KEY_HEADER, Ingest::checkKey);
        String key = givenKey.orElseGet(() -> UUID.randomUUID().toString());
        Turn turn = Turns.of(call, givenKey.isPresent()).orElse(null);
        // A link in microseconds would let a watermark in microseconds through.
        long until = Math.min(call.parameter("until", Times::parseMillis).orElse(Long.MIN_VALUE), DateRange.END_MILLIS);
        Long heldTime = call.header(HOLDING_HEADER, Times::parseMillis).orElse(null);
        Optional<String> writer = call.header(WRITER_HEADER, Writing::checkName);
        boolean countsDenied = asks(call, "denied", "counts");
        boolean restamps = asks(call, "late", "restamp");

        Batch batch;
        O now;
        Verdict verdict;
        try (BatchArrival arrival = backend.engine().expectBatch(key)) {
            writer.ifPresent(arrival::noteWriter);
            Received received = receive(call, givenKey, encoding, decoder);
            batch = received.batch();
            arrival.noteRead(batch.rows());
            now = screen.apply(batch.rows(), key, arrival);
            // The rows, their frame on its way to another node, and a copy without the denied ones if there are any.
            int copies = now.denied().isEmpty() ? 2 : 3;
            call.room().holdOnly(copies * call.room().account().sizeOf(batch.rows()) + batch.invalidBytes());
            verdict = arrival.submit(new Submission(
                    key,
                    // With the parameter it is another request, whose key a plain one cannot share.
                    restamps ? ~received.fingerprint() : received.fingerprint(),
                    now.allowed(batch.rows()),
                    batch.note().orElse(now.note()),
                    until,
                    batch.reading(),
                    heldTime,
                    turn,
                    restamps));
        }
        if (!batch.isCoveredBy(verdict)) {
            // A 4xx would say that none of its links is in.
            throw new Problem(500, READ_OTHERWISE);
        }
        O denial = screen.settle(now, batch.rows(), verdict);

        reply.header(KEY_HEADER, key);
        reply.writeJson(json -> {
            json.writeStartObject();
            new Verdicts(batch, denial, verdict, restamps, backend.metrics()).writeTo(json);
            if (countsDenied) {
                json.writePOJOProperty("denied", denial.counts());
            }
            json.writeEndObject();
        });
    }

    /** The body is garbage once this has returned. */
    private Received receive(Call call, Optional<String> key, Encoding encoding, Function<byte[], Batch> decoder) {
        byte[] body = bodyOf(call, key);
        return new Received(encoding.fingerprint(body), decode(body, decoder));
    }

    private byte[] bodyOf(Call call, Optional<String> key) {
        try {
            return call.body(maxBatchBytes());
        } catch (Problem problem) {
            // One that has broken off is expected back, like one that was refused.
            if (problem.status() == HttpStatus.BAD_REQUEST_400) {
                key.ifPresentOrElse(backend::notePushBack, backend.engine()::noteTurnedAway);
            }
            // A body that has stalled gets one retry's time. By its key it could hold windows again and again.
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

    /** A header's text has one character for each byte that was sent. */
    static boolean isKey(String key) {
        return !key.isEmpty() && key.length() <= MAX_KEY_BYTES;
    }

    public static String checkKey(String key) {
        if (!isKey(key)) {
            throw new IllegalArgumentException("it has " + key.length() + " bytes, and needs 1 to " + MAX_KEY_BYTES);
        }
        return key;
    }

    /** Tells whether a call has a parameter that takes only one value. */
    private static boolean asks(Call call, String name, String value) {
        return call.parameter(name, text -> {
                    if (!text.equals(value)) {
                        throw new IllegalArgumentException("it must be " + value);
                    }
                    return text;
                })
                .isPresent();
    }

    public static Encoding encodingOf(Call call, List<Encoding> allowed) {
        List<String> types = allowed.stream().map(Encoding::mediaType).toList();
        return call.header("Content-Type", type -> type)
                .flatMap(Encoding::of)
                .filter(allowed::contains)
                .orElseThrow(() -> new Problem(415, "The Content-Type must be one of " + String.join(", ", types)));
    }
}
