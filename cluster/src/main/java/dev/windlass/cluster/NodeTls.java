package dev.windlass.cluster;

import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509KeyManager;
import org.apache.zookeeper.common.X509Util;

/**
 * How a node proves itself to its peers, and {@linkplain MemberTrust whom it accepts as a peer}. Members need not be
 * told apart, since any of them may write the metadata.
 *
 * @param authorityFile the authority's certificate, as PEM
 * @param identityFile this node's private key and certificate, as PEM
 * @param context takes every certificate from the cluster's authority
 * @param membersOnly takes the callers that {@code trust} does
 */
public record NodeTls(
        Path authorityFile,
        Path identityFile,
        X509Certificate certificate,
        X509KeyManager keys,
        MemberTrust trust,
        CallerWatch callers,
        SSLContext context,
        SSLContext membersOnly) {
    public static final String PROTOCOL = "TLSv1.3";
    public static final String CIPHER_SUITE = "TLS_AES_128_GCM_SHA256";

    /** Reads the files as ZooKeeper will, and checks that peers with the same authority would accept this node. */
    public static NodeTls load(Path authorityFile, Path identityFile) throws IOException {
        for (Path file : List.of(authorityFile, identityFile)) {
            Files.newInputStream(file).close();
        }
        try {
            KeyStore identity = X509Util.loadKeyStore(identityFile.toString(), "", "PEM");
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(identity, new char[0]);
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(X509Util.loadTrustStore(authorityFile.toString(), "", "PEM"));

            X509Certificate[] chain = Arrays.stream(
                            identity.getCertificateChain(identity.aliases().nextElement()))
                    .map(X509Certificate.class::cast)
                    .toArray(X509Certificate[]::new);
            chain[0].checkValidity();
            X509ExtendedTrustManager authority = (X509ExtendedTrustManager) trust.getTrustManagers()[0];
            MemberTrust members = new MemberTrust(authority, chain[0]);
            members.checkClientTrusted(chain, "UNKNOWN");

            CallerWatch callers = new CallerWatch(members);
            return new NodeTls(
                    authorityFile.toAbsolutePath(),
                    identityFile.toAbsolutePath(),
                    chain[0],
                    (X509KeyManager) keys.getKeyManagers()[0],
                    members,
                    callers,
                    contextOf(keys, new NoResumption(authority, authority, callers)),
                    contextOf(keys, new NoResumption(authority, members, callers)));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(
                    "%s is not a key with a valid certificate from %s: %s"
                            .formatted(identityFile, authorityFile, e.getMessage()),
                    e);
        }
    }

    /** Returns the certificate in a node's identity file, valid or not. */
    public static X509Certificate certificateIn(Path identityFile) throws IOException {
        try {
            KeyStore identity = X509Util.loadKeyStore(identityFile.toString(), "", "PEM");
            return (X509Certificate) identity.getCertificate(identity.aliases().nextElement());
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(identityFile + " is not a key with a certificate", e);
        }
    }

    private static SSLContext contextOf(KeyManagerFactory keys, TrustManager trust) throws GeneralSecurityException {
        SSLContext context = SSLContext.getInstance(PROTOCOL);
        context.init(keys.getKeyManagers(), new TrustManager[] {trust}, null);
        return context;
    }

    /** Returns the caller on a socket from {@link #unboundListener}. */
    public static X509Certificate callerOn(Socket accepted) throws IOException {
        return callerIn(((SSLSocket) accepted).getSession());
    }

    private static X509Certificate callerIn(SSLSession session) throws IOException {
        return (X509Certificate) session.getPeerCertificates()[0];
    }

    /** Returns what may be logged of a connection's failure, if it failed at TLS. */
    public static Optional<String> failureIn(Throwable fromNetty) {
        if (!(fromNetty.getCause() instanceof SSLException refusal)) {
            return Optional.empty();
        }
        // Do not log a NotSslRecordException's message. It is a dump of what was sent, which may be an HTTP request
        // with its token.
        return Optional.of("it failed at TLS: "
                + (refusal instanceof NotSslRecordException ? "it sent plain text" : refusal.getMessage()));
    }

    public SSLEngine connectingEngine() {
        return engine(/* connecting= */ true);
    }

    public SslHandler accepting(Channel connection) {
        SslHandler handler = new SslHandler(engine(/* connecting= */ false));
        var _ = handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                callers.add(callerIn(handler.engine().getSession()), () -> !connection.isOpen(), () -> {
                    var _ = connection.close();
                });
            }
        });
        return handler;
    }

    SSLSocket unconnectedSocket() throws IOException {
        SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket();
        socket.setSSLParameters(mutual());
        socket.setTcpNoDelay(true);
        return socket;
    }

    /** Returns a TLS listener. It accepts callers that have left the cluster too, so that they can be told. */
    SSLServerSocket unboundListener() throws IOException {
        SSLServerSocket listener =
                (SSLServerSocket) context.getServerSocketFactory().createServerSocket();
        listener.setSSLParameters(mutual());
        return listener;
    }

    private SSLEngine engine(boolean connecting) {
        SSLEngine engine = membersOnly.createSSLEngine();
        engine.setUseClientMode(connecting);
        engine.setSSLParameters(mutual());
        return engine;
    }

    private static SSLParameters mutual() {
        SSLParameters parameters = new SSLParameters(new String[] {CIPHER_SUITE}, new String[] {PROTOCOL});
        parameters.setNeedClientAuth(true);
        // Name one curve. A client otherwise computes a key for a second too, and a large cluster makes many handshakes
        // at once.
        parameters.setNamedGroups(new String[] {"x25519"});
        return parameters;
    }
}
