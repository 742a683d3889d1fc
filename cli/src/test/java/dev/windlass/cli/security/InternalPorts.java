package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Port;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.server.security.Credentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;
import org.apache.zookeeper.common.X509Util;

/**
 * Makes a well-formed first request on each internal port of a test's own cluster. The same request is served with the
 * cluster's certificate, and refused in plain text, with no certificate, and with another cluster's.
 */
final class InternalPorts {
    /** ZooKeeper's request for a session of 5 s. */
    private static final byte[] OPEN_SESSION = ByteBuffer.allocate(33)
            .putInt(29)
            .putInt(0)
            .putLong(0)
            .putInt(5_000)
            .array();

    private static final byte[] PING =
            ByteBuffer.allocate(12).putInt(8).putInt(-2).putInt(11).array();

    private static final int BOOKIE_NO_SUCH_LEDGER = 1;
    private static final int PATIENCE_MILLIS = 60_000;

    private final NodeConfig caller;
    private final Path folder;
    private final SSLContext member;

    InternalPorts(RunningCluster cluster, int nodes) throws IOException {
        this(
                NodeConfig.onLoopback(0, nodes, cluster.port(), Path.of("unused")),
                new Credentials(cluster.directory().resolve("data/credentials")));
    }

    /** All nodes in the caller's list must be on 127.0.0.1. */
    InternalPorts(NodeConfig caller, Credentials credentials) throws IOException {
        this.caller = caller;
        this.folder = credentials.folderOf("127.0.0.1");
        this.member = contextOf(folder);
    }

    static SSLContext contextOf(Path folder) throws IOException {
        return NodeTls.load(folder.resolve(Credentials.AUTHORITY), folder.resolve(Credentials.IDENTITY))
                .context();
    }

    /** Returns the ports that answer a request. */
    List<Port> servedTo(SSLContext tls) throws IOException {
        int node = findZooKeeperLeader();
        List<Port> served = new ArrayList<>();
        for (Port port : Port.values()) {
            if (port != Port.HTTP && port != Port.RESP && isServed(node, port, tls)) {
                served.add(port);
            }
        }
        return served;
    }

    void checkAll(RunningCluster cluster) throws IOException {
        SSLContext anonymous = cluster.login().tls();
        SSLContext foreign = foreign(cluster.directory());
        int node = findZooKeeperLeader();
        for (Port port : Port.values()) {
            if (port != Port.HTTP && port != Port.RESP) {
                assertThat(isServed(node, port, null))
                        .as("%s in plain text", port)
                        .isFalse();
                assertThat(isServed(node, port, anonymous))
                        .as("%s with no certificate", port)
                        .isFalse();
                assertThat(isServed(node, port, foreign))
                        .as("%s with another cluster's", port)
                        .isFalse();
                assertThat(isServed(node, port, member))
                        .as("%s as a member", port)
                        .isTrue();
            }
        }
    }

    /** Connects to each port of node 0 that keeps a caller for as long as it likes. Each result is done once its connection has ended. */
    Map<Port, Future<?>> keepOpen(SSLContext tls) throws IOException {
        Map<Port, Future<?>> connections = new EnumMap<>(Port.class);
        for (Port port : List.of(Port.ENGINE, Port.BOOKIE, Port.ZOOKEEPER_CLIENT)) {
            Socket socket = upgrade(connect(0, port), tls);
            socket.getOutputStream().write(firstRequest(0, port));
            FutureTask<Port> reading = new FutureTask<>(() -> {
                readToEnd(socket, port == Port.ZOOKEEPER_CLIENT ? PING : new byte[0]);
                return port;
            });
            Thread.ofPlatform().daemon().start(reading);
            connections.put(port, reading);
        }
        return connections;
    }

    private static void readToEnd(Socket socket, byte[] signOfLife) throws IOException {
        try (socket) {
            socket.setSoTimeout(200);
            while (true) {
                try {
                    if (socket.getInputStream().read() < 0) {
                        return;
                    }
                } catch (SocketTimeoutException _) {
                    socket.getOutputStream().write(signOfLife);
                }
            }
        }
    }

    /** Finds ZooKeeper's leader, which is the only voter that listens on its quorum port. */
    int findZooKeeperLeader() {
        int[] node = {0};
        RunningCluster.await("a leader", () -> {
            node[0] = (node[0] + 1) % caller.voters().size();
            try (Socket _ = connect(node[0], Port.ZOOKEEPER_QUORUM)) {
                return true;
            } catch (IOException _) {
                return false;
            }
        });
        return node[0];
    }

    private boolean isServed(int node, Port port, SSLContext tls) throws IOException {
        try (Socket plain = connect(node, port)) {
            Socket socket = tls == null ? plain : upgrade(plain, tls);
            socket.getOutputStream().write(firstRequest(node, port));
            if (port == Port.BOOKIE && member.equals(tls)) {
                return readFrame(socket).getInt(Integer.BYTES) == BOOKIE_NO_SUCH_LEDGER;
            }
            return port == Port.ENGINE ? isLeftOpen(socket, member.equals(tls)) : isAnswered(socket);
        } catch (ConnectException | SocketTimeoutException noVerdict) {
            throw noVerdict;
        } catch (IOException refused) {
            return false;
        }
    }

    private byte[] firstRequest(int node, Port port) {
        ByteBuffer request = ByteBuffer.allocate(256);
        switch (port) {
            case ENGINE -> request.put(Greeting.of(caller, node, port));
            // Asks for the list of nodes, and offers none.
            case BOOT_GATE ->
                request.put(Greeting.of(caller, node, port)).putInt(2).put(new byte[] {3 << 3 | 2, 0});
            // Version 2: reads entry 0 of a ledger that does not exist.
            case BOOKIE ->
                request.put(Greeting.of(caller, node, port))
                        .putInt(20)
                        .putInt(0x0202_0000)
                        .putLong(Integer.MAX_VALUE)
                        .putLong(0);
            case ZOOKEEPER_CLIENT -> request.put(OPEN_SESSION);
            // Asks for the epoch, as the observer 99.
            case ZOOKEEPER_QUORUM ->
                request.putInt(16)
                        .putLong(0)
                        .putInt(20)
                        .putLong(99)
                        .putInt(0x10000)
                        .putLong(0)
                        .putInt(-1);
            // Asks who leads, as the observer 99.
            case ZOOKEEPER_ELECTION -> {
                byte[] address = ("127.0.0.1:" + (caller.self().basePort() + Port.PER_NODE - 1))
                        .getBytes(StandardCharsets.UTF_8);
                request.putLong(-65_536).putLong(99).putInt(address.length).put(address);
                request.put(Greeting.of(caller, node, port));
                request.putInt(40).put(new byte[40]);
            }
            case HTTP, RESP -> throw new IllegalArgumentException("Not an internal port");
        }
        return Arrays.copyOf(request.array(), request.position());
    }

    private static boolean isAnswered(Socket socket) throws IOException {
        int first = socket.getInputStream().read();
        // A TLS alert begins with 21, and no reply does.
        return first >= 0 && first != 21;
    }

    /**
     * Tells whether the engine's port, which never answers, keeps a connection open. Only the wait for nothing to happen is short,
     * so a slow node cannot fail the test.
     */
    private static boolean isLeftOpen(Socket socket, boolean expected) throws IOException {
        socket.setSoTimeout(expected ? 1_000 : PATIENCE_MILLIS);
        try {
            return isAnswered(socket);
        } catch (SocketTimeoutException _) {
            return true;
        }
    }

    private Socket connect(int node, Port port) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), caller.nodes().get(node).port(port));
        socket.setSoTimeout(PATIENCE_MILLIS);
        return socket;
    }

    private static Socket upgrade(Socket plain, SSLContext tls) throws IOException {
        return tls.getSocketFactory().createSocket(plain, null, plain.getPort(), true);
    }

    private static ByteBuffer readFrame(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        return ByteBuffer.wrap(frame);
    }

    /** Trusts this cluster, so that it is the node that ends the handshake. */
    private SSLContext foreign(Path directory) throws IOException {
        Credentials other = new Credentials(directory.resolve("other-cluster"));
        other.issue(List.of("127.0.0.1"), List.of(), Duration.ofDays(1));
        try {
            String identity =
                    other.folderOf("127.0.0.1").resolve(Credentials.IDENTITY).toString();
            String authority = folder.resolve(Credentials.AUTHORITY).toString();
            SSLContext context = SSLContext.getInstance(NodeTls.PROTOCOL);
            var trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(X509Util.loadTrustStore(authority, "", "PEM"));
            var keys = X509Util.loadKeyStore(identity, "", "PEM");
            String alias = keys.aliases().nextElement();
            KeyManager insistent = new OneKey(
                    (PrivateKey) keys.getKey(alias, new char[0]), (X509Certificate) keys.getCertificate(alias));
            context.init(new KeyManager[] {insistent}, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    /**
     * A key manager that always presents one certificate. The JDK's own would keep back a certificate from an authority that the
     * server has not named.
     */
    private record OneKey(PrivateKey key, X509Certificate certificate) implements X509KeyManager {
        @Override
        public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
            return "only";
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return new X509Certificate[] {certificate};
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return key;
        }

        @Override
        public String[] getClientAliases(String type, Principal[] issuers) {
            return new String[] {"only"};
        }

        @Override
        public String[] getServerAliases(String type, Principal[] issuers) {
            return new String[0];
        }

        @Override
        public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
            return null;
        }
    }
}
