package dev.windlass.client;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Takes links back, and tells how far that has come. */
public final class Retractions {
    private static final Duration POLL = Duration.ofMillis(250);

    /** Some retractions, the latest first. */
    public record Page(
            List<Retraction> retractions, @Nullable String next) {}

    private final Transport transport;

    Retractions(Transport transport) {
        this.transport = transport;
    }

    /** Returns once the retraction is durable. It needs the admin role, and cannot be undone. */
    public Retraction submit(Removal removal) {
        return submit(removal, UUID.randomUUID().toString());
    }

    /** A repeat with the same idempotency key gets the same id, and removes nothing more. */
    public Retraction submit(Removal removal, String key) {
        return transport.json(
                Call.postJson("/v1/retractions", removal.fields()).withHeader("Idempotency-Key", key),
                Retraction.class);
    }

    public Retraction get(String id) {
        return transport.json(Call.get("/v1/retractions/" + Call.escape(id)), Retraction.class);
    }

    /** Waits for as long as it is pending. On the manual clock, that takes someone who closes further windows. */
    public Retraction await(String id) throws InterruptedException {
        Retraction retraction = get(id);
        while (retraction.isPending()) {
            Thread.sleep(POLL);
            retraction = get(id);
        }
        return retraction;
    }

    /** Returns at most 1,000. The cursor is the previous page's {@code next}. */
    public Page list(int limit, @Nullable String cursor) {
        return transport.json(Call.get("/v1/retractions").with("limit", limit).with("cursor", cursor), Page.class);
    }
}
