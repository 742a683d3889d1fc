package dev.windlass.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.client.Login;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;

/**
 * Times a {@code PING} of the Redis protocol to each node, a hundred times a second. That needs no other node and no table, so it shows what the
 * network, the scheduler and the collectors of both ends add to any lookup.
 */
public final class RoundTrips implements AutoCloseable {
    private static final int PORT_OFFSET = 7;
    private static final int GAP_MILLIS = 10;

    /** A node that does not answer within this time counts as failed, and that ping is not recorded. */
    private static final int SILENT_MILLIS = 1_000;

    private static final byte[] PING = "*1\r\n$4\r\nPING\r\n".getBytes(US_ASCII);

    private final Login login;
    private final Tasks pingers;
    private volatile Latencies latencies = new Latencies();

    public RoundTrips(List<URI> nodes, Login login) throws InterruptedException {
        this.login = login;
        this.pingers = new Tasks(nodes.size());
        for (URI node : nodes) {
            pingers.start(() -> keepPinging(node));
        }
    }

    /** Returns the round-trip times that were measured since the last call. */
    public Latencies take() {
        pingers.throwAnyFailure();
        Latencies taken = latencies;
        latencies = new Latencies();
        return taken;
    }

    @Override
    public void close() {
        pingers.close();
    }

    private void keepPinging(URI node) throws InterruptedException {
        while (true) {
            try (Socket socket = socketsFor(node).createSocket(node.getHost(), node.getPort() + PORT_OFFSET)) {
                pingUntilClosed(socket);
            } catch (IOException _) {
                // The benchmark may have killed this node. Connect again after a pause.
            }
            Thread.sleep(SILENT_MILLIS);
        }
    }

    private SocketFactory socketsFor(URI node) {
        if (!"https".equalsIgnoreCase(node.getScheme())) {
            return SocketFactory.getDefault();
        }
        return login.tls() == null ? SSLSocketFactory.getDefault() : login.tls().getSocketFactory();
    }

    private void pingUntilClosed(Socket socket) throws IOException, InterruptedException {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(SILENT_MILLIS);
        BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        // The first ping is not recorded, since it includes the TLS handshake.
        for (boolean isFirst = true; ; isFirst = false) {
            long start = System.nanoTime();
            socket.getOutputStream().write(PING);
            if (replies.readLine() == null) {
                return;
            }
            if (!isFirst) {
                latencies.recordSince(start);
            }
            Thread.sleep(GAP_MILLIS);
        }
    }
}
