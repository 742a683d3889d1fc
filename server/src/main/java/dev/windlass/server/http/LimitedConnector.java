package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * Serves as many connections as the node's memory allows, up to a number. Further ones are accepted only to be told so, since a
 * client that is left in the queue for accepting learns nothing until its time-out.
 */
final class LimitedConnector extends ServerConnector {
    /** One connection over the limit may wait for its refusal for every this many that are served. */
    private static final int SERVED_PER_SURPLUS = 10;

    /** The cores for each selector thread. Such a thread also starts the lookups, which is about half of their work. */
    private static final int CORES_PER_SELECTOR = 2;

    private static final int MAX_SELECTORS = 4;

    private static final int MIN_SURPLUS = 100;

    /**
     * How long a connection over the limit may stay silent before it is closed. It takes up one of the few places
     * for connections that wait to be refused.
     */
    private static final Duration SURPLUS_IDLE = Duration.ofSeconds(1);

    /**
     * While the places for connections over the limit run short, such a client has this long to send its request. A
     * liveness probe would otherwise queue behind slow ones.
     */
    private static final Duration CROWDED_PATIENCE = Duration.ofMillis(250);

    /**
     * A request with a longer line leaves its connection larger than it is counted, since the parser stays as large
     * as the longest line that it has read.
     */
    private static final int MAX_KEPT_LINE_CHARS = 512;

    private final int maxConnections;
    private final int maxSurplus;
    private final int connectionBytes;
    private final Reservation reservation;
    private final Set<EndPoint> surplus = ConcurrentHashMap.newKeySet();
    private final Pauses pauses = new Pauses(System::nanoTime);

    LimitedConnector(
            Server server,
            int wantedConnections,
            MemoryAccount memory,
            int connectionBytes,
            ConnectionFactory factory) {
        super(
                server,
                /* acceptors= */ 1,
                Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_SELECTOR, 1, MAX_SELECTORS),
                factory);
        this.maxConnections = (int) Math.min(wantedConnections, memory.limitBytes(Use.CONNECTIONS) / connectionBytes);
        this.connectionBytes = connectionBytes;
        // Count the connections' memory without ever refusing it, since a burst of batches would otherwise keep out a
        // health check.
        this.reservation = memory.openGauge(Use.CONNECTIONS);
        this.maxSurplus = Math.max(MIN_SURPLUS, maxConnections / SERVED_PER_SURPLUS);
        addBean(pauses);
        server.addBean(new NetworkConnectionLimit(maxConnections + maxSurplus, server));
    }

    /** Throws a {@link Problem} for a request whose connection came past the limit. */
    static void refuseIfSurplus(Request request) {
        if (request.getConnectionMetaData().getConnector() instanceof LimitedConnector connector
                && connector.isSurplus(
                        request.getConnectionMetaData().getConnection().getEndPoint())) {
            throw new Problem(
                            HttpStatus.SERVICE_UNAVAILABLE_503,
                            "This node already has its limit of " + connector.maxConnections + " connections")
                    .closing();
        }
    }

    static boolean shouldClose(Request request) {
        var connection = request.getConnectionMetaData();
        return isSurplus(connection.getConnector(), connection.getConnection().getEndPoint()) || hasSwollen(request);
    }

    /**
     * Tells whether a request's long lines have left its connection larger than it is counted, while too many
     * connections are open to ignore that.
     */
    private static boolean hasSwollen(Request request) {
        return request.getConnectionMetaData().getConnector() instanceof LimitedConnector connector
                && connector.getConnectedEndPoints().size() > connector.maxConnections / SERVED_PER_SURPLUS
                && (request.getHttpURI().toString().length() > MAX_KEPT_LINE_CHARS
                        || request.getHeaders().stream()
                                .anyMatch(header -> header.getValue().length() > MAX_KEPT_LINE_CHARS));
    }

    static Pauses pausesOf(Connector connector) {
        return ((LimitedConnector) connector).pauses;
    }

    static boolean isSurplus(Connector connector, EndPoint endPoint) {
        return connector instanceof LimitedConnector limited && limited.isSurplus(endPoint);
    }

    private boolean isSurplus(EndPoint endPoint) {
        return !surplus.isEmpty()
                && surplus.contains(endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
    }

    @Override
    protected SelectedEndPoint newEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key) {
        SelectedEndPoint endPoint = new SelectedEndPoint(channel, selector, key, getScheduler());
        endPoint.setIdleTimeout(getIdleTimeout());
        return endPoint;
    }

    @Override
    protected synchronized void onEndPointOpened(EndPoint endPoint) {
        if (getConnectedEndPoints().size() - surplus.size() >= maxConnections) {
            surplus.add(endPoint);
            endPoint.setIdleTimeout(SURPLUS_IDLE.toMillis());
            endIfInTheWay(endPoint);
        }
        super.onEndPointOpened(endPoint);
        count();
    }

    @Override
    protected synchronized void onEndPointClosed(EndPoint endPoint) {
        super.onEndPointClosed(endPoint);
        surplus.remove(endPoint);
        count();
    }

    private void endIfInTheWay(EndPoint endPoint) {
        getScheduler()
                .schedule(
                        () -> {
                            if (2 * surplus.size() > maxSurplus && ((SelectedEndPoint) endPoint).waitsForClient()) {
                                endPoint.close();
                            } else if (endPoint.isOpen()) {
                                endIfInTheWay(endPoint);
                            }
                        },
                        CROWDED_PATIENCE);
    }

    private void count() {
        reservation.resize((long) getConnectedEndPoints().size() * connectionBytes);
    }
}
