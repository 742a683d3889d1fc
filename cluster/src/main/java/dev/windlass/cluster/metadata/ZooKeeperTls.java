package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** Mutual TLS on ZooKeeper's client, quorum and election ports. */
public final class ZooKeeperTls {
    /**
     * This process's TLS settings. They are static, since ZooKeeper creates the two classes below by name, without
     * arguments.
     */
    private static final AtomicReference<NodeTls> OF_PROCESS = new AtomicReference<>();

    /** Says who may call the client port. */
    public static final class Clients extends X509AuthenticationProvider {
        public Clients() {
            super(ofProcess().trust(), ofProcess().keys());
        }

        /** ZooKeeper calls this after each handshake. */
        @Override
        public KeeperException.Code handleAuthentication(ServerCnxn connection, byte[] data) {
            KeeperException.Code verdict = super.handleAuthentication(connection, data);
            if (verdict == KeeperException.Code.OK) {
                ofProcess()
                        .callers()
                        .add(
                                (X509Certificate) connection.getClientCertificateChain()[0],
                                connection::isStale,
                                () -> connection.close(ServerCnxn.DisconnectReason.FAILED_HANDSHAKE));
            }
            return verdict;
        }
    }

    /** Says who may call the quorum and election ports. */
    public static final class Peers implements Supplier<SSLContext> {
        @Override
        public SSLContext get() {
            return ofProcess().membersOnly();
        }
    }

    private ZooKeeperTls() {}

    private static NodeTls ofProcess() {
        return Objects.requireNonNull(OF_PROCESS.get());
    }

    /**
     * Sets up TLS for ZooKeeper. It takes all this from system properties, so it holds for every server and client in
     * the process.
     */
    public static void applyToProcess(NodeTls tls) {
        OF_PROCESS.set(tls);
        System.setProperty("zookeeper.ssl.quorum.context.supplier.class", Peers.class.getName());
        for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
            System.setProperty(prefix + "keyStore.location", tls.identityFile().toString());
            System.setProperty(prefix + "keyStore.type", "PEM");
            System.setProperty(
                    prefix + "trustStore.location", tls.authorityFile().toString());
            System.setProperty(prefix + "trustStore.type", "PEM");
            System.setProperty(prefix + "enabledProtocols", NodeTls.PROTOCOL);
            System.setProperty(prefix + "ciphersuites", NodeTls.CIPHER_SUITE);
            System.setProperty(prefix + "clientAuth", "need");
            // Do not check a caller's host name, which would take a reverse look-up.
            System.setProperty(prefix + "clientHostnameVerification", "false");
        }
        // Only the Netty transports speak TLS.
        System.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
        System.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
        System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());

        System.setProperty(ProviderRegistry.AUTHPROVIDER_PROPERTY_PREFIX + "x509", Clients.class.getName());
        System.setProperty("zookeeper.ssl.authProvider", "x509");

        // Drop connections before the handshake while there is no leader. All nodes keep calling during an election,
        // and the voters have no time for that.
        System.setProperty(NettyServerCnxnFactory.EARLY_DROP_SECURE_CONNECTION_HANDSHAKES, "true");

        // Close sockets on another thread, since closing a TLS socket waits for a blocked write, as to a paused peer.
        System.setProperty("zookeeper.leader.closeSocketAsync", "true");
        System.setProperty("zookeeper.learner.closeSocketAsync", "true");
    }

    /** Gives a server a client port that takes only TLS, and makes its other two do the same. */
    static void applyTo(QuorumPeer server, InetSocketAddress clientAddress, int maxConnections, int backlog)
            throws IOException {
        ServerCnxnFactory connections = ServerCnxnFactory.createFactory();
        connections.configure(clientAddress, maxConnections, backlog, /* secure= */ true);
        server.setSecureCnxnFactory(connections);
        server.setSslQuorum(true);
    }
}
