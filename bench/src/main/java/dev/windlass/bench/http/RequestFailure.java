package dev.windlass.bench.http;

/** The cluster gave an answer that ends the run, or none for too long. */
public final class RequestFailure extends RuntimeException {
    public RequestFailure(String message) {
        super(message);
    }
}
