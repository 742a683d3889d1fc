package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.JobPlan;
import dev.windlass.cluster.Departure;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.Release;
import dev.windlass.cluster.disk.DiskCalls;
import dev.windlass.cluster.disk.OwnerOnly;
import dev.windlass.cluster.host.ClusterPlatform;
import dev.windlass.cluster.host.LookupPriority;
import dev.windlass.cluster.resize.Resizer;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.node.Node;
import dev.windlass.engine.platform.Zones;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.DiskOutage;
import dev.windlass.server.endpoints.JobService;
import dev.windlass.server.endpoints.Routes;
import dev.windlass.server.endpoints.WorkWithoutRoom;
import dev.windlass.server.http.Capacity;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.HttpServer;
import dev.windlass.server.http.Route;
import dev.windlass.server.jobs.ColumnPlaces;
import dev.windlass.server.resp.Keyspace;
import dev.windlass.server.resp.RespServer;
import dev.windlass.server.security.AuditOptions;
import dev.windlass.server.security.CertificateExpiry;
import dev.windlass.server.security.NodeSecurity;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Sizes;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node until its process is ended. A node is crash-only: stopping it differs from killing it only in the history of failures. */
@Command(name = "node", description = "Run one node of a cluster.", sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli fills in the required options.
public final class NodeCommand implements Callable<Integer> {
    /**
     * How long a node may take to announce that it stops. It covers an election, and must not hold up a stop of all
     * nodes for long.
     */
    private static final Duration LONGEST_ANNOUNCEMENT = Duration.ofSeconds(2);

    /**
     * How long a stopping node waits for the handover of its partitions. It covers loading them elsewhere, and
     * waiting for a moment between two windows.
     */
    private static final Duration LONGEST_HANDOVER = Duration.ofMinutes(1);

    // How long a node that departs waits for its disk to take the audit log's last counts.
    private static final Duration LONGEST_AUDIT = Duration.ofSeconds(5);
    private static final Duration LONGEST_AUDIT_ON_EXPIRY = Duration.ofMillis(250);

    private static final Departure EXPIRED = new Departure(Departure.START_AGAIN, "its certificate has expired");

    /** The engine's control code runs on virtual threads, which must not all wait for one carrier on a small machine. */
    private static final int MIN_CARRIERS = 4;

    @Mixin
    @SuppressWarnings("UnusedVariable") // It fills in the other options.
    private ConfigFile configFile = new ConfigFile();

    @Option(names = "--id", required = true, paramLabel = "N", description = "This node's place in --nodes, from 0.")
    private int id;

    @Option(
            names = "--nodes",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description =
                    "All nodes by id, with - for a retired one. Each takes 10 ports from PORT. Default PORT: 7400.")
    private List<NodeAddress> nodes;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Holds all that this node stores.")
    private Path data;

    /**
     * Puts the copies of all data in different zones, so that the cluster survives the loss of one. It is off because a
     * node cannot tell its zone, and hosts stand in for zones then. Give it to all nodes if several can fail together.
     * See journal/decisions/storage/copy-groups-and-zones.md.
     */
    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "The zone or rack that this node fails with. Copies and standbys go to different ones.")
    private @Nullable String zone;

    @Mixin
    private MemoryOption memory = new MemoryOption();

    @Option(names = "--bind", paramLabel = "ADDRESS", description = "Where to listen. Default: 127.0.0.1.")
    private String bind = "127.0.0.1";

    /**
     * Gains TLS, tokens and the audit log. It is off only because the folder has to be made first, and a node beyond
     * loopback does not start without it. Loading took about 40% longer with it. See journal/decisions/security/tls-between-nodes.md, and
     * journal/decisions/project/figures-of-earlier-builds.md for the figure.
     */
    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "This host's folder from 'windlass credentials'. Turns on TLS, tokens and the audit log.")
    private @Nullable Path credentials;

    @Mixin
    private AuditOptions audit = new AuditOptions();

    /**
     * Saves the cost of TLS, with which loading took about 40% longer. It is off because whoever reaches a port can
     * then change everything. Turn it on only for measurements on a closed network. See journal/decisions/security/tls-between-nodes.md,
     * and journal/decisions/project/figures-of-earlier-builds.md for the figure.
     */
    @Option(
            names = "--unprotected",
            description =
                    "Allows --bind beyond loopback without --credentials. Whoever can reach the ports can read and change everything.")
    private boolean unprotected;

    @Option(
            names = "--http-host",
            split = ",",
            paramLabel = "NAME",
            description = "Further names by which clients call this node, such as a load balancer's.")
    private List<String> httpHosts = new ArrayList<>();

    @Option(names = "--log", paramLabel = "FILE", description = "Appends the log to a file. Default: standard error.")
    private @Nullable Path log;

    @Option(names = "--pid-file", paramLabel = "FILE", description = "Writes the process id to a file, and locks it.")
    private @Nullable Path pidFile;

    @Option(
            names = "--grid-from",
            paramLabel = "N",
            description = "From this many nodes on, messages travel through a grid. Default: 40.")
    private int gridFromNodes = Tuning.defaults().gridFromNodes();

    /**
     * Saves a running loop (a cut) every so many supersteps. A failure then repeats fewer supersteps, by an amount
     * that was not measured. It is off because loops are saved every few seconds anyway, and each cut added about
     * 0.33 s on eight nodes. Turn it on to measure or test cuts. See
     * journal/decisions/project/figures-of-earlier-builds.md.
     */
    @Option(
            names = "--cut-every",
            paramLabel = "N",
            description = "Also saves a running loop every N supersteps, and not only by time.")
    private int cutEverySupersteps = Tuning.defaults().cutEverySupersteps();

    @Mixin
    private StandbysOption standbys = new StandbysOption();

    @Mixin
    private RespOption resp = new RespOption();

    @Mixin
    private SettingsOptions options = new SettingsOptions();

    private volatile @Nullable Node engine;

    @Override
    public Integer call() throws IOException, InterruptedException {
        OwnerOnly.applyToProcess();
        NodeConfig plain = CommandFailure.onBadInput(() -> new NodeConfig(id, nodes, data, bind));
        Settings settings =
                CommandFailure.onBadInput(() -> options.whileStarting(new SettingsCopy(data).read(), nodes.size()));
        MemoryBudget budget = CommandFailure.onBadInput(memory::forThisProcess);
        long pageBytes = credentials == null ? budget.pageBytes() : CommandFailure.onBadInput(budget::pageBytesWithTls);
        requireSafeAddress(plain);
        Optional<NodeSecurity> security = credentials == null
                ? Optional.empty()
                : Optional.of(new NodeSecurity(credentials, plain.self().host()));
        NodeConfig config = new NodeConfig(id, nodes, data, bind, security.map(NodeSecurity::tls));
        Optional.ofNullable(zone)
                .map(name -> CommandFailure.onBadInput(() -> Zones.requireName(name)))
                .ifPresent(config.known()::setOwnZone);
        try (PidFile _ = pidFile == null ? null : PidFile.claim(pidFile, "Node " + id)) {
            endOnDeparture(config, System.err, security);
            security.ifPresent(secured -> departOnExpiry(config, secured));
            if (log != null) {
                Files.createDirectories(log.toAbsolutePath().resolveSibling(""));
                System.setErr(new PrintStream(
                        DiskCalls.OF_PROCESS.watching(new FileOutputStream(log.toFile(), true)), true, UTF_8));
            }
            LoggerFactory.getLogger(NodeCommand.class)
                    .info("Node {} of {} is starting, with Windlass {}", id, nodes.size(), Release.NAME);
            start(config, settings, budget, pageBytes, security);
            NodeCache.makeLater(budget);
            new CountDownLatch(1).await();
        }
        return 0;
    }

    private void start(
            NodeConfig config, Settings settings, MemoryBudget budget, long pageBytes, Optional<NodeSecurity> security)
            throws IOException, InterruptedException {
        VirtualThreadSchedulerMXBean carriers = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        carriers.setParallelism(Math.max(MIN_CARRIERS, carriers.getParallelism()));

        MemoryAccount account = budget.openAccount(security.isPresent());
        Backend backend =
                new Backend(config, settings.forEngine(), settings.job().name());
        if (new SettingsCopy(data).read().isEmpty()) {
            backend.noteSettingsGuessed();
        }
        JobService.attachInstalled(backend);
        config.tls().ifPresent(tls -> tls.callers().start());
        backend.metrics().watch(account);
        serveHttp(config, backend, new Capacity(account, budget.callThreads()), security);
        LoggerFactory.getLogger(NodeCommand.class)
                .info(
                        "Of its {} of memory, {} are for state and {} for the heap",
                        Sizes.format(budget.totalBytes()),
                        Sizes.format(pageBytes),
                        Sizes.format(budget.heapBytes()));
        CompletableFuture<NodeSettings> checked = new CompletableFuture<>();
        ClusterPlatform cluster = ClusterPlatform.start(
                config,
                pageBytes,
                account,
                metadata -> checked.complete(new NodeSettings(metadata, id, options, () -> membersOf(config))));
        LookupPriority.start();
        Platform platform = cluster.platform();
        NodeSettings stored = checked.resultNow();
        stored.enter();
        stored.follow(new SettingsCopy(data)::write);
        stored.awaitConfirmations();
        stored.differences().forEach(LoggerFactory.getLogger(NodeCommand.class)::info);
        JobPlan plan = stored.plan();
        EngineSettings engineSettings = stored.forEngine();
        backend.attach(stored, plan);
        SettingsRegister.agreeOnColumns(platform.metadata(), ColumnPlaces.of(plan));
        backend.attach(engineSettings);
        backend.attach(platform.metadata());
        if (security.isPresent()) {
            security.get().start(platform.metadata(), data.resolve("audit"), audit, backend.metrics());
        }
        backend.services().forEach(service -> service.start(platform));
        Tuning tuning = Tuning.defaults()
                .withGridFromNodes(gridFromNodes)
                .withStandbys(standbys.kind())
                .withCutEverySupersteps(cutEverySupersteps);
        Node node = Node.start(id, engineSettings, tuning, plan, platform);
        engine = node;
        backend.attach(node.backups());
        backend.attach(Resizer.start(config, cluster.nodeRegister(), node));
        backend.attach(node);
        if (config.isVoter()) {
            new WorkWithoutRoom(backend).keepLogging();
        }
        // From here on only a signal runs the shutdown hook, since a node that fails ends its process at once.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> node.announceStop(id, LONGEST_ANNOUNCEMENT)));
    }

    private static Set<Integer> membersOf(NodeConfig config) {
        return config.known().lineup().nodes().boxed().collect(Collectors.toSet());
    }

    /**
     * Ends the node when its certificate expires. Its old connections would otherwise keep it a member that no restarted peer can
     * reach. A new start loads a renewed certificate.
     */
    private static void departOnExpiry(NodeConfig config, NodeSecurity security) {
        CertificateExpiry.of(security.tls())
                .justBefore(Farewell.DELAY, () -> config.known().depart(EXPIRED));
    }

    /**
     * Ends the process when the node has to leave the cluster. The node may be waiting anywhere in its start by then, so that is
     * done from another thread.
     */
    private void endOnDeparture(NodeConfig config, PrintStream console, Optional<NodeSecurity> security) {
        var _ = config.known()
                .departure()
                .thenAcceptAsync(
                        departure -> {
                            String message = "Node " + id + " stops, because " + departure.reason();
                            boolean restarts = departure.exitStatus() == Departure.START_AGAIN;
                            LoggerFactory.getLogger(NodeCommand.class)
                                    .atLevel(restarts ? Level.INFO : Level.WARN)
                                    .log(message);
                            if (log != null) {
                                console.println("windlass: " + message);
                            }
                            Node running = engine;
                            // A node that no client can reach must end at once, so that windows wait for its clients.
                            if (running != null && restarts && !departure.equals(EXPIRED)) {
                                running.handOver(LONGEST_HANDOVER);
                            }
                            security.ifPresent(secured -> secured.finishAudit(
                                    departure.equals(EXPIRED) ? LONGEST_AUDIT_ON_EXPIRY : LONGEST_AUDIT));
                            Runtime.getRuntime().halt(departure.exitStatus());
                        },
                        new Farewell());
    }

    private void serveHttp(NodeConfig config, Backend backend, Capacity capacity, Optional<NodeSecurity> security) {
        List<Route> routes = new ArrayList<>(Routes.of(backend));
        security.ifPresent(secured -> routes.addAll(Routes.guarded(backend, secured.routes())));
        DiskOutage outage = new DiskOutage(config);
        routes.replaceAll(outage::explaining);
        Guard guard = outage.explaining(security.isPresent() ? security.get() : Guard.OPEN);
        List<String> hostNames = new ArrayList<>(httpHosts);
        hostNames.add(config.self().host());
        String address = bind + ":" + config.self().port(Port.HTTP);
        try {
            HttpServer.start(
                    config.listenAddress(Port.HTTP),
                    hostNames,
                    routes,
                    config.tls().map(NodeTls::context),
                    guard,
                    capacity,
                    backend.metrics()::countRequest);
        } catch (IOException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new CommandFailure("Cannot listen on " + address + ": " + cause.getMessage(), e);
        }
        LoggerFactory.getLogger(NodeCommand.class).info("It serves HTTP on {}", address);
        backend.services().stream()
                .flatMap(service -> service.keyspace().stream())
                .filter(_ -> resp.isOn())
                .findFirst()
                .ifPresent(keyspace -> serveResp(config, backend, capacity, guard, keyspace));
    }

    private void serveResp(NodeConfig config, Backend backend, Capacity capacity, Guard guard, Keyspace keyspace) {
        String address = bind + ":" + config.self().port(Port.RESP);
        try {
            var _ = new RespServer(
                    config.listenAddress(Port.RESP),
                    config.tls().map(NodeTls::context),
                    guard,
                    keyspace,
                    capacity.memory(),
                    backend.metrics()::countRequest,
                    () -> config.identity().get().map(UUID::toString));
        } catch (IOException e) {
            throw new CommandFailure(
                    "Cannot listen on " + address + ": " + e.getMessage()
                            + ". With --resp off, the node does without that port",
                    e);
        }
        LoggerFactory.getLogger(NodeCommand.class).info("It serves the Redis protocol on {}", address);
    }

    private void requireSafeAddress(NodeConfig config) {
        if (credentials != null && unprotected) {
            throw new CommandFailure("Give --credentials or --unprotected, not both");
        }
        if (!isLoopback(bind) && credentials == null && !unprotected) {
            throw new CommandFailure(
                    "A node on " + bind + " needs TLS and tokens. Make them with 'windlass credentials',"
                            + " and name this host's folder with --credentials.");
        }
        if (isLoopback(bind) && !isLoopback(config.self().host())) {
            throw new CommandFailure("This node listens on loopback only, so its peers could not reach it at "
                    + config.self().host() + ". Give that address to --bind.");
        }
    }

    private static boolean isLoopback(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException e) {
            throw new CommandFailure("The host " + host + " is not known", e);
        }
    }
}
