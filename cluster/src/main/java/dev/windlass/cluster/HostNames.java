package dev.windlass.cluster;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Looks names up on threads of its own, so that a slow one holds up only the connections to its host. */
public final class HostNames {
    private static final HostNames SYSTEM = new HostNames(InetAddress::getByName, Duration.ofMillis(500));

    /**
     * The threads for look-ups. They are platform threads, since a look-up blocks in native code, where a virtual
     * thread would keep its carrier.
     */
    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("host-name").daemon().factory());

    private final Map<String, CompletableFuture<InetAddress>> running = new ConcurrentHashMap<>();
    private final Map<String, InetAddress> lastFound = new ConcurrentHashMap<>();
    private final Resolver resolver;
    private final Duration patience;

    interface Resolver {
        InetAddress find(String host) throws UnknownHostException;
    }

    HostNames(Resolver resolver, Duration patience) {
        this.resolver = resolver;
        this.patience = patience;
    }

    /**
     * Looks up a node's address, within half a second. If that takes longer, the previous result for its host is used.
     */
    public static CompletableFuture<InetSocketAddress> resolve(NodeAddress node, Port port) {
        return SYSTEM.find(node.host()).thenApply(address -> new InetSocketAddress(address, node.port(port)));
    }

    CompletableFuture<InetAddress> find(String host) {
        if (InetAddresses.isInetAddress(host)) {
            return CompletableFuture.completedFuture(InetAddresses.forString(host));
        }
        return running.compute(host, (_, last) -> last == null || last.isDone() ? lookUp(host) : last)
                .copy()
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> {
                    InetAddress known = failure instanceof TimeoutException ? lastFound.get(host) : null;
                    return known == null
                            ? CompletableFuture.failedFuture(failure)
                            : CompletableFuture.completedFuture(known);
                });
    }

    private CompletableFuture<InetAddress> lookUp(String host) {
        CompletableFuture<InetAddress> found = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                InetAddress address = resolver.find(host);
                lastFound.put(host, address);
                found.complete(address);
            } catch (UnknownHostException | RuntimeException e) {
                lastFound.remove(host);
                found.completeExceptionally(e);
            }
        });
        return found;
    }
}
