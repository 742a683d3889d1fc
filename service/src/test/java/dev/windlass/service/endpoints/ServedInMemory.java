package dev.windlass.service.endpoints;

import dev.windlass.api.JobPlan;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.MemoryLedgers;
import dev.windlass.fixtures.MemoryMetadata;
import dev.windlass.fixtures.MemoryScratch;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Routes;
import dev.windlass.server.http.Capacity;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.HttpServer;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.service.lists.DeniedCounts;
import dev.windlass.service.lists.DenyDates;
import dev.windlass.service.lists.DenyList;
import dev.windlass.service.lists.OwedRetractions;
import dev.windlass.service.lists.TagNames;
import dev.windlass.service.lists.Watchlists;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test the real HTTP server over a {@link MemoryEngine}, with windows of a minute, of which 5 are kept. */
abstract class ServedInMemory {
    static final long MINUTE = 60_000;

    private static final long HEAP_BYTES = 512 << 20;

    private static final EngineSettings SETTINGS = new EngineSettings(
            1,
            8,
            Duration.ofMinutes(1),
            Duration.ZERO,
            EngineSettings.DEFAULT_MAX_RETRY_WAIT,
            ClockMode.MANUAL,
            8,
            5,
            5,
            Duration.ofHours(1),
            999,
            HEAP_BYTES);

    static final Duration LEASE = Duration.ofMillis(300);

    MemoryMetadata metadata = new MemoryMetadata();
    final MemoryLedgers ledgers = new MemoryLedgers();
    final MemoryAccount memory = new MemoryAccount(HEAP_BYTES, 1);
    volatile OptionalLong restoredWindow = OptionalLong.empty();
    MemoryEngine engine;
    Components components;
    Caller node;
    private HttpServer server;

    @BeforeEach
    void serveContraction() throws IOException {
        serve(ComponentsJob.CONTRACTION).attach(engine);
    }

    @AfterEach
    void stop() {
        server.close();
    }

    /** Serves a job in place of the one before, with no engine attached yet. */
    Backend serve(ComponentsJob job) throws IOException {
        if (server != null) {
            stop();
        }
        Backend backend = new Backend(
                NodeConfig.onLoopback(0, 1, 7400, Path.of("unused")),
                SETTINGS,
                JobSpec.named(job.jobName()),
                JobSpec.named(job.jobName()).load());
        DenyList denyList = new DenyList(metadata, new DenyDates(metadata, () -> engine, () -> SETTINGS), LEASE);
        components = new Components(backend);
        backend.attach(components);
        components.attach(new Services(
                denyList,
                new DeniedCounts(metadata, denyList, () -> 1),
                new Watchlists(metadata, ledgers),
                new TagNames(metadata),
                new OwedRetractions(metadata),
                new MemoryScratch()));
        backend.attach(metadata);
        backend.attachOrigin(() -> restoredWindow);
        engine = new MemoryEngine(SETTINGS, JobPlan.of(job, Map.of()));
        server = HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of("Node.Test"),
                Routes.of(backend),
                Optional.empty(),
                Guard.OPEN,
                new Capacity(memory, Integer.MAX_VALUE),
                backend.metrics()::countRequest);
        node = new Caller(server.port());
        return backend;
    }

    /** Sends CSV rows, and closes all windows up to and including the given one. */
    void publish(long window, String rows) {
        node.csv("for-" + window, rows).text();
        node.watermark((window + 1) * MINUTE).text();
    }
}
