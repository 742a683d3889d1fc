package dev.windlass.server.http;

/** Hears of each request once it has been answered or refused. It must not block. */
@FunctionalInterface
public interface RequestObserver {
    /** {@code route} is a method and a pattern, such as {@code GET /v1/path}, or {@code none} if no route was reached. */
    void answered(String route, int status, long nanos);
}
