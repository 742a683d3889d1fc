package dev.windlass.server.http;

import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** The TLS of a node's ports for clients. All of them take Jetty's choice of protocols and ciphers, which leaves out the weak ones. */
public final class ServerTls {
    private final SslContextFactory.Server factory;

    public ServerTls(SSLContext context) {
        factory = factoryOf(context);
        LifeCycle.start(factory);
    }

    static SslContextFactory.Server factoryOf(SSLContext context) {
        SslContextFactory.Server factory = new SslContextFactory.Server();
        factory.setSslContext(context);
        return factory;
    }

    public SSLEngine newEngine() {
        SSLEngine engine = factory.newSSLEngine();
        engine.setUseClientMode(false);
        return engine;
    }
}
