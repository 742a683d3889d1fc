package dev.windlass.client;

import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Takes links back, and tells how far that has come. */
public final class Retractions {
    private static final Duration POLL = Duration.ofMillis(250);

    /** Some retractions, the latest first. */
    public record Page(
            List<Retraction> retractions, @Nullable String next) {}

    /**
     * One thing that a retraction matches, among the sightings from one time up to, but not including, another.
     *
     * @param by {@code account}, {@code pair}, {@code seen}, or {@code unknown} for ids that the cluster no longer keeps
     * @param digest of the account, the pair, or any kind to which {@code seen} is limited
     * @param until that of its {@link Retraction}
     */
    public record Match(
            String retraction,
            boolean isPending,
            String by,
            long from,
            long to,
            @Nullable Long digest,
            long until) {}

    private final Transport transport;

    Retractions(Transport transport) {
        this.transport = transport;
    }

    /** Returns once the retraction is durable. It needs the admin role, and cannot be undone. */
    public Retraction submit(Removal removal) {
        return submit(removal, UUID.randomUUID().toString());
    }

    /** Submits a retraction. A repeat with the same idempotency key gets the same id, and removes nothing more. */
    public Retraction submit(Removal removal, String key) {
        return transport.json(
                Call.postJson("/v1/retractions", removal.fields()).withHeader("Idempotency-Key", key),
                Retraction.class);
    }

    public Retraction get(String id) {
        return transport.json(Call.get("/v1/retractions/" + Call.escape(id)), Retraction.class);
    }

    /** Returns the retraction that was made under an idempotency key, if there is one. */
    public Optional<Retraction> madeUnder(String key) {
        try {
            return Optional.of(
                    transport.json(Call.get("/v1/keys/" + Call.escape(key) + "/retraction"), Retraction.class));
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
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

    /** Returns what may remove sightings from a time on, apart from expiries. It needs the ingest role. */
    public List<Match> matchesFrom(long time) {
        return transport.csv(
                Call.get("/v1/removals").with("from", time),
                row -> new Match(
                        row.getField(0),
                        row.getField(1).equals("pending"),
                        row.getField(2),
                        Long.parseLong(row.getField(3)),
                        Long.parseLong(row.getField(4)),
                        row.getField(5).isEmpty() ? null : Long.valueOf(row.getField(5)),
                        Long.parseLong(row.getField(6))));
    }

    /** Returns at most 1,000. The cursor is the previous page's {@code next}. */
    public Page list(int limit, @Nullable String cursor) {
        return transport.json(Call.get("/v1/retractions").with("limit", limit).with("cursor", cursor), Page.class);
    }
}
