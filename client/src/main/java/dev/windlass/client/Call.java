package dev.windlass.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A request that is safe to send more than once, to any node.
 *
 * @param target the path and the query
 * @param hold how long the node may keep the request before it answers
 */
record Call(String method, String target, Map<String, String> headers, byte @Nullable [] body, Duration hold) {
    static final String HOLDS = "/v1/holds/";
    static final String WRITERS = "/v1/writers/";
    static final String WRITER = "Windlass-Writer";

    static Call get(String path) {
        return new Call("GET", path, Map.of(), null, Duration.ZERO);
    }

    static Call delete(String path) {
        return new Call("DELETE", path, Map.of(), null, Duration.ZERO);
    }

    static Call post(String path) {
        return new Call("POST", path, Map.of(), null, Duration.ZERO);
    }

    static Call postJson(String path, Object value) {
        return new Call(
                "POST",
                path,
                Map.of("Content-Type", "application/json"),
                Json.MAPPER.writeValueAsBytes(value),
                Duration.ZERO);
    }

    /** Returns the call with a query parameter, or as it is if the value is null. */
    Call with(String name, @Nullable Object value) {
        if (value == null) {
            return this;
        }
        String parameter = (target.contains("?") ? "&" : "?") + name + "=" + escape(value.toString());
        return new Call(method, target + parameter, headers, body, hold);
    }

    /** Returns a batch's call as in {@link Batch#holding}, or as it is if the time is null. */
    Call withHeldTime(@Nullable Long time) {
        return withHeader("Windlass-Holding", time);
    }

    /** Returns the call with a header, or as it is if the value is null or it has that header. */
    Call withHeader(String name, @Nullable Object value) {
        if (value == null) {
            return this;
        }
        if (!US_ASCII.newEncoder().canEncode(value.toString())) {
            // Refuse other characters: Java would send question marks for them, and so turn two different keys into
            // one.
            throw new IllegalArgumentException("The " + name + " may have only ASCII characters");
        }
        Map<String, String> more = new HashMap<>(headers);
        more.putIfAbsent(name, value.toString());
        return new Call(method, target, more, body, hold);
    }

    /** Returns the call with the time that a healthy node may need for it. */
    Call taking(Duration time) {
        return new Call(method, target, headers, body, time);
    }

    boolean isBatch() {
        return key() != null;
    }

    @Nullable
    String key() {
        return headers.get("Idempotency-Key");
    }

    /**
     * Tells whether this call sends a batch of links or of a job's records. An idempotency key does not show that, since changes of
     * tags and retractions have one too.
     */
    boolean isSubmission() {
        return isBatch() && (target.startsWith("/v1/links") || target.startsWith("/v1/records"));
    }

    /** Tells whether a window waits for this call, and so does not allow it a longer time-out. */
    boolean isUrgent() {
        return isBatch() || isMarkOrHold();
    }

    boolean isMarkOrHold() {
        return target.startsWith(HOLDS) || target.startsWith(WRITERS);
    }

    /** Tells whether a second attempt costs less than waiting for a node that may have stopped. */
    boolean isHasty() {
        return hold.isZero() && (isUrgent() || method.equals("GET") || isLookup());
    }

    /** Tells whether this is a plain lookup. A payment may be waiting for it, so it never waits out a node's pause. */
    boolean isLookup() {
        return hold.isZero() && target.startsWith("/v1/lookup");
    }

    /** Tells whether it is a read with which a program scores a payment. */
    boolean isForScoring() {
        return isLookup() || target.equals("/v1/windows/latest");
    }

    boolean changesTags() {
        return target.startsWith("/v1/tags/");
    }

    boolean waitsForWindow() {
        return target.contains("?wait=") || target.contains("&wait=") || target.contains("/events");
    }

    /** Returns the call as one of its attempts, so that an earlier one cannot take effect after it. A batch's key does that already. */
    Call asAttempt(UUID id, int number) {
        // Marks need no attempt header: a mark never moves back, and the header would cost each one a request to the
        // voters.
        boolean isMark = method.equals("POST") && target.startsWith(WRITERS);
        return method.equals("GET") || isBatch() || isMark ? this : withHeader("Windlass-Attempt", id + "/" + number);
    }

    Call holding(Duration wait) {
        return wait.isPositive() ? taking(wait).with("wait", wait.toMillis() + "ms") : this;
    }

    /** Escapes text for a path segment or a query. It escapes dots too, or the id ".." would name the parent path. */
    static String escape(String text) {
        if (!UTF_8.newEncoder().canEncode(text)) {
            // Half a surrogate pair would be sent as a question mark, and so name something else.
            throw new IllegalArgumentException(
                    "An id or a name has half a surrogate pair, and so is not valid Unicode");
        }
        return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace(".", "%2E");
    }
}
