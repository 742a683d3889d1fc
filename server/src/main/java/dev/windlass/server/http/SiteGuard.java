package dev.windlass.server.http;

import dev.windlass.text.Excerpts;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;

/**
 * Keeps out web pages from other sites, which a user's browser would otherwise let in.
 *
 * @param hostNames the names, in lower case, under which the node may be called besides {@code localhost} and numbers
 */
record SiteGuard(Set<String> hostNames, boolean tls) {
    private static final Pattern IPV6_ADDRESS = Pattern.compile("\\[[0-9a-f:.]+]");
    private static final Pattern ORIGIN = Pattern.compile("(https?)://(.+)");

    void check(Request request) {
        check(request.getConnectionMetaData().isSecure(), Request.getServerName(request), request.getHeaders());
    }

    boolean allows(boolean isSecure, String hostName, HttpFields headers) {
        try {
            check(isSecure, hostName, headers);
            return true;
        } catch (Problem _) {
            return false;
        }
    }

    private void check(boolean isSecure, String hostName, HttpFields headers) {
        if (tls && !isSecure) {
            throw Problem.badRequest("This node takes only https://. Any token in this request was sent in the clear");
        }
        // Against DNS rebinding: a site can point its own name at this node, and its pages then count as the node's
        // own. It cannot do that with an IP address.
        String host = hostName.toLowerCase(Locale.ROOT);
        if (!isLocalOrAddress(host) && !hostNames.contains(host)) {
            throw forbidden("This node does not answer to the Host " + Excerpts.quote(host) + ": see --http-host");
        }

        String origin = headers.get(HttpHeader.ORIGIN);
        String site = headers.get("Sec-Fetch-Site");
        // No page can set Sec-Fetch-Site, and it stays true whatever a proxy has made of the other headers.
        if (origin != null && !"same-origin".equals(site) && !isOwn(origin, headers.get(HttpHeader.HOST))) {
            throw forbidden("Requests from the Origin " + Excerpts.quote(origin)
                    + " are not allowed. Name a proxy with --http-host");
        }
        // Images, scripts and frames are fetched with no Origin, and would tell a page a 200 from a 404.
        boolean foreign = "cross-site".equals(site) || "same-site".equals(site);
        if (foreign && !"document".equals(headers.get("Sec-Fetch-Dest"))) {
            throw forbidden("Pages from other sites may link to this node, but not embed it");
        }
    }

    /**
     * Tells whether an Origin header names this node. A proxy may have ended TLS, or have replaced its own name with this node's
     * address in the Host header.
     */
    private boolean isOwn(String origin, String host) {
        Matcher parts = ORIGIN.matcher(origin.toLowerCase(Locale.ROOT));
        if (!parts.matches() || (tls && parts.group(1).equals("http"))) {
            return false;
        }
        String authority = parts.group(2);
        return authority.equalsIgnoreCase(host) || (hostNames.contains(authority) && !isLocalOrAddress(authority));
    }

    private static boolean isLocalOrAddress(String host) {
        return host.equals("localhost")
                || isDigitsAndDots(host)
                || IPV6_ADDRESS.matcher(host).matches();
    }

    private static boolean isDigitsAndDots(String host) {
        for (int index = 0; index < host.length(); index++) {
            char next = host.charAt(index);
            if (next != '.' && (next < '0' || next > '9')) {
                return false;
            }
        }
        return !host.isEmpty();
    }

    private static Problem forbidden(String detail) {
        return new Problem(HttpStatus.FORBIDDEN_403, detail);
    }
}
