package dev.windlass.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.server.http.Guard.Arrival;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * What an audit log says of one call.
 *
 * @param status null for a call that has no reply, or none yet
 * @param maxBodyChars how many characters of the body are shown
 * @param calls how many lookups of the Redis protocol the line stands for, and otherwise 1
 */
record AuditLine(
        Arrival call,
        @Nullable Token token,
        @Nullable Integer status,
        byte @Nullable [] jsonBody,
        int maxBodyChars,
        int calls) {
    static final int MAX_TEXT_CHARS = 4_096;
    private static final int FORMAT = 1;
    private static final int USUAL_BYTES = 256;

    /** Writes plain ASCII, so that a client's text can neither start a new line nor control a terminal. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    AuditLine(Arrival call, @Nullable Token token, @Nullable Integer status) {
        this(call, token, status, null, 0, 1);
    }

    /**
     * Returns the line as JSON. {@code lostBefore} counts the lines that could not be written since the last that
     * was. The time is coarse, since a finer one would be a third of a compressed line.
     */
    byte[] toJson(Instant time, long lostBefore) {
        ByteArrayOutputStream line = new ByteArrayOutputStream(USUAL_BYTES);
        try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), line)) {
            json.writeStartObject()
                    .writeNumberProperty("format", FORMAT)
                    .writeStringProperty(
                            "time", time.truncatedTo(ChronoUnit.MILLIS).toString())
                    .writeStringProperty("token", token == null ? null : token.name())
                    .writeStringProperty("address", call.address())
                    .writeStringProperty("method", call.method())
                    .writeStringProperty("target", excerpt(call.target(), MAX_TEXT_CHARS));
            if (status == null) {
                json.writeNullProperty("status");
            } else {
                json.writeNumberProperty("status", status);
            }
            if (call.idempotencyKey() != null) {
                json.writeStringProperty("key", excerpt(call.idempotencyKey(), MAX_TEXT_CHARS));
            }
            if (jsonBody != null) {
                String start = new String(jsonBody, 0, Math.min(jsonBody.length, 2 * maxBodyChars), UTF_8);
                json.writeStringProperty("body", excerpt(start, maxBodyChars))
                        .writeNumberProperty("body_bytes", jsonBody.length);
            }
            if (calls > 1) {
                json.writeNumberProperty("reads", calls);
            }
            if (lostBefore > 0) {
                json.writeNumberProperty("lost_before", lostBefore);
            }
            json.writeEndObject().writeRaw('\n');
        }
        return line.toByteArray();
    }

    /** Returns the log line that gives the number of a token's reads in one minute. */
    static byte[] ofCount(Instant minute, String token, long reads) {
        ByteArrayOutputStream line = new ByteArrayOutputStream(USUAL_BYTES);
        try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), line)) {
            json.writeStartObject()
                    .writeNumberProperty("format", FORMAT)
                    .writeStringProperty("time", minute.toString())
                    .writeStringProperty("token", token)
                    .writeNumberProperty("reads", reads)
                    .writeEndObject()
                    .writeRaw('\n');
        }
        return line.toByteArray();
    }

    private static String excerpt(String text, int maxChars) {
        String safe = Secrets.redact(text);
        return safe.substring(0, Math.min(safe.length(), maxChars));
    }
}
