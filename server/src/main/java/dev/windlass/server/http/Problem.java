package dev.windlass.server.http;

import dev.windlass.engine.EngineException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpStatus;

/** Ends a request with an RFC 9457 problem, whose {@code detail} is the message. */
public final class Problem extends RuntimeException {
    static final String MEDIA_TYPE = "application/problem+json";

    private final int status;
    private final Map<String, Object> fields = new LinkedHashMap<>();
    private boolean closing;

    public Problem(int status, String detail) {
        super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.status = status;
        fields.put("status", status);
        fields.put("title", HttpStatus.getMessage(status));
        fields.put("detail", detail);
    }

    public static Problem badRequest(String detail) {
        return new Problem(HttpStatus.BAD_REQUEST_400, detail);
    }

    public static Problem of(EngineException failure) {
        int status = switch (failure.reason()) {
            case TOO_FAR_AHEAD -> 400;
            case NEEDS_ADMIN -> 403;
            case NOT_PUBLISHED -> 404;
            case WRONG_CLOCK, CANNOT_RESTORE, TURN_PASSED -> 409;
            case NO_LONGER_KEPT -> 410;
            case TOO_LARGE -> 413;
            case KEY_REUSED -> 422;
            case OVERLOADED -> 429;
            case JOB_FAILED -> 500;
            case UNAVAILABLE, OVERTAKEN -> 503;
        };
        return new Problem(status, String.valueOf(failure.getMessage()));
    }

    /** Runs code that examines a client's input, and turns its {@link IllegalArgumentException} into a 400. */
    public static <T> T onBadInput(Supplier<T> examiner) {
        try {
            return examiner.get();
        } catch (IllegalArgumentException e) {
            throw badRequest(String.valueOf(e.getMessage()));
        }
    }

    /** Adds a field to the reply. */
    public Problem with(String name, Object value) {
        fields.put(name, value);
        return this;
    }

    /** Makes the server close the connection after this reply. */
    Problem closing() {
        closing = true;
        return this;
    }

    boolean isClosing() {
        return closing;
    }

    public int status() {
        return status;
    }

    /** Tells whether the same request may succeed later, or on another node. */
    boolean isTemporary() {
        return status == HttpStatus.TOO_MANY_REQUESTS_429 || status == HttpStatus.SERVICE_UNAVAILABLE_503;
    }

    byte[] toJson() {
        return Json.MAPPER.writeValueAsBytes(fields);
    }
}
