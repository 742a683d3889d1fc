package dev.windlass.server.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.component.LifeCycle;

/** Serves a list of routes over HTTP/1.1. */
public final class HttpServer implements AutoCloseable {
    private static final long IDLE_MILLIS = 60_000;

    private static final int MAX_CONNECTIONS = 10_000;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int ACCEPT_QUEUE = 1_024;

    /** The smallest read buffer. Each connection has one outside the heap while it is read, so a small node uses small ones. */
    private static final int MIN_READ_BUFFER_BYTES = 8 << 10;

    private static final int MAX_READ_BUFFER_BYTES = 64 << 10;
    private static final int READ_BUFFER_BYTES_PER_THREAD = 128;
    private static final int MIN_THREADS = 4;

    /** Threads that are kept back from all kinds of call, so that a refusal never waits for one. */
    private static final int SPARE_THREADS = 16;

    /** The heap that a connection keeps between its calls, without and with TLS. */
    private static final int CONNECTION_BYTES = 3_500;

    private static final int TLS_CONNECTION_BYTES = 10_000;

    /**
     * The pool's size for each thread. Buffers that the pool does not keep are freed only by a garbage collection,
     * so it must keep as many as all threads use.
     */
    private static final int POOLED_BYTES_PER_THREAD = 96 << 10;

    private final Server server;
    private final ServerConnector connector;

    private final AuditedReplies auditedReplies = new AuditedReplies();

    private HttpServer(
            List<Route> routes,
            Set<String> hostNames,
            Optional<SSLContext> tls,
            Guard guard,
            Capacity capacity,
            RequestObserver observer,
            int maxConnections) {
        // Platform threads, because the operating system pre-empts them. On virtual threads, decoding large bodies
        // would keep the engine's heartbeats off the carriers.
        int laneThreads = routes.stream()
                .map(Route::lane)
                .distinct()
                .filter(lane -> !lane.onlyWaits())
                .mapToInt(Lane::maxRequests)
                .sum();
        CallThreads callThreads = new CallThreads(capacity.threads());
        int maxThreads = Math.min(laneThreads, capacity.threads()) + SPARE_THREADS;
        HttpThreads threads = new HttpThreads(maxThreads, MIN_THREADS);
        long pooledBytes = (long) maxThreads * POOLED_BYTES_PER_THREAD;
        server = new Server(
                threads,
                null,
                new ArrayByteBufferPool(0, -1, MAX_READ_BUFFER_BYTES, -1, MAX_READ_BUFFER_BYTES, pooledBytes));

        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        http.setRequestHeaderSize(MAX_HEADER_BYTES);
        http.setInputBufferSize(Math.clamp(
                Long.highestOneBit((long) capacity.threads() * READ_BUFFER_BYTES_PER_THREAD),
                MIN_READ_BUFFER_BYTES,
                MAX_READ_BUFFER_BYTES));
        // Turn off the cache of headers, which would take about 100 KB for each connection.
        http.setHeaderCacheSize(0);
        // Otherwise a header that differs only in case from an earlier one on its connection is read as that one.
        http.setHeaderCacheCaseSensitive(true);
        // Turn off Jetty's checks of paths, which protect servers that map paths to files. Our paths hold ids, which
        // may be "..", or contain "/".
        http.setUriCompliance(UriCompliance.UNSAFE);

        RouteTable table = new RouteTable(routes);
        SiteGuard sites = new SiteGuard(hostNames, tls.isPresent());
        QuickCalls quickCalls = new QuickCalls(
                () -> new QuickParser(table, http), sites, guard, capacity.memory(), auditedReplies, observer);
        connector = new LimitedConnector(
                server,
                maxConnections,
                capacity.memory(),
                tls.isPresent() ? TLS_CONNECTION_BYTES : CONNECTION_BYTES,
                MeteredConnection.factory(http, capacity.memory(), quickCalls));
        tls.ifPresent(this::useTls);
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        connector.setIdleTimeout(IDLE_MILLIS);
        server.addConnector(connector);
        Router router = new Router(table, sites, guard, capacity.memory(), callThreads);
        server.setHandler(router);
        // Declare the handlers fixed. Otherwise Jetty would assume that the handler may block, and hand every request
        // to a thread.
        server.setDynamic(false);
        server.setErrorHandler(router::refuseUnparsed);
    }

    /**
     * Starts to serve.
     *
     * @param hostNames the names by which clients may call this server, besides {@code localhost} and any IP address
     * @throws IOException if the address cannot be bound
     */
    public static HttpServer start(
            InetSocketAddress address,
            List<String> hostNames,
            List<Route> routes,
            Optional<SSLContext> tls,
            Guard guard,
            Capacity capacity,
            RequestObserver observer)
            throws IOException {
        return start(address, hostNames, routes, tls, guard, capacity, observer, MAX_CONNECTIONS);
    }

    static HttpServer start(
            InetSocketAddress address,
            List<String> hostNames,
            List<Route> routes,
            Optional<SSLContext> tls,
            Guard guard,
            Capacity capacity,
            RequestObserver observer,
            int maxConnections)
            throws IOException {
        HttpServer http = new HttpServer(
                routes,
                hostNames.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toSet()),
                tls,
                guard,
                capacity,
                observer,
                maxConnections);
        http.server.setRequestLog((request, response) -> observer.answered(
                Router.routeOf(request), response.getStatus(), System.nanoTime() - request.getBeginNanoTime()));
        http.connector.setHost(address.getHostString());
        http.connector.setPort(address.getPort());
        http.connector.open();
        LifeCycle.start(http.server);
        return http;
    }

    public int port() {
        return connector.getLocalPort();
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
        auditedReplies.close();
    }

    /** Turns TLS on. Plain HTTP is still understood, but only so that {@link SiteGuard} can say why it is refused. */
    private void useTls(SSLContext context) {
        SslConnectionFactory tls =
                new SslConnectionFactory(ServerTls.factoryOf(context), connector.getDefaultProtocol());
        // Jetty's customizer would check each Host header against the certificate, which is the client's business.
        tls.setEnsureSecureRequestCustomizer(false);
        connector.addFirstConnectionFactory(new DetectorConnectionFactory(tls));
    }
}
