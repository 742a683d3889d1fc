package dev.windlass.cluster;

import java.io.Closeable;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.zookeeper.common.IOUtils;

/** Ends the connections of a host that has left the cluster, since its certificate is checked only in the handshake. */
public final class CallerWatch {
    /** A connection ends at the second check that it fails, so a node that has just left has this long to finish its calls. */
    private static final int CHECK_SECONDS = 14;

    private record Connection(X509Certificate caller, BooleanSupplier isClosed, Closeable end) {}

    private final MemberTrust trust;
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private Set<Connection> failedLastCheck = Set.of();

    CallerWatch(MemberTrust trust) {
        this.trust = trust;
    }

    public void add(X509Certificate caller, BooleanSupplier isClosed, Closeable end) {
        connections.add(new Connection(caller, isClosed, end));
    }

    /** Checks until the process ends. */
    public void start() {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("callers").daemon().factory());
        var _ = thread.scheduleWithFixedDelay(this::check, CHECK_SECONDS, CHECK_SECONDS, TimeUnit.SECONDS);
    }

    private void check() {
        connections.removeIf(connection -> connection.isClosed().getAsBoolean());
        Set<Connection> failed = connections.stream()
                .filter(connection -> !trust.isMember(connection.caller()))
                .collect(Collectors.toSet());
        // Close on another thread, since closing a TLS socket waits for a blocked write.
        failed.stream()
                .filter(failedLastCheck::contains)
                .forEach(connection -> Thread.startVirtualThread(() -> IOUtils.closeStream(connection.end())));
        failedLastCheck = failed;
    }
}
