package dev.windlass.server.http;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * Serves up to a number of connections. Further ones are accepted only to be told so, since a client that is left in the
 * queue for accepting learns nothing until its time-out.
 */
final class LimitedConnector extends ServerConnector {
    /** How many connections may wait for their refusal, and for how long one that sends nothing may take a place. */
    private static final int MAX_SURPLUS = 1_000;

    private static final Duration SURPLUS_IDLE = Duration.ofSeconds(1);

    private final int maxConnections;
    private final Set<EndPoint> surplus = ConcurrentHashMap.newKeySet();

    LimitedConnector(Server server, int maxConnections, ConnectionFactory factory) {
        super(server, /* acceptors= */ 1, /* selectors= */ 1, factory);
        this.maxConnections = maxConnections;
        server.addBean(new NetworkConnectionLimit(maxConnections + MAX_SURPLUS, server));
    }

    /** Throws a {@link Problem} for a request whose connection came past the limit. */
    static void refuseIfSurplus(Request request) {
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        if (request.getConnectionMetaData().getConnector() instanceof LimitedConnector connector
                && connector.surplus.contains(endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint)) {
            throw new Problem(
                            HttpStatus.SERVICE_UNAVAILABLE_503,
                            "This node already has its limit of " + connector.maxConnections + " connections")
                    .closing();
        }
    }

    @Override
    protected synchronized void onEndPointOpened(EndPoint endPoint) {
        if (getConnectedEndPoints().size() - surplus.size() >= maxConnections) {
            surplus.add(endPoint);
            endPoint.setIdleTimeout(SURPLUS_IDLE.toMillis());
        }
        super.onEndPointOpened(endPoint);
    }

    @Override
    protected synchronized void onEndPointClosed(EndPoint endPoint) {
        super.onEndPointClosed(endPoint);
        surplus.remove(endPoint);
    }
}
