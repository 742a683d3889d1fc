package dev.windlass.server.security;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.windlass.cluster.MemberTrust;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.RareLog;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.http.Access;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import dev.windlass.server.metrics.Metrics;
import dev.windlass.server.security.AuditLog.Kind;
import dev.windlass.server.stored.BothClocks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's certificate, tokens and audit log. Until it has read the tokens, it lets nobody in. */
public final class NodeSecurity implements Guard {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);

    /** How often a node reads the list of tokens. Each read is a write for the voters, so 200 nodes cost them 20 writes a second. */
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
    private static final Duration TIDY_INTERVAL = Duration.ofSeconds(5);
    private static final int MAX_TOKEN_CALLS = 16;

    private record Started(TokenGuard guard, TokenCalls calls, AuditLog reads) {}

    private final RareLog log = new RareLog(LOG);
    private final NodeTls tls;
    private final TokenList firstTokens;
    private volatile @Nullable Started started;

    /** Reads one node's folder of {@link Credentials}, whose certificate must be for {@code host}. */
    public NodeSecurity(Path folder, String host) throws IOException {
        this.tls = NodeTls.load(folder.resolve(Credentials.AUTHORITY), folder.resolve(Credentials.IDENTITY));
        this.firstTokens = TokenList.read(folder.resolve(Credentials.FIRST_TOKENS));
        List<String> names = MemberTrust.hostNames(tls.certificate());
        if (names.stream().noneMatch(host::equalsIgnoreCase)) {
            throw new IOException("%s is for %s, but this node is %s in --nodes"
                    .formatted(tls.identityFile(), String.join(", ", names), host));
        }
    }

    public NodeTls tls() {
        return tls;
    }

    public List<Route> routes() {
        Lane lane = new Lane("calls about tokens", MAX_TOKEN_CALLS, Use.CONTROL);
        return List.of(
                new Route("GET", "/v1/tokens", Access.ADMIN, lane, (_, reply) -> calls().list(reply)),
                new Route("POST", "/v1/tokens/{name}", Access.ADMIN, lane, (call, reply) -> calls().create(call, reply))
                        .taking("roles", "ttl"),
                new Route(
                        "POST",
                        "/v1/tokens/{name}/revoke",
                        Access.ADMIN,
                        lane,
                        (call, reply) -> calls().revoke(call, reply)));
    }

    /** Waits until the cluster has this node's first tokens, and keeps the node's copy of all tokens fresh from then on. */
    public void start(Metadata metadata, Path auditDirectory, AuditOptions options, Metrics metrics)
            throws IOException, InterruptedException {
        TokenRegister register = new TokenRegister(metadata);
        KnownTokens known = adoptFirstTokens(register);
        InstantSource clock = InstantSource.system();
        options.noteDiskSize(
                Objects.requireNonNull(auditDirectory.toAbsolutePath().getParent())
                        .toFile()
                        .getTotalSpace());
        Map<Kind, AuditLog> audit = new EnumMap<>(Kind.class);
        ScheduledExecutorService tidier = Executors.newScheduledThreadPool(
                Kind.values().length, Thread.ofPlatform().name("audit").daemon().factory());
        for (Kind kind : Kind.values()) {
            AuditLog each = new AuditLog(auditDirectory, kind, options, clock, metrics::countAuditLoss);
            audit.put(kind, each);
            Runnable tidy = () -> {
                each.tidy();
                metrics.showAuditFill(kind.word(), each.fill());
            };
            var _ = tidier.scheduleWithFixedDelay(tidy, 0, TIDY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }
        AuditLog reads = Objects.requireNonNull(audit.get(Kind.READ));
        Runtime.getRuntime().addShutdownHook(new Thread(reads::finish));
        CertificateExpiry expiry = CertificateExpiry.of(tls);
        metrics.showCertificateExpiry(expiry.time());
        var _ = tidier.scheduleWithFixedDelay(() -> expiry.warning().ifPresent(LOG::warn), 0, 1, TimeUnit.HOURS);
        started = new Started(
                new TokenGuard(known, kind -> Objects.requireNonNull(audit.get(kind)), clock),
                new TokenCalls(register, known),
                reads);
        Thread.ofPlatform().name("tokens").daemon().start(() -> keepFresh(known));
    }

    /** Writes the audit log's counts of reads, for a node that will end without its shutdown hooks. It gives the disk up to {@code limit}. */
    public void finishAudit(Duration limit) {
        Started parts = started;
        if (parts != null) {
            Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().daemon().start(parts.reads::finish), limit);
        }
    }

    @Override
    public Visit admit(Arrival arrival) throws InterruptedException {
        return arrival.access() == Access.PUBLIC
                ? Visit.UNWATCHED
                : requireStarted().guard.admit(arrival);
    }

    @Override
    public boolean admitsAtOnce(Arrival arrival) {
        Started parts = started;
        return parts != null && parts.guard.admitsAtOnce(arrival);
    }

    @Override
    public boolean isStranger(Arrival arrival) {
        Started parts = started;
        return parts != null && parts.guard.isStranger(arrival);
    }

    @Override
    public boolean knows(@Nullable String authorization) {
        Started parts = started;
        return parts != null && parts.guard.knows(authorization);
    }

    @Override
    public void ifTokenIsNew(Arrival arrival, Runnable task) {
        Started parts = started;
        if (parts != null) {
            parts.guard.ifTokenIsNew(arrival, task);
        }
    }

    private TokenCalls calls() {
        return requireStarted().calls;
    }

    private Started requireStarted() {
        Started parts = started;
        if (parts == null) {
            throw new Problem(503, "This node is starting, and has not read the tokens from the voters yet");
        }
        return parts;
    }

    private KnownTokens adoptFirstTokens(TokenRegister register) throws IOException, InterruptedException {
        while (true) {
            try {
                register.update(list -> list.adopting(firstTokens));
                return new KnownTokens(register, BothClocks.SYSTEM);
            } catch (UncheckedIOException e) {
                throw new IOException(e.getMessage(), e);
            } catch (Problem noAnswer) {
                log.warn("Waiting to read the tokens: " + noAnswer.getMessage());
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    private void keepFresh(KnownTokens known) {
        try {
            Duration pause = REFRESH_INTERVAL;
            while (true) {
                Thread.sleep(pause);
                try {
                    known.refresh();
                    pause = REFRESH_INTERVAL;
                } catch (RuntimeException e) {
                    log.warn("Could not read the tokens again: " + e.getMessage());
                    pause = RETRY_PAUSE;
                }
            }
        } catch (InterruptedException _) {
            // Refreshing stops. The node's copy of the tokens grows old, and the node then refuses every token.
        }
    }
}
