package dev.windlass.service.endpoints;

import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.RowType;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Spare;
import dev.windlass.engine.host.Platform;
import dev.windlass.server.endpoints.BackedUpLists;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.JobService;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.endpoints.MovedTokens;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import dev.windlass.server.metrics.ClusterGauge;
import dev.windlass.server.resp.Keyspace;
import dev.windlass.service.lists.NotOwnerException;
import dev.windlass.service.lists.WatchlistSweeper;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The components job as a node serves it. On a cluster that runs another job, its calls answer 501. */
public final class Components implements JobService {
    /** The warning allows for this much growth, so that it comes while a rebuild still fits. */
    private static final double FORESEEN_GROWTH = 1.25;

    private final Backend backend;
    private final LookupBatches lookups = new LookupBatches();
    final SharedRounds searches = new SharedRounds(SharedRounds.USUAL_WAIT);
    private final LargestRing largestRing = new LargestRing(this::ringReader);
    private volatile @Nullable Services services;

    public Components(Backend backend) {
        this.backend = backend;
    }

    @Override
    public List<Route> routes(Lanes lanes) {
        return Stream.of(
                        new LinkIngest(backend, this).routes(lanes),
                        new Accounts(backend, this).routes(lanes),
                        new AccountLinks(backend, this).routes(lanes),
                        new PastLookups(backend, this).routes(lanes),
                        new Rings(backend, this).routes(lanes),
                        new Searches(backend, this).routes(lanes),
                        new Previews(backend, this).routes(lanes),
                        new Hubs(backend, this).routes(lanes),
                        new Denying(backend, this).routes(lanes),
                        new Tagging(backend, this).routes(lanes),
                        new Retracting(backend, this).routes(lanes),
                        new Watching(backend, this).routes(lanes),
                        new ListBackups(backend, this).routes(lanes),
                        new Exports(backend, this).routes(lanes),
                        new MovedTokens(backend).routes(lanes),
                        new ExportLoading(backend, this).routes(lanes))
                .flatMap(List::stream)
                .map(Components::refusingStrangers)
                .toList();
    }

    private static Route refusingStrangers(Route route) {
        return route.answeredBy((call, reply) -> {
            try {
                route.endpoint().answer(call, reply);
            } catch (NotOwnerException e) {
                throw new Problem(403, String.valueOf(e.getMessage()));
            }
        });
    }

    @Override
    public void start(Platform platform) {
        Services opened = Services.on(platform, backend::engine, backend::settings);
        attach(opened);
        // Only voters run these background tasks: they are few, and most of them are up whenever anything can be
        // changed.
        BooleanSupplier isVoter =
                () -> backend.node().id() < platform.lineup().get().voters();
        new WatchlistSweeper(opened.watchlists(), isVoter).start();
        denyThenRetract().watch(isVoter);
    }

    /** Nodes start this whatever job they run, so it does not go through {@link #services}. */
    DenyThenRetract denyThenRetract() {
        Services opened = Backend.onceStarted(services);
        return new DenyThenRetract(opened.denyList(), opened.owedRetractions(), new Retracting(backend, this));
    }

    void attach(Services opened) {
        services = opened;
    }

    @Override
    public Map<String, Long> describe(long window) {
        Optional<ComponentsReader> reader = job().map(_ -> reader(window));
        Optional<RetractionReader> retractions =
                job().map(_ -> new RetractionReader(backend.engine().open(window)));
        return Map.of(
                "retractions",
                retractions.map(RetractionReader::appliedHere).orElse(0L),
                "total_retractions",
                retractions.map(RetractionReader::appliedInAll).orElse(0L),
                "accounts",
                reader.map(ComponentsReader::accounts).orElse(0L),
                "components",
                reader.map(ComponentsReader::components).orElse(0L));
    }

    @Override
    public Map<String, @Nullable Object> status(@Nullable Long published) {
        BindingRules rules = job().isPresent() ? BindingRules.of(backend.job().parameters()) : BindingRules.NONE;
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("bind_kinds", rules.kinds().isEmpty() ? null : rules.kinds());
        fields.put("caps", rules.caps());
        fields.put(
                "largest_ring",
                published == null ? null : largestRingBy(published).orElse(null));
        return fields;
    }

    @Override
    public List<ClusterGauge> gauges(long published) {
        return largestRingBy(published)
                .map(ring -> List.of(
                        new ClusterGauge(
                                "largest_ring_accounts", "The size of a recent window's largest ring.", (double)
                                        ring.size()),
                        new ClusterGauge(
                                "largest_ring_share", "The part of all accounts that it holds.", ring.share())))
                .orElse(List.of());
    }

    private Optional<LargestRing.Sample> largestRingBy(long published) {
        return job().filter(ComponentsJob.CONTRACTION::equals).flatMap(_ -> largestRing.recent(published));
    }

    @Override
    public long links(WindowSummary window) {
        return job().isPresent() ? reader(window.window()).links(window.records()) : window.records();
    }

    @Override
    public Optional<String> workWithoutRoom(Resource resource, Spare spare) {
        if (job().isEmpty() || !Contraction.keepsLinks(backend.plan())) {
            return Optional.empty();
        }
        long fitting = switch (resource) {
            case MEMORY -> spare.memoryBytes() / Rebuild.MEMORY_PER_ACCOUNT;
            case DISK -> spare.diskBytes() / Rebuild.DISK_PER_ACCOUNT;
            case ROWS, METADATA -> Long.MAX_VALUE;
        };
        return FORESEEN_GROWTH
                                * spare.total(LabelQueries.ACCOUNTS)
                                / backend.settings().partitions()
                        > (double) fitting
                ? Optional.of("A large retraction or expiry may have to wait for room.")
                : Optional.empty();
    }

    /** Passes a published window's accepted links to {@code consumer}, without the other rows of its input. */
    void readLinks(long window, Consumer<Rows> consumer) {
        backend.engine().readInput(window, rows -> consumer.accept(RowType.linksOf(rows)));
    }

    /** Like {@link #readLinks}, also before the window is published. */
    void readLinksSoFar(long window, Consumer<Rows> consumer) {
        backend.engine().readInputSoFar(window, rows -> consumer.accept(RowType.linksOf(rows)));
    }

    @Override
    public Optional<BackedUpLists> lists() {
        return Optional.of(new ListBackups(backend, this));
    }

    @Override
    public Optional<Keyspace> keyspace() {
        return Optional.of(new AccountKeyspace(backend, this));
    }

    /**
     * Looks accounts up in the latest window, in one read with the node's other lookups of the moment. {@code count} is how many
     * requests they stand for.
     */
    CompletableFuture<LookupBatches.Share> lookUpLatest(AccountIds accounts, int count) {
        ComponentsJob job = requireJob();
        return lookups.lookUp(backend.engine(), job, accounts, count);
    }

    Optional<ComponentsJob> job() {
        return backend.job().builtIn().filter(ComponentsJob.class::isInstance).map(ComponentsJob.class::cast);
    }

    /** Refuses a call about links or components on a cluster that runs another job. */
    ComponentsJob requireJob() {
        return job().orElseThrow(() -> new Problem(
                501, "This cluster's job, " + backend.job().name() + ", takes /v1/records and is read at /v1/stores"));
    }

    void requireLinkStore() {
        if (requireJob() != ComponentsJob.CONTRACTION) {
            throw new Problem(501, "This cluster's job, " + backend.job().name() + ", keeps only labels and sizes");
        }
        if (!Contraction.keepsLinks(backend.plan())) {
            throw new Problem(409, "This cluster runs with --link-store off, so it does not keep accounts' links");
        }
    }

    Services services() {
        requireJob();
        return Backend.onceStarted(services);
    }

    ComponentsReader reader(long window) {
        return requireJob().reader(backend.engine().open(window));
    }

    /** Returns how many retractions take effect in a window. */
    long retractionsIn(long window) {
        return Contraction.keepsLinks(backend.plan())
                ? new RetractionReader(backend.engine().open(window)).appliedHere()
                : 0;
    }

    RingReader ringReader(long window) {
        if (reader(window) instanceof RingReader rings) {
            return rings;
        }
        throw new Problem(501, "This cluster's job, " + backend.job().name() + ", keeps only labels and sizes");
    }
}
