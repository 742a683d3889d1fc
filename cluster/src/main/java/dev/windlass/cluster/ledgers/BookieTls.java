package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeTls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import org.jspecify.annotations.Nullable;

/** Mutual TLS between bookies and their clients. BookKeeper creates the nested classes by reflection. */
final class BookieTls {
    /** As long as a read or an append may take, since those wait behind the handshake. */
    private static final int HANDSHAKE_TIMEOUT_SECONDS = 5;

    /** A paused bookie's connection may be too full to take TLS's last message, and its writers wait for the close. */
    private static final int GOODBYE_TIMEOUT_MILLIS = 50;

    private BookieTls() {}

    static void applyTo(ServerConfiguration settings, NodeTls tls) {
        settings.setTLSProviderFactoryClass(Handlers.class.getName());
        settings.setProperty(NodeTls.class.getName(), tls);
        settings.setBookieAuthProviderFactoryClass(CertificatesOnly.class.getName());
    }

    /** Returns a handler that starts TLS on one of the client's connections. */
    static TlsUpgrade upgrade(NodeTls tls) {
        return new TlsUpgrade(() -> limited(new SslHandler(tls.connectingEngine())));
    }

    private static SslHandler limited(SslHandler handler) {
        handler.setHandshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        handler.setCloseNotifyFlushTimeoutMillis(GOODBYE_TIMEOUT_MILLIS);
        return handler;
    }

    /** Shares the node's one context, where BookKeeper's own factory would read the keys again. */
    public static final class Handlers implements SecurityHandlerFactory {
        private @Nullable NodeTls tls;

        @Override
        public String getHandlerName() {
            return "tls";
        }

        @Override
        @SuppressWarnings("rawtypes") // As in the interface.
        public void init(NodeType type, AbstractConfiguration settings, ByteBufAllocator allocator) {
            tls = (NodeTls) settings.getProperty(NodeTls.class.getName());
        }

        @Override
        public SslHandler newTLSHandler() {
            // A bookie agrees to start TLS in one last plain message.
            return limited(new SslHandler(Objects.requireNonNull(tls).acceptingEngine(), /* startTls= */ true));
        }
    }

    /** A connection begins in plain text, and without this a bookie would serve a client that never asks for TLS. */
    public static final class CertificatesOnly implements BookieAuthProvider.Factory {
        @Override
        public void init(ServerConfiguration settings) {}

        @Override
        public String getPluginName() {
            return "certificates-only";
        }

        @Override
        public BookieAuthProvider newProvider(BookieConnectionPeer peer, GenericCallback<Void> verdict) {
            return new BookieAuthProvider() {
                // Also called after a failed handshake, which leaves the peer without certificates.
                @Override
                public void onProtocolUpgrade() {
                    boolean proven = !peer.getProtocolPrincipals().isEmpty();
                    verdict.operationComplete(proven ? Code.OK : Code.UnauthorizedAccessException, null);
                }

                @Override
                public void process(AuthToken message, GenericCallback<AuthToken> reply) {
                    peer.disconnect();
                }
            };
        }
    }
}
