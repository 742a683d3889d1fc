package dev.windlass.cluster;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Has a caller's certificate checked at each connection. A resumed TLS session would skip that, so none can be resumed. */
final class NoResumption extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager authority;
    private final X509TrustManager callers;
    private final CallerWatch watch;

    NoResumption(X509ExtendedTrustManager authority, X509TrustManager callers, CallerWatch watch) {
        this.authority = authority;
        this.callers = callers;
        this.watch = watch;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        ((SSLSocket) socket).getHandshakeSession().invalidate();
        checkClientTrusted(chain, authType);
        // Register the socket for later checks here, since nothing else sees each one that ZooKeeper accepts.
        watch.add(chain[0], socket::isClosed, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        engine.getHandshakeSession().invalidate();
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        callers.checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        authority.checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        authority.checkServerTrusted(chain, authType, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }
}
