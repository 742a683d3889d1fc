package dev.windlass.client;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The URLs of nodes. Docker gives containers names with underscores, in which Java's own URLs see no host. */
final class Urls {
    private static final Pattern NAME_WITH_UNDERSCORE = Pattern.compile("([\\w.-]*_[\\w.-]*)(?::(\\d{1,5}))?");

    private Urls() {}

    /** Throws {@link IllegalArgumentException} unless a node could be called at the URL. */
    static void requireNode(URI url) {
        boolean hasUnderscore = nameWithUnderscore(url).matches();
        if ((url.getHost() == null && !hasUnderscore)
                || !List.of("http", "https").contains(String.valueOf(url.getScheme()))
                || url.getQuery() != null) {
            throw new IllegalArgumentException("'" + url + "' is not a URL such as http://127.0.0.1:7400");
        }
        if (hasUnderscore && url.getScheme().equals("https")) {
            throw new IllegalArgumentException(
                    "The host of '" + url + "' has an underscore, which TLS does not allow in a name."
                            + " Call the node by another name or address in its certificate");
        }
    }

    /** Returns where to send a request. {@code target} is its path and query, already escaped. */
    static URI of(URI node, String target) throws UnknownHostException {
        Matcher name = nameWithUnderscore(node);
        return URI.create((name.matches() ? byAddress(node, name) : node) + target);
    }

    private static URI byAddress(URI node, Matcher name) throws UnknownHostException {
        String address = InetAddress.getByName(name.group(1)).getHostAddress();
        int port = name.group(2) == null ? -1 : Integer.parseInt(name.group(2));
        try {
            return new URI(node.getScheme(), null, address, port, node.getPath(), null, null);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static Matcher nameWithUnderscore(URI url) {
        return NAME_WITH_UNDERSCORE.matcher(String.valueOf(url.getRawAuthority()));
    }
}
