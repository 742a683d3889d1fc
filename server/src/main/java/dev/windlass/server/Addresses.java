package dev.windlass.server;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Numbers;
import java.util.regex.Pattern;

/** Nodes' addresses, as operators write them. */
public final class Addresses {
    public static final int DEFAULT_PORT = 7400;

    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,252}");

    private Addresses() {}

    /** Reads {@code host} or {@code host:port}. */
    public static NodeAddress parse(String text) {
        String[] parts = text.strip().split(":", 2);
        checkHost(parts[0]);
        return new NodeAddress(
                parts[0],
                parts.length == 1 ? DEFAULT_PORT : Numbers.between(1, 65_535).apply(parts[1]));
    }

    /** Also reads the {@code -} that holds a retired node's place in a list. */
    public static NodeAddress parseOrNone(String text) {
        return text.strip().equals(NodeAddress.NONE.toString()) ? NodeAddress.NONE : parse(text);
    }

    public static void checkHost(String host) {
        if (!HOST.matcher(host).matches()) {
            throw new IllegalArgumentException(Excerpts.quote(host) + " is not a host name or an IPv4 address");
        }
    }
}
