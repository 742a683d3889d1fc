package dev.windlass.cluster;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Where a node's peers reach it: a host name or IP address, and the first of its {@link Port#PER_NODE} ports. */
public record NodeAddress(String host, int basePort) {
    private static final int MAX_BASE_PORT = 65_536 - Port.PER_NODE;

    /** Holds a retired node's place in a list. */
    public static final NodeAddress NONE = new NodeAddress("-", 1);

    public NodeAddress {
        if (host.isBlank()) {
            throw new IllegalArgumentException("A node's host cannot be empty");
        }
        if (basePort < 1 || basePort > MAX_BASE_PORT) {
            throw new IllegalArgumentException(
                    "A node's base port must be from 1 to " + MAX_BASE_PORT + ", not " + basePort);
        }
    }

    /** Returns one port of each node, with commas between them. */
    public static String join(List<NodeAddress> nodes, Port port) {
        return nodes.stream().map(node -> node.hostAndPort(port)).collect(Collectors.joining(","));
    }

    public static void requireSeparatePorts(List<NodeAddress> nodes) {
        List<NodeAddress> sorted = nodes.stream()
                .filter(node -> !node.equals(NONE))
                .sorted(Comparator.comparing(NodeAddress::host).thenComparingInt(NodeAddress::basePort))
                .toList();
        for (int i = 1; i < sorted.size(); i++) {
            NodeAddress first = sorted.get(i - 1);
            NodeAddress second = sorted.get(i);
            if (first.host().equals(second.host()) && second.basePort() - first.basePort() < Port.PER_NODE) {
                throw new IllegalArgumentException(
                        "The nodes at %s and %s overlap: each takes %d ports".formatted(first, second, Port.PER_NODE));
            }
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
        return equals(NONE) ? host : (host.contains(":") ? "[" + host + "]" : host) + ":" + port(port);
    }

    /** Returns the address as an operator writes it. */
    @Override
    public String toString() {
        return hostAndPort(Port.HTTP);
    }
}
