package dev.windlass.cluster;

import java.net.InetSocketAddress;
import java.net.URI;

/** Where a node's peers reach it: a host name or IP address, and the first of its {@link Port#PER_NODE} ports. */
public record NodeAddress(String host, int basePort) {
    private static final int MAX_BASE_PORT = 65_536 - Port.PER_NODE;

    public NodeAddress {
        if (host.isBlank()) {
            throw new IllegalArgumentException("A node's host cannot be empty");
        }
        if (basePort < 1 || basePort > MAX_BASE_PORT) {
            throw new IllegalArgumentException(
                    "A node's base port must be from 1 to " + MAX_BASE_PORT + ", not " + basePort);
        }
    }

    public int port(Port port) {
        return basePort + port.offset();
    }

    /** Looks the host up now. The result is unresolved if that fails. */
    public InetSocketAddress resolve(Port port) {
        return new InetSocketAddress(host, port(port));
    }

    /** Returns where clients call the node. */
    public URI url(boolean tls) {
        return URI.create((tls ? "https://" : "http://") + hostAndPort(Port.HTTP));
    }

    /** Returns {@code host:port}, with an IPv6 address in brackets. */
    public String hostAndPort(Port port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port(port);
    }
}
