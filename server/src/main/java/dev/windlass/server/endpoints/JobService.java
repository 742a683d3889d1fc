package dev.windlass.server.endpoints;

import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Spare;
import dev.windlass.engine.host.Platform;
import dev.windlass.server.http.Route;
import dev.windlass.server.metrics.ClusterGauge;
import dev.windlass.server.resp.Keyspace;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** What a job adds to a node. One that lacks this takes records at /v1/records, and is read at /v1/stores. */
public interface JobService {
    /** A jar names its provider in {@code META-INF/services}. */
    interface Provider {
        JobService serve(Backend backend);
    }

    static void attachInstalled(Backend backend) {
        ServiceLoader.load(Provider.class).forEach(provider -> backend.attach(provider.serve(backend)));
    }

    /** Returns its calls. One that takes input hands its own decoder to {@link Ingest#submit}. */
    List<Route> routes(Lanes lanes);

    /** Called once the node has reached the voters. The routes are served before that. */
    default void start(Platform platform) {}

    /** Returns the fields that it adds to the description of a published window. */
    default Map<String, Long> describe(long window) {
        return Map.of();
    }

    /** Returns the fields that the job adds to the status. It is called only once the node has its cluster's settings. */
    default Map<String, @Nullable Object> status(@Nullable Long published) {
        return Map.of();
    }

    /** Returns what it adds to the cluster's metrics. */
    default List<ClusterGauge> gauges(long published) {
        return List.of();
    }

    /** Returns how many of a published window's records it counts as links. */
    default long links(WindowSummary window) {
        return window.records();
    }

    /** Says in a sentence which of the job's own work would lack a resource, if any. */
    default Optional<String> workWithoutRoom(Resource resource, Spare spare) {
        return Optional.empty();
    }

    /** Returns what clients of the Redis protocol can look up. */
    default Optional<Keyspace> keyspace() {
        return Optional.empty();
    }

    /** Returns the way into backups for the lists that it keeps outside the job's state. */
    default Optional<BackedUpLists> lists() {
        return Optional.empty();
    }
}
